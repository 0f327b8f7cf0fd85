# A message that was stored under a fast clock outlived its timer

**Found by** an independent test with a clock 30 days ahead.

**Cause.** A measured step of the clock only ever postponed expiries.

**Fix.** Once the relays confirm the device's clock, an expiry is at most one timer period away. Subtracting the measured step would let a relay erase messages early.

**Test.** `TestMessageStoredUnderAFastClockExpiresAfterItsCorrection`.

**Cost.** Such a message lasts one period from the correction.
