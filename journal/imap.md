# Idle IMAP connections

## Problem

The target is 48 KiB per idle TLS connection. go-imap with a stub session takes 43 KiB. Ours took 45 KiB after connecting, and 53 KiB once every device had been woken and had fetched a message.

## Method

`go test ./test/imapload -bench Idle -benchtime 19000x` connects 19,000 devices at once to a real relay process, and then wakes each with one message. The machine allows 20,000 descriptors per process, so 50,000 connections were not measured. Memory is the growth of the resident set one second after each phase, garbage included and kernel socket buffers excluded. `-bench Waiting -benchtime 10000x` logs in and fetches 10,000 slices.

Medians and ranges of three alternating runs, on 10 cores of a 32-core AMD EPYC virtual machine whose other cores ran storage benchmarks:

| | KiB connected | KiB after the wake-up | CPU µs to connect | CPU µs to wake and fetch | 10,000 updates, ms |
|---|---|---|---|---|---|
| Before | 44.7 (41.7–45.0) | 53.1 (51.6–54.4) | 1,112 (1,082–1,128) | 363 (334–396) | 392 (388–443) |
| One goroutine, buffered replies (`a51e640`) | 38.9 (37.9–42.1) | 46.1 (43.8–47.2) | 998 (965–1,056) | 329 (292–330) | 259 (248–325) |
| Earlier collection, reads on another goroutine (`7009d1e`) | 33.7 (32.9–35.0) | 34.6 (34.5–35.3) | 1,034 (981–1,058) | 304 (290–327) | 249 (197–263) |

All 19,000 devices were logged in and idle again within 5.2 to 5.6 s.

## What was found

- **The library runs `Idle` on a second goroutine, but does not need it to block.** `Idle` now registers the writer and returns; a change starts a short-lived goroutine.
- **The library flushes after every response line.** A `SELECT` was seven TLS records and system calls. A wrapper holds output until the next read, in a pooled buffer.
- **Live memory is 27 KiB**: 19 of heap, of which the library's two buffers are 8, and 8 of stack. The rest was garbage, since Go lets the heap double. Above 192 MiB of live heap the relay now collects at 40% growth. By itself that gave 32–33 KiB connected and 46–47 KiB after the wake-up (two runs on a busy machine).
- **One read from Pebble doubles the connection's stack** to 16 KiB, until a later collection shrinks it. Reading on another goroutine took the figure after the wake-up from 46–47 to 34–35 KiB in the same setting.
- **A wake-up costs as much as storing 25 deliveries.** So deletions wake nobody, and updates wake a device at most once a second. The benchmark does not exercise either.

## METADATA

Delta Chat reads the recipient limit with `GETMETADATA`. go-imap's server has no hook for commands or capabilities. A proxy in front of it would need a second parser that agrees with the library on literals, `AUTHENTICATE` and `IDLE`, and would have to rewrite capability lines; where the two disagree, message bytes become commands. Without it, Delta Chat submits 50 recipients per transaction, which works. It was left out. A second look at v2.0.0-beta.9 and at the development branch of January 2027 found the same: a fixed command switch and a fixed list of capabilities.

The library has since been replaced; see `servers.md`.
