# Mail from a closed relay blocked a drain

**Found by** two independent fault tests of drains. A forward whose DKIM key cannot be read is signed anew and stored, and its result is [withheld](renewed-forward.md).

| The author's name server | Result | Effect |
|---|---|---|
| Fails | 451 | The forward kept its share of the window for 30 days. Three videos stopped all later mail. |
| Has no key | 554 | The drain counted as refused for good. A full mailbox then deleted nothing, and took no more mail. |

**Fix.** Both results are final. Without a key, no retry can do better, so the forward counts as delivered. With a failing name server, the drain retries from the mailbox, at doubling intervals from 5 minutes. The sender sets both flags for that, so a target of `013c8072` also answers 554.

Any other refusal, such as for size, had the second effect too. A full mailbox now deletes around refused mail.

**Tests.** `TestForwardThatWasSignedAnewFailsNoDrain`, `TestFullMailboxEvictsAroundARefusedForward`.

**Cost.** A target of `013c8072` does not tell the two causes apart, so it gets no original later.
