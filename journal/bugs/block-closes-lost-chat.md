# A block showed a lost message as delivered

- **Found by:** an independent fault test of the delivery path.
- **Showed as:** `waiting` became `delivered` at `contact block`.
- **Cause:** A cancellation closed on any receipt, also for a removed member.
- **Fix:** Close only on a valid receipt, or on one query's evidence.
- **Test:** `TestDecide`.
- **Cost:** One query.
