# An earlier program wrote to an upgraded profile

**Found by** an independent test with two binaries on one profile. Mail that `e8142287` fetched was missing from the event log.

**Cause.** Three schema steps were added as "revisions" within schema version 5. `e8142287` knows only the version, so it accepted the profile.

**Fix.** The schema version is 6, and revisions are gone. Every change of a released schema raises the version. `migrateRevisions` applies whichever of the three steps a profile of version 5 lacks.

**Test.** `TestEarlierReleaseRefusesAnUpgradedProfile`, with the real program of each release.
