# K23: updates that were late although they had a path

**Found by** the virtual-time soak (seeds 1799464978912 and 1799473696029), and by `scenarios/faults`, seed 1, which
independent testers (models) traced. 26255ff had already removed the new hold after a change at the end of a hold.

| Arrival, and deadline | Cause | Fix | Test |
|---|---|---|---|
| 43m, 30m; 33m45s, 30m | A later burst skipped a contact's former address. The overdue earlier burst dropped it, and the contact waited for a new hold. | The release record marks such tags as replaced. An earlier burst keeps them until the later one delivers. Blocks are never marked. | `later-burst-replaces-held-address.txt`, `later-burst-replaces-superseded-address.txt` |
| 59m41s, 55m39s | A late upload gave the holder the minimum hold and the standby none, so both were due together. With one record relay down, each claimed one of the others and waited for the takeover. | Both get the same hold. Of two unused claims without a majority, the lower nonce withdraws. | `late-upload-with-one-record-relay-down.txt`, `TestLateUploadGivesHolderAndStandbyTheSameHold`, `TestSplitClaimsDoNotBlockBothHolders` |
| 53m25s, 51m5s | A holder that returned deferred for 15 minutes to a later burst that was overdue. | The time for which the newer version was still held counts as waited, up to 10 minutes. | `deferral-after-holder-outage.txt` |
| By reading | Each restart of a standby began the 12 minutes until a takeover again. | The time at which it first saw the claim is in its row. | `TestRestartsDoNotPostponeATakeover` |

**Rejected.** Sparing only the previous burst's last version: if its holder is down, only a superseded version can arrive
in time. The versions of one burst defer to each other anyway, so all are spared. Counting every deferral from the due time:
when a contact's relay returns after a day, all versions would send at once.

**Cost.** One bit per skipped tag, which tells a holder that the address is not blocked. A dcdf494 holder still drops those addresses.

**Tried for `TestFurtherChangeDelaysNoRedirect`:** redirecting after 5 minutes of the former relay's silence, not 10. That schedule then met the deadline, and the tests of redirects and failovers
passed. It was not kept: a relay that is paused for 5 to 10 minutes would store the update as well, by argument, and the soak was not run with it.
