# An unread message returned from quarantine as seen

**Found by** an independent tester (a model), by reading.

**Cause.** `FETCH BODY[]` sets `\Seen` before it reads the message. After a read error the flag stayed, so the message returned as acknowledged, and `relay minimize` omitted it.

**Fix.** A message returns without `\Seen`.

**Test.** `TestMessageReturnsFromQuarantineAsUnfetched`. **Cost.** One that had been read before shows as unread.
