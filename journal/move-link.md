# The move link

**Problem.** A Delta Chat user without a subscription added a relay and removed the closing one. With core 2.62, two later messages to the old address were reported as delivered, and never arrived.
The old relay cannot send that user a chat message, and does not learn the new address. But the app shows [two texts](delta-chat-moves.md) of a relay, and keeps the query of a `dcaccount:` URL.

**Decision.** Those texts carry a private link. The relay at which the user signs up with it tells the old one the new address.

| Question | Options | Chosen, and why |
|---|---|---|
| Where is a token kept? | A random one in a row; a MAC | The MAC. The quota line then takes no write, and a token outlasts a restore and a minimization. Our first MAC included the account's nonce, which a minimal relay changes. |
| Who creates the account? | The old relay, with `dclogin:`; the new one, with credentials that follow from the token; the new one, at random | The last. Either of the others gives the old relay the password. |
| When is the token used up? | At the sign-up; with the drain | With the drain. Otherwise a lost reply leaves a dead link, and no account that the app knows. The sign-up gets a ticket instead, so that an outage of the old relay cannot outlast the token. |
| When does the drain start? | At the sign-up; at the first `SELECT`; at the command after it | The last. The app skips all mail below the `UIDNEXT` of the first response that it reads, and that may be its second `SELECT`. Reporting a lower `UIDNEXT` would need further state. |
| Who repeats it after a restore of the old relay? | Nobody; the new relay, daily | The new relay, as devices do for [their drains](address-state.md). The ticket names its generation, so the greater one wins, and a repeat takes no commit. |
| Which relays get the token? | All suggestions; those that answer a probe | Those that answer. A stock relay would create the account and start no drain, while the page promised one. |
| What does a minimal relay do with it? | Reopen the address; only record the move | Record it. It promises to accept no mail, and the app has fetched its mailbox before it shows the link. |

## What the real core showed

- It appends a colon to the name of a quota root, which broke a link at the end of the line. Words now follow the link.
- We expected a refused login to show on the message. The message stays pending, and only the log and the connectivity view have the text. A refused `MAIL` fails it with the text.
  Refusing every message would fail those that the app could send through its next relay, and refusing one may only hit a read receipt. So a minimal relay refuses three a day, and then the login.
  That [discarded hidden messages](bugs/minimal-relay-discards-hidden-messages.md), so it now always refuses the login.
  Our first version closed the connection with that refusal. In 3 of 20 runs the app then failed to write its pipelined commands, and never read the reply.
- It keeps a quota for a minute, so the link appears that much after the notice.

Refusing a message that is delivered anyway would show the link before the closing date. We rejected that, because the user would see a false failure.

**What remains.** A user who never opens the connectivity view sees nothing until the relay is minimal. The phone apps were not run, only their core.

## A second device that was offline

**Problem.** With core 2.62, such a device learned the new address from the old mailbox, and began to read the new one at its `UIDNEXT`. It never got the chat that had
arrived there, nor the message that removes the old address. We had listed this as a limit, because the relay cannot tell an app's first `SELECT` from a later one.
It can tell from the next command: only a new device then asks for UIDs from `UIDNEXT` on. The core's own fix (41a4c51d) is in no release up to 2.73.

| Option | Result |
|---|---|
| Omit `UIDNEXT` | Not built. By the source, every device then reads only 500 UIDs at a time, and stops for good at a larger gap. |
| Report a lower `UIDNEXT` | Not built. It is a false answer, and the relay does not know which session should get it. |
| Answer that one `FETCH` with all messages, which IMAP allows | 1 of 3 runs in one series still lost the chat. The removal makes the app reconnect in the middle of its download, after it has stored `UIDNEXT`. |
| Do that once in each Delta Chat session of the account, for a day | Chosen: 100 of 100 runs of `TestOfflineDeltaChatDeviceCatchesUpAfterAMove` |

The day has since been replaced by [the device's cursor](delta-chat-catch-up.md).

**Cost.** For that day, each connection of the account's apps downloads all headers once. The day is kept in memory, so a device still misses mail if its download is
interrupted, and it then stays offline for a day or the relay restarts.

## Counting who was told

| Evidence | Result |
|---|---|
| A login since the notice | Stored to the day, and a login of Delta Chat shows nothing |
| No unfetched notice in the mailbox | Expired mail would count, and each reminder would reset it |
| A row, written when the notice is downloaded by a device or a subscriber, or the link is opened | Chosen. It takes one commit per account and notice. |

A relay cannot read a Vostok user's list, so each acknowledgement has a flag for another address. Sending it only after the notice would miss the users who matter, who are offline.

On 350,000 accounts, with the code of `e6016e46` and a load of about 130 on 32 cores, the notice took 16.6 s and a reminder 19.1 s, in one run each. The first census
after a start took 10 to 14 s with these counts and 14 to 20 s without, so their cost is below the noise.
