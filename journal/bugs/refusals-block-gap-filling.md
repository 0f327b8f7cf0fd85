# A small quota or a dead second address blocked gap filling

- **Found by:** an independent fault test of the delivery path.
- **Showed as:** A restored device got 0 of 5 messages, or 5 to 7 of 10 files.
- **Cause:** History shrank only after a refusal at the submission, and a quota refuses later. It also needed every own address.
- **Fix:** A bounce for the size starts a comparison in small mails. Mail to siblings leaves out a lagging address.
- **Test:** `TestSiblingGetsHistoryPastTheQuotaOfItsMailbox`, `TestMailToSiblingsLeavesOutAnOwnAddressWhoseQueueIsFull`.
- **Cost:** Mails of 256 KiB for 30 days after such a bounce.
