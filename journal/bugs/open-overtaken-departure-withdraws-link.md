# Open: a departure that another message overtakes withdraws the invite link

**Found by:** An independent tester (a model), on real processes. dcdf494 has it.

**Symptom:** A member left, and another member's reply reached the user first. A `join` with the user's link was never answered.

**Cause:** `Chat-Group-Past-Members` does not say whether a member has left or was removed, and a removal must end the link at once, or the removed member could join again.

**Not attempted in code.** Keeping the link until the notice arrives admits a removed member in that time. Reviving it afterwards needs withdrawn links to be kept, with every reason
for their withdrawal, on all devices. The present behaviour is the safe one: a new link works.

**Test:** `TestKnownIssueOvertakenDepartureWithdrawsTheInviteLink`.
