# Mail from an unknown key was counted once per address

**Found by:** An independent tester (a model), on real processes.

**Symptom:** With two addresses, 250 of 300 such mails appeared after the key's import, although 500 are promised.

**Cause:** Each copy was kept.

**Fix:** A mail with the same body as a kept one is dropped. Comparing whole mails was tried first, and the case still failed.

**Test:** `TestCopyOfUnverifiedMailIsKeptOnce`.

**Cost:** A comparison with the kept mails of equal key and similar size.
