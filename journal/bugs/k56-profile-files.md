# A truncated link file was imported, and an old run wrote to an upgraded profile

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A link file without its last 1,000 bytes gave a corrupt attachment. A `run` of the previous
release kept writing rows of its schema after another command had upgraded the profile.

**Cause:** SQLite pads a short last page with zeros. The upgrade did not take the watcher's lock.

**Fix:** The import compares the file's size with that in its header, which also works for files of earlier
releases, as a digest would not. The upgrade takes the watcher's lock, and otherwise says what to stop.

[Copies of a profile directory](copied-profile-splits-mail.md) have their own entry.

**Tests:** `TestImportRefusesAFileThatIsCutInItsLastPage`, `TestOpenRefusesToUpgradeBesideAWatcher`.

**Cost:** Users must stop `run` and `chat` before the first command of a new release.
