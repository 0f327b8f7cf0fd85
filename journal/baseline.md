# The baseline

## What it is

The baseline is the first version that ran end to end: tag `baseline`, commit
`797cb9cf9cc2c17f85444a40d2078fb05680e935`. A relay sends each whole chunk to each
destination relay in an SMTP transaction with a DKIM signature.
[Native federation](federation.md) replaced that.

## The flood

All runs were on an otherwise idle 32-core AMD EPYC virtual machine.

**`scenarios/flood` as it is does not finish.** The one run that I made exited after 72
seconds, because a mover's request to create an address timed out. After 60 seconds, 996 of
5,075 changes were done and the machine had used 1,330 CPU-seconds. The figures below explain
it: the relays alone need 5,400 CPU-seconds, and 32 cores have 1,920 in the wave's minute.

So I stretched the schedule, and left the binary, the seed and the population unchanged:

| Key | `flood` | Stretched |
|---|---|---|
| Wave: `duration`, `curve` | 60 s, `peak` | 400 s, `uniform` |
| Chat: `duration`, `late_write_at` | 90 s | 430 s |
| Chat: `messages_per_second` | 20 | 4, for about as many messages |

```
git checkout baseline
go build -o vostok ./cmd/vostok
sed -e 's/^duration = "60s"/duration = "400s"/; s/"peak"/"uniform"/; s/"90s"/"430s"/' \
    -e 's/^messages_per_second = 20/messages_per_second = 4/' scenarios/flood > stretched
./vostok sim run stretched --report out --dir run    # 10 minutes, 45 GB of disk
```

| Measurement | One run, without violations |
|---|---|
| Contact deliveries | 2,032,656 |
| Measured window | 421 s |
| Relay CPU | 5,431 s |
| **Deliveries per relay CPU-second** | **374** |
| Federation bytes per delivery | 14,552 |
| Stored bytes per delivery | 22,195 |
| Peak memory of the largest relay | 237 MiB |
| Release to applied, p50 and p99 | 0.11 s and 1.0 s |
| Chat, p50 and p99 | 0.023 s and 0.26 s |

The latencies are those of a tenth of the flood's peak rate. The longer window also charges
the baseline for more idle time: at the 2.5 ms per second that an idle relay used
[then](flood.md), about 250 CPU-seconds, or 5%. The cores waited 412 s in total for the host's.

## Against a later version

Three alternating runs of each version on one file: `flood` with 30 relays, 2,000 accounts of
at most 1,000 contacts, a uniform 20-second wave and `apply_share = 0`. All six made 142,619
deliveries without violations. With so few relays both versions share each payload among more
recipients, and open few connections, so neither figure is that of the whole flood.

| Median (range) | `baseline` | `e144e69` |
|---|---|---|
| Deliveries per relay CPU-second | 710 (663 to 720) | 19,000 (17,994 to 19,035) |
| Federation bytes per delivery | 8,319 (8,317 to 8,329) | 287 |
| Stored bytes per delivery | 14,012 (14,004 to 14,017) | 580 (577 to 580) |
| Chat p99, ms | 60 (47 to 64) | 30 (25 to 32) |
| Release to applied, p99, s | 0.14 (0.14 to 0.18) | 4.1 |

Batching pays for its part of the gain with the last row.

## The final flood

`scenarios/flood` now finishes as it is. The baseline's column is the stretched run above, so its
latencies are those of a tenth of the peak rate. Both made the same 2,032,656 deliveries without
violations, on separate machines of one type.

| Measurement | `baseline`, one run | `560c356`, median (range) of 3 runs | Gain |
|---|---|---|---|
| Deliveries per relay CPU-second | 374 | 8,875 (7,111 to 9,003) | 24 times |
| Federation bytes per delivery | 14,552 | 611 | 24 times |
| Stored bytes per delivery | 22,195 | 677 (675 to 677) | 33 times |
| Chat p99, over the whole run | 0.26 s | 0.053 s (0.051 to 0.078) | |
| Release to applied, p99 | 1.0 s | 4.2 s | |
| Peak memory of the largest relay | 237 MiB | 367 MiB (367 to 369) | |

The target of 25,000 is missed. It is above this scenario's
roofline, of which the median reaches 39%;
[Links](links.md#what-is-left) says where the rest goes.
