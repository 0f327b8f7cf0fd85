# The cost of a takeover

## Problem

In the [sudden death](sudden-death.md) a mover cost the relays 109 ms and 101 queries, against 11 ms and 2 on unloaded relays. No benchmark on one machine
had a large relay, so `BenchmarkTakeover` in `test/backlog` now has two, with real processes.
