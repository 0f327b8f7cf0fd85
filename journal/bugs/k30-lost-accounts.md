# After a restore, a stranger takes an address, or its owner is locked out

**Found by** an independent tester (a model). An account that was younger than the backup went to whoever logged in first, with its deferred mail. With sign-up by invitation, or during a shutdown, nobody could create it again.

**Cause.** The restored store knows nothing of the account, so its owner's login was an ordinary sign-up.

**Fix.** The proof has to be in the credentials, since they are all that Delta Chat presents. The relay now issues them: the local part and the password are each a nonce with a MAC. A valid password shows that the account was admitted once, and creates it again in any mode. A valid local part shows that no other password may. The two nonces are independent, so drawing an existing address by chance reveals no password.

Vostok asks for such credentials with an optional field of `PUT /account`. They derive from the password that it proposes, so the request stays idempotent, and an older relay just creates the proposed account. `/new` now always creates the account, since otherwise its credentials would prove an admission that never happened. The landing page links to it.

The MAC's key derives from the DKIM key. A key in the store would be missing from the backup that is made before an upgrade.

**Rejected.** Closing sign-up after a restore locks the owners out too. An address that is a hash of its password needs no relay secret, but proves no admission, and does nothing for Delta Chat.

**What remains.** A name that the app or the operator chose carries no proof, and the relay cannot tell its owner from a newcomer. That includes the accounts that clients of earlier releases create. `TestKnownIssueOldCopyServesWithoutAWitness` and `TestKnownIssueOldCopyServesWithoutAWitness` show both sides.

**Tests.** `TestOnlyItsOwnerCreatesALostAccountAgain`, `TestRepeatedSignUpCreatesOneAccount`.

**Cost.** New local parts have 14 characters instead of 9 or 12, and passwords 39 instead of 26.

**Why no fix exists for chosen names.** Take two histories after one backup: in one, password A creates the name; in the other, password B does. The restored relay is the same in both, and so is a first login with B.
It must refuse that login in the first history and accept it in the second. With sign-up closed, the same holds for a history in which nobody had the name. Only a copy of each sign-up outside the relay separates them, which three nodes keep.

**The link with real Delta Chat.** The app refuses a test CA, so the relay ran as `_relay1.test`, behind a local proxy. With `dcaccount:https://_relay1.test/new` the app signed up and logged in.
