# Forwarded mailboxes saw the number of their co-recipients

**Found by** an independent tester (a model).

**Symptom.** Five contacts on one Vostok relay had an operator's forward. Each update for them had five key packets.

**Cause.** Such an address asks for a signed message instead of a slice, and the sender joined all who asked into one.

**Fix.** The queue makes one retry per address.

**Test.** `TestWholeUpdateHasOnlyOneRecipient`.

**Cost.** One signature and one row per such recipient, instead of one per update and relay.
