# The next update arrived twice after a relay had lost its disk

**Found by** the soak, seed 1799491013223. We did not trace its cause, and no fix aimed at it.

Its schedule failed under 17 of 40 other seeds at 1cad4ff, and under none at 3c4fe87, so one of the changes to uploads in between has removed it.
`internal/simtest/testdata/change-after-relay-lost-its-disk.txt` now asserts that.
