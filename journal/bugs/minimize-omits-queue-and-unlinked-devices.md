# `relay minimize` omits the outgoing queue and the unlinked devices

**Found by** two models that read the code, one of them an independent tester.

**Unlinked devices.** Only the linked ones were copied, so a sibling with an outdated list linked a removed device again, and mail waited for it. Now the whole row is copied. Test: `TestRemovedDeviceStaysUnlinkedOnTheMinimalRelay`.

**The queue.** The command said nothing of deliveries that waited for other relays. It now counts them, without writing to the original, and says how to deliver them. Test: `TestMinimizeReportsTheOutgoingQueue`.

**Rejected.** A refusal would block the command for 30 days after a drain's target has died, although the minimal relay keeps that mail in the mailbox. Copying the queue needs its bodies, its receipts and the state of drains and uploads.

**What remains.** The minimal relay does not send that mail. The original keeps it.

**Cost.** One read of the queue's log.
