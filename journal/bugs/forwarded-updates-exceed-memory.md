# Forwarded updates took a relay past its memory limit

**Found by** an independent tester (a model), in the unreleased commit 26255ff.

**Symptom.** With a limit of 256 MiB, 100 drains to a paused relay and 200,000 large slices, three runs peaked at 260 to 274 MiB.

**Cause.** That commit made the log of updates four times as large, so it could take a quarter of the limit. Its bound also ignored
the entries of transactions that had not committed yet, and a drain multiplies a batch by its targets.

**Fix.** The bound counts those entries. Below 2 GiB the log of updates shrinks faster than the memory: 64 MiB with 1 GiB, 8 MiB with 256 MiB.
The same load then peaked at 195 to 196 MiB.

**What misled.** The first comparison had a build with cgo on one side. There Pebble's caches are outside the heap limit, and this load still exceeds the limit: 268 MiB, and 306 with dcdf494.
The figures here are without cgo, as relays are built.

**Test.** `TestOneCommitCannotOverfillTheLogOfASmallRelay`.

**Cost.** A relay with under 2 GiB moves lagging updates to rows sooner. That was not timed.
