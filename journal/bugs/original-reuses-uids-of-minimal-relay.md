# The original reused the UIDs of its minimal relay

**Found by** an independent tester (a model). Delta Chat fetched the notice from the minimal relay. The original then ran again, as the documents advise, and the app skipped its next chat.

**Cause.** Both relays continued from the same next UID.

**Fix.** `minimize` writes the original's skip plus 256 into the file `vostok-restored-DOMAIN` inside its directory, and a start raises the store's skip to that.
The command still changes no store. A new epoch was rejected: nothing is lost, and devices would repeat their work.

**What remains.** Three nodes are minimized from a restored copy, and know nothing of it. As with any restore, they must not run again.

**Test.** `TestOriginalReusesNoUIDOfItsMinimalRelay`. **Cost.** One small file.
