# Payloads inside Pebble, or in append-only files

## Problem

A payload is about 1,100 bytes, is shared by few recipients per relay, and may wait three years. It is most of the stored bytes, and an LSM tree copies its values at every compaction.

## Options

All three were built, and measured as in [delivery-cost.md](delivery-cost.md): CPU microseconds per delivery, the median and range of three runs, four recipients per payload.

| | In Pebble's tables | In Pebble's blob files | In our own append-only file |
|---|---|---|---|
| 256 deliveries per transaction | 11.9 (11.4–12.2) | 11.4 (10.8–11.9) | 9.2 (9.1–9.3) |
| The same, 200,000 mailboxes | 19.7 (19.3–21.8) | 18.2 (18.0–20.4) | 16.8 (16.5–18.5) |
| 4 deliveries per transaction | 40.2 (39.5–40.2) | 40.3 (39.5–41.6) | 56.8 (56.7–58.1) |
| Wall time per delivery in that case, µs | 114 (107–123) | 116 (105–117) | 229 (207–244) |
| Bytes written per delivery, 256 per transaction | 1,375 | 1,098 | 675, by the process's own counter |

The own file is commit `7b4db40`, removed in `649ac34`. It writes each payload once, where Pebble writes it to the log and again at the flush. But the payload must be durable before the row that points at it, so every commit has two fsyncs in sequence.

## Decision

Pebble's blob files, for values of 512 bytes and more.

The own file saves 2 µs with large transactions, and loses 16 µs and doubles the commit latency with small ones. Most relays in a flood are small and get small batches, and chat is always a small transaction. It also lacked space reclamation, checkpoints and replication, all of which blob files get from Pebble.

The guess that payloads inside the tables would be much dearer was wrong at this size: blob keys are sequential, so compactions seldom overlap old ones. The CPU difference is within the noise, and blob files write 20% less.
