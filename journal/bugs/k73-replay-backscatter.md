# Replays caused unlimited notifications to a bystander

**Found by** an independent tester (a model): 50 replays of one signed mail, with unknown recipients, sent 9 MB to another user of the author's domain.

**Cause.** Only the domain of the unsigned reverse path was checked, and a repeat was notified again.

**Fix.** The notification needs a reverse path equal to the signed `From`, and one recipient who got the message for the first time.
One notification per message was rejected, since a stock relay splits a large group over several transactions.

The first fix also required a reply of 250. A second tester showed that a closing relay, which stores and defers, then never notified.
The notification now leaves when the last recipient who accepts the message has stored it.

**Test.** `TestOnlyTheAuthorOfANewlyStoredMessageIsNotified`.

**Cost.** The delivery record is read twice more per message over SMTP or `/mxdeliv`.

**Open.** `POST /progress` still tells any account which relays its relay is connected to. See [the attempt](progress-reveals-peer-relays.md).
