# K67: one holder, two lists with one version, and a 17th key packet

**Found by** a review of the documents and the journal (a model). All three are **open**. The options were weighed, and none was built.

| What happens | Option | Why not | Test |
|---|---|---|---|
| With one address there is one holder. If it stops while all devices are off, the updates wait. | The draining relay as standby | Every move would show all contacts' addresses to the relay that the user leaves, and a closing relay would store an upload for each of its users | `TestKnownIssueOnlyHolderStopsWhileAllDevicesAreOff` |
| Two devices that share no relay can sign different lists with one version | A tie-breaker, so that all contacts pick the same list | A stored list would change within one version, and the winner may be the dead one. Only the merge repairs it, and that is announced. | `TestKnownIssueConcurrentChangesShareAVersion` |
| If over 16 of a user's contacts list one address, its mailbox refuses the further updates, which can include its owner's | A further payload for each 16 | That limit keeps contacts who list a victim's address from making every move flood the victim | `TestKnownIssueSeventeenContactsShareAnAddress` |
