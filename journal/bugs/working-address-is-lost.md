# A user lost a working address

**Found by** an independent test of the device's code paths.

| Symptom | Cause | Fix |
|---|---|---|
| A device crashed after offering an automatic move, and its target died. A sibling then moved there. | Any candidate of under a day was adopted. | A device first logs in to the candidate's address. If that fails, it keeps its address, and replaces the candidate once that is 10 minutes old. |
| After `move dclogin:` with a new password for a known address, no login worked. With a current address on that relay, the link was ignored. | The first login of an address counted, and `move` compared only the domain. | The last login counts, and `move` compares the whole login. |
| A removed device published a change that it had saved offline. | The merge wrote the union before anything checked the removal, and drains and the locator did not wait for it. | The merge withholds a removed device's changes. Uploads, drains and the locator follow that check. |

**Tests.** `TestCandidateOnADeadRelayReplacesNoAddress`, `TestAddressThatIsAddedAgainHasTheLaterPassword`, `TestMoveToALoginLinkChecksItsPasswordOnTheCurrentRelay`, `TestRemovedDevicePublishesNoSavedChange`.

**Cost.** One login per adopted candidate, and one read of the account record for a change that was saved offline.
