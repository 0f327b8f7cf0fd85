# The cost of a move with many draining addresses

**Problem.** One profile moves round six of eight local relays (`BenchmarkMovesInARow` in `test/e2e`). Its 60th move took about five times as long as at 8252bf8 in
the first measurement, and [still 1.6 times](drain-confirmation.md) after the fixes of drains. A trace of that move showed, for each of the 60 drains, a login, a list of
its uploads, six record reads and a PUT, and up to 22 proofs of identity over HTTPS. The device spent a quarter of its CPU time on parsing its own account.

| Change | Removes |
|---|---|
| The proof of identity precedes the login on the same connection | One TLS handshake per former relay, in every fetch |
| Records are read through a further relay only if that can change the holders | Six record reads per drain. The version is new, so they only showed whether that relay is cut off. |
| The account is parsed once per change of its stored form | Half of the time in `LoadAccount` |
| A redirection is an asynchronous request | The list of uploads no longer waits behind its commit on the same connection. |
