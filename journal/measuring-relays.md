# Measuring relays from outside

## Problem

The headline figures are deliveries per relay CPU-second and federation bytes per delivery. A counter inside the relay would miss whatever its author forgot, such as TLS records, retries and compactions.

## Federation bytes

| Option | Outcome |
|---|---|
| The loopback interface's counters | Cannot separate federation from client traffic, or one run from another on the same machine. |
| `TCP_INFO` of each socket through `sock_diag` | Loses the last bytes of every connection that closes between two polls. The notification on close needs `CAP_NET_ADMIN`. |
| A SOCKS proxy | Adds round trips to each connection, which the relay's CPU time would include. |
| A transparent TCP proxy in front of each relay, named only in the relays' network file | Chosen. The relay does the same work as without it, and faults can use the same proxy. |

The machine allows 20,000 descriptors per process, and 300 relays can hold up to 90,000 connections to each other. So there is one proxy process for every 8 relays. It does not use `io.Copy`, whose `splice` path holds a pipe for each direction, and it takes a buffer only when a socket is readable.

## CPU time and memory

`/proc/PID/stat` counts 10 ms ticks for user and system time. Over 300 mostly idle processes the truncation can reach 6 s, against a target of 80 s for the whole flood. The simulator reads each process's CPU clock instead, in nanoseconds, and `wait4` for a process that has exited. Peak memory is `VmHWM`.

## Start-up

`sim up --relays 300` takes 2.8 s on 32 cores. The relays share one DKIM key, since each RSA key takes about 0.1 s.

The first such run took 11 GB of disk for 300 empty relays: Pebble preallocated 36 MB of log for each. The store no longer preallocates.

Ports come from below the ephemeral range. Otherwise an outgoing connection could take the port of a killed relay before its restart. A listener on the first port of each block keeps other networks on the machine away from it.
