# A forward that a stock relay bounced counted as done

- **Found by:** an independent test with Postfix and Dovecot.
- **Showed as:** 2 of 5 messages were missing, no status showed it, and `relay forward` sent nothing again.
- **Cause:** The drain took the reply 250 as final, and ignored the bounce.
- **Fix:** A target's bounce is stored, and a scan records it as a refusal of the message that it names.
- **Test:** `TestBouncedForwardCountsAsRefusedAndIsSentAgainOnRequest`.
- **Cost:** One read of each header in the mailbox per scan with bounces. A forward that was signed anew has another Message-ID, and is not matched.
