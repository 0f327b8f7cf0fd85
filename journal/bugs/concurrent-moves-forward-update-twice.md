# After two concurrent moves, a drain forwarded updates twice

**Found by** the soak, seed 770157 of the profile `long`. Two devices of one user moved in the same instant, and one new mailbox stored two
updates twice. A device applies such a copy without effect.

**Open,** and not traced; no fix was tried. It needs a slow fsync: ten variants without one passed.
The schedule is `known-issues/concurrent-moves-forward-update-twice`.
