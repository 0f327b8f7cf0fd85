# After `--retire-locator`, a GnuPG user who wrote to the new address got no later update

**Found by** an independent tester (a model) in 26255ff, before any release had the change, with GnuPG.

**Cause.** A stranger becomes eligible only if their message names an address from after the retirement. Only the inner `To` counted,
and a mail program without header protection has none.

**Fix.** The outer `To` counts in that case. It is not authenticated, but whoever put the new address there knew it. The mailbox in
which the mail arrived shows nothing, because the drain forwards to it. It is a field of its own, so that it cannot define a group's members.

**Test.** `TestSenderToTheCurrentAddressIsEligibleAfterARetiredLocator`. **Cost.** None. A sender who names the user in neither header stays
left out until the user replies.
