# Restoring a relay, listing its accounts and importing contacts

Three commands took longer than their input justified. The figures are from 4 cores of a machine at a load average of 40 to 165.

## `relay restore`

A backup of 350,000 accounts with 10 updates each has 1.5 GB. Restoring it took 31 s on one core. Half was point reads: the size and the
relocation of the pack of each of 3.5 million messages, in random order, through a row cache that they did not fit. Hence the growth faster than the input.

| Step, single runs | Wall time | CPU |
|---|---|---|
| Before | 30.7 s | 30 s |
| Blob sizes in memory, one open iterator per table, pages of accounts on all cores, and the store's checksums at the same time | 7.8 s | 16.7 s |
| Also relocations in memory, a copy buffer of 512 KiB, and each file's fsync in the background | 7.9 s | 14.3 s |

The second step saved CPU time but no wall time in that run. No check was dropped. `BenchmarkOperator` then took 4.8 to 6.6 s at `10fdd617`,
against 26 to 29 s at `ba5206b5`. What remains is about 2.5 s to hash and write the files, and 3 to 5 s in which one goroutine reads them back from the disk.
The larger buffer also took `relay backup` from 8.5 to 9.9 s to 6.5 to 6.8 s.

## `relay account list`

It summarizes every mailbox. The guess was that the open iterators would halve its CPU time, and **they saved nothing**: 3.0 to 3.6 s, against 2.8 to 3.3.
Its profile is flat, with the journal's hash tables at a quarter and Pebble's seeks at a fifth. Four goroutines took the wall time from 2.8 to 3.4 s to 1.0 to 1.4 s.
These figures leave out the first run after the start. An index by each sort key would make it instant, but every delivery would pay for it.

## `contact import`

Of 8.2 s for 50,000 cards, 4 s were the transaction. It outgrew the page cache of 512 KiB, so changed pages went to the write-ahead log and were read back,
and a lookup there takes time in proportion to the log. A transaction of more than 256 statements now has 32 MiB until it ends. Each key was also parsed a second time, for 1.2 s.
Together these took the transaction to 2.1 s.

| Three alternating runs | `ba5206b5` | `10fdd617` |
|---|---|---|
| 5,000 cards | 1.2 to 1.8 s | 0.9 to 1.1 s |
| 50,000 cards | 10.5 to 12.2 s | 8.3 to 9.3 s |

Two thirds of the CPU time are the three signatures of each key, at 80 µs each in the OpenPGP library. The standard library takes about 47 µs,
but using it would mean writing the verification of OpenPGP signatures here.

Finding a contact by name decoded every row with its certificate. It now reads three columns: 92 ms instead of 274 for 50,000 contacts.
