# A seed did not always give the same run

**Found by** running seeds twice on a loaded machine and comparing the checksums of their segments. No verdict differed, but CI's soak
relies on exact replay: 9 of 5,000 fresh seeds failed, on four commits from dfdf564 to e41af9a.

| Showed as | Cause | Fix in the overlay |
|---|---|---|
| 1 of 150 seeds differed between 2 and 32 processors | We infer the relays' admission limits, which follow `GOMAXPROCS` at initialization | The process starts with one processor |
| 1 of 300 seeds had two traces, about equally often | A `select` starts its timers in the order of their channels' addresses, and each start draws the rank among simultaneous timers | It starts them in the order of its polls |
| 4 of 150 seeds drew random numbers in another order, with equal segments | Maps of over eight pointers, such as a server's connections, are ordered by address | All pointer, channel and interface keys have one hash |
| 2 of 254 seeds still did, at the shutdown after the verdict | We infer that the run queue of 256 goroutines overflows, at a point that the runtime's own goroutines shift | It holds 1,024 |

`TestSameSeedGivesSameTrace` asserts the first two. The others have no test; each removed the difference in two seeds (17 and 117; 86 and 269).
With all four fixes, the seeds 1 to 1,000 had equal checksums in two runs at 1031e04, on a loaded machine, that differed in `-trimpath`, `GOMAXPROCS` and the heap goal.

We first suspected the garbage collector and the watchdog; other heap goals and pauses changed nothing. Printing the segments hid the second cause.
What found it was a static array in the runtime with the call stack of every random draw, compared between runs per instant.

**Cost.** With the overlay, a map with such keys is searched linearly and holds at most 7,168 of them.
