# The baseline

## What it is

The baseline is the first version that ran end to end: tag `baseline`, commit
`797cb9cf9cc2c17f85444a40d2078fb05680e935`. A relay sends each whole chunk to each
destination relay in an SMTP transaction with a DKIM signature.
[Native federation](federation.md) replaced that.

## The flood

```
git checkout baseline
go build -o vostok ./cmd/vostok
./vostok sim run scenarios/flood --report out --dir run
```

I made a single run, on an otherwise idle 32-core AMD EPYC virtual machine with 125 GiB of
memory and 79 GiB of free disk. **It did not finish.** It exited with status 1 after 72
seconds, because a mover's request to create an address on `relay2.test` timed out. Its
last progress line, at 60 seconds, had these counts:

| Work | Done | Planned |
|---|---|---|
| Changes | 996 | 5,075 |
| Updates applied on online devices | 1,503 | 21,670 |
| Chat messages sent | 650, of which 559 were stored | 1,844 |

The whole machine used 1,330 CPU-seconds, with the simulated clients and the set-up, and
its cores waited 39 seconds in total for the host's. I did not find out why the request
timed out, or whether it does so in every run.

An aborted run writes no report. This one therefore gives no deliveries per CPU-second,
bytes per delivery or latencies.
