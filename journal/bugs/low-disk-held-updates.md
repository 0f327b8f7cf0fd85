# A holder with a low disk released no update

**Found by** an independent tester (a model): with 200 MiB free, a `queued` update had not arrived after an hour.

**Cause.** The release was refused like new mail, although its data was on disk already.

**Fix.** A release may use half of the reserve. Not all of it: local recipients and those of dead relays need new rows and packs.

**Test.** `TestUploadIsReleasedOnALowDisk`.

**Cost.** None. Under 128 MiB, the holder still waits.
