# A link that stalled inside a small request stayed open

**Found by** an independent tester (a model).

**Symptom.** Another relay sent the header of a request of 100 bytes, and one byte. The link was still open after 690 s.

**Cause.** A small body was assumed to come in the TLS record of its header, and had no deadline.

**Fix.** Every body is read with the progress timeout.

**Test.** `TestLinkThatStallsInASmallRequestIsClosed`.

**Cost.** One allocation and two clock readings per frame, which were not timed.
