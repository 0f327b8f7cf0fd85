# A test run of about a minute

**Problem.** No test honoured `-short`, and the suite took about 7 minutes on 32 cores.

Each of the 2,043 tests ran in a process of its own at cc416306, on a loaded machine. Together they took 2,450 CPU-seconds,
which 16 cores could do in under 3 minutes. So the limit was the longest sequence on one core:

| Sequence | CPU-seconds | Change | Longest process afterwards |
|---|---|---|---|
| `test/ledger`, whose tests cannot be parallel | 184 | A process for each test, 8 at once | The package took 52 s |
| `TestSchedules` | 141 | Its subtests are spread over 8 processes | 27 s |
| `TestFourDevicesThreeChanges...` | 119 | The same | 53 s at a low priority |
| `test/blackbox` | 277, in 254 s | None: its faults run in real time | |

No test lost a case, a seed or an assertion. `test/blackbox` is now the longest package.

**`-short`.** These are runs of `go test -short -count=1 ./...` with a warm build cache, pinned to 8 cores of the same loaded machine.

| Left out | CPU-seconds | Time |
|---|---|---|
| Tests against other programs or with faults on real processes, and others above 2 CPU-seconds or 8 s | 585 | 136 s |
| Also all in virtual time, and those of the client and the relay above 1.4 CPU-seconds; the binary is linked without DWARF | 452 | 83 s |

The second row runs 1,775 of 2,146 tests. Linking and vetting 145 packages, without any test, took 178 CPU-seconds of the first.

A profile of the engine's tests showed nothing that could be made cheaper for all of them: 17% went to `openat`, and 16% to
the Argon2 of the backups, whose cost is its purpose.
