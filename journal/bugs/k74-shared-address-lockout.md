# Wrong passwords locked out everybody at one IP address

**Found by** a review of the documented limits (a model).

**Cause.** Past the limit, the relay checked no password of that client.

**Fix.** A correct generated password, as both apps use, is still admitted: no rate makes it guessable, and its hash is cheap. Remembering confirmed
passphrases was rejected, since it would answer unlimited guesses.

**Test.** `TestGuessesFromASharedAddressLockOutOnlyGuessablePasswords`.

**Cost.** One SHA-256 per refused login. Accounts with a chosen passphrase stay limited.
