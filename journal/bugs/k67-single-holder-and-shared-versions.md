# K67: one holder, and two lists with one version

**Found by** a review of the documents and the journal (a model). Both are **open**: we built a fix for each, and undid it.
[A third part](k67-contacts-share-an-address.md) is fixed.

## With one address there is one holder

If it stops while all devices are off, the updates wait for it (`TestKnownIssueOnlyHolderStopsWhileAllDevicesAreOff`).

**Tried:** the draining relay as standby, which is one line each in `selectHolders` and `gatherAnswers`. That test then passed. Seven tests of package
`client` failed: three for the further requests and connection to the old relay, or for naming it as holder, and four because the relays did not
settle after the move, which we did not trace.

**Undone,** because every move would give all contacts' addresses to the relay that the user leaves, and with them the keys to suppress the
update. A closing relay would also store an upload for each of its users.

## Two devices can sign different lists with one version

`TestKnownIssueConcurrentChangesShareAVersion` shows it.

**Tried:** a device advances the time of its change until the version, modulo the number of devices, is its own index. Two devices that left a dead
relay in one second then signed different versions. The contact learned the same merged list in the same second as without that, and the checker
reported a second version in the burst.

**Undone.** A contact would keep the greater of two incomplete lists instead of the first, so only the merge repairs anything.
That now [also happens without record relays](siblings-split-without-record-relays.md).
