# K59: a stranger's hidden messages displaced all real contacts from an update

**Found by** an independent tester (a model): after 5,000 edits of a missing message, each under a new key, a contact who
had written a minute before got no update.

**Cause.** Every stored row counted as a sighting of its sender, and the 5,000 most recent contacts are eligible.

**Fix.** A sender who has never been seen needs a message that is shown, or a request with a valid invitation. The edits and reactions
of a known contact still count. 5,000 messages that the user does see still displace contacts, as "the freshest 5,000" says.

**Test.** `TestHiddenMessageMakesNoStrangerEligible`. **Cost.** None.

A message that its sender deletes was [a bug of its own](deleted-message-makes-stranger-eligible.md).
