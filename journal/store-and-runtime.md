# The store and the runtime of large nodes

## Problem

In the surge at `7bf8f4ca` the ten large nodes took 8,069 CPU-seconds, the collector copied 43 GB, and the largest node took 1,691 MiB against a target of 1,536.

## Huge pages

A tenth of a large node's time was loads that miss the cache and the TLB: marking, the allocator, the memtable and the row cache.
The heap is now collapsed into huge pages once its goal is above 128 MiB. Only wholly resident ranges are collapsed, so no memory is added.
