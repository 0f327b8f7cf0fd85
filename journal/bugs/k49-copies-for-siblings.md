# Mail at a stock relay was not copied for siblings

**Found by:** An independent tester (a model), on real processes.

**Symptom:** One copy that the new relay refused failed every later `sync` and blocked all further copies. No
copy was made of mail that came in one fetch with the news of the move, nor while the stock relay's web server
was down.

**Cause:** Only `TOOBIG` counted as a permanent refusal. The need for copies was decided before the batch, and
required an answer from the old relay's web server.

**Fix:** `CANNOT` and `PARSE` are permanent too. The decision follows the batch, and uses the connection that
has brought the mail: a relay that reports no epoch at the login and has confirmed no forwarding is a stock
relay.

**Tests:** `TestAppendTellsPermanentFromTemporaryRefusals`, and
`TestMailThatArrivesWithTheNewsOfAMoveIsCopiedForSiblings` against Postfix and Dovecot.

**Cost:** The one batch with the news can copy mail from before the move, which siblings drop as duplicates.
