# Replays caused unlimited notifications to a bystander

**Found by** an independent tester (a model): 50 replays of one signed mail, with unknown recipients, sent 9 MB to another user of the author's domain.

**Cause.** Only the domain of the unsigned reverse path was checked, and a repeat was notified again.

**Fix.** The notification needs a reverse path equal to the signed `From`, and one recipient who got the message for the first time.
One notification per message was rejected, since a stock relay splits a large group over several transactions.

**Test.** `TestOnlyTheAuthorOfANewlyStoredMessageIsNotified`.

**Cost.** One more row is read per message over SMTP or `/mxdeliv`. If a closing relay first stored and deferred the message for all
others, its later confirmation names no refused recipient.

**Open.** `POST /progress` still tells any account which relays its relay is connected to. No fix was tried.
