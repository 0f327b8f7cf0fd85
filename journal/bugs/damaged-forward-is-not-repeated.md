# A forward that was damaged at its target was never sent again

**Found by** an independent fault test of drains. The old relay had an intact copy, and the user got only a damage notice. Delta Chat senders never repeat.

**Cause.** A drain notices a loss by a mark that goes back. Damage changed the lineage, but kept the marks.

**Fix.** When a mailbox gives up a message, the relay deletes the chat marks of the relay that sent it, and begins an epoch, so that this relay reads them. Its drains then forward their chat again, and the target drops all but the lost message. Senders of `013c8072` react too.

**Test.** `TestDrainForwardsAgainWhatItsTargetHasDamaged`.
