# What the fixes cost in the flood

2027-01-09. `scenarios/flood`, three alternating runs each on 32 cores, with no tuning. All six passed their check.

| Median (range) | dcdf494 | d5748a6 |
|---|---|---|
| Deliveries per relay CPU-second | 7,768 (6,570 to 8,332) | 7,673 (7,394 to 7,684) |
| Stored bytes per delivery | 747 (730 to 749) | 651 (650 to 651) |
| Peak memory of the largest relay, MiB | 467 (462 to 471) | 343 (334 to 346) |
| CPU-seconds of the whole run, with the simulator | 1,999 (1,947 to 2,097) | 2,140 (2,135 to 2,161) |

The slowest run of dcdf494 waited most for its host's processors. Its other two beat every run of d5748a6, by up to 13%, so a loss is not
ruled out. The smaller store and memory come from 26255ff, whose own gain in this scenario was not measured apart.

## `scenarios/flood` at 216d8c3

Three alternating runs against `dcdf494`, on 32 cores of a shared host, which was busy during the first three runs.

| | `dcdf494` | 216d8c3 |
|---|---|---|
| Deliveries per relay CPU-second | 3,963, 6,635, 8,294 | 5,390, 7,633, 7,709 |
| Stored bytes per delivery | 737, 751, 749 | 672, 650, 649 |
| Largest relay's peak memory, MB | 1,151, 505, 503 | 1,235, 349, 356 |
| Violations | 233 repeats, 0, 0 | 0, 0, 0 |

The quiet runs suggest a loss of 7 to 8% per CPU-second. We took no profile.

## `scenarios/flood` at edc2e03

Three alternating runs against `dcdf494`, on 32 cores of a shared host, with no tuning. This candidate adds a second fsync per commit on
one node (20454de).

| | `dcdf494` | edc2e03 |
|---|---|---|
| Deliveries per relay CPU-second | 7,136, 8,191, 8,610 | 6,437, 6,997, 7,619 |
| Stored bytes per delivery | 721, 728, 742 | 668, 665, 649 |
| Largest relay's peak memory, MiB | 475, 473, 474 | 392, 486, 352 |
| Violations | 0, 0, 0 | 0, 0, 0 |
| Fsyncs | 50,694, 50,437, 50,509 | 105,514, 102,902, 110,395 |
| CPU-seconds of the whole run, with the simulator | 2,092, 1,972, 1,899 | 2,334, 2,150, 2,107 |
| Seconds waited for the host's processors | 63, 34, 11 | 189, 284, 207 |

The median loss is 15% per CPU-second, and 10 to 15% within each pair of runs. The ranges overlap, and every run of edc2e03 waited longer
for the host's processors, so the host may explain part of it. One run of edc2e03 took more memory than any of `dcdf494`.

Fsyncs doubled, but link frames and transactions also rose by about 70%, and signature checks of records by about half. We took no
profile, and did not measure 20454de apart.

## `scenarios/flood` at 2582bf0

Three alternating runs against `dcdf494`, on 32 cores of a shared host, which was busy, with no tuning.

| | `dcdf494` | 2582bf0 |
|---|---|---|
| Deliveries per relay CPU-second | 4,903, 7,252, 8,356 | 6,651, 6,277, 6,719 |
| Stored bytes per delivery | 736, 729, 733 | 651, 648, 668 |
| Largest relay's peak memory, MiB | 1,251, 471, 469 | 372, 765, 553 |
| Violations | 0, 0, 0 | 0, 0, 0 |
| Fsyncs | 56,488, 50,678, 50,355 | 107,214, 96,771, 102,000 |
| CPU-seconds of the whole run, with the simulator | 2,319, 2,109, 1,921 | 2,334, 2,408, 2,338 |
| Seconds waited for the host's processors | 442, 266, 60 | 216, 228, 135 |

The median loss is 8% per CPU-second, inside the range of `dcdf494`. The pairs show a gain of 36% and losses of 13% and 20%; the gain is
against the run that waited longest for the host's processors. This is no improvement on the 15% of edc2e03: the median of `dcdf494` fell
from 8,191 to 7,252, and the candidate's from 6,997 to 6,651, which is inside the range of edc2e03.

Two runs of 2582bf0 took more memory than any of edc2e03, and than the two quieter runs of `dcdf494`. By the medians, fsyncs doubled, link
frames rose by 70%, and signature checks of records by 57%. We took no profile, and did not find the cause of the memory peaks.
