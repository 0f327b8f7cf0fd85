# A further change supersedes the standby without a lease

**Found by** the fresh seed 20030362 in virtual time. **Open.** The same schedule passes with record relays.

Frank, on r2, adds an address on r3. Just before r3 releases that update, he removes the address and adds another on r3. Then r3 cannot send, and his device is offline.

**Cause.** Without a lease, each version goes to the relay that holds the highest one, here the draining mailbox on r3. The removal also gets a standby on r2.
For the addition, `selectHolders` considers only the first usable mailbox as the standby. That is the new one on r3, which it rejects for sharing the holder's domain.
So r2 is no holder, and gets an upload that skips its recipients.

**Effect.** Nothing is lost, but the delay lasts as long as the outage. The seed's update was 56 s late only because its outage ended then. With an outage of 3 hours, it arrived after 3 hours.

**Possible fix, not tried.** Choose the first usable current mailbox on another domain as the standby.

**Test.** `standby-without-a-lease-is-superseded.txt`.
