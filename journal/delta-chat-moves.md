# Reaching Delta Chat users, and starting their drains

Read in core 2.62, and tried with its binary where a test is named.

| Channel to a user who has not subscribed | Result |
|---|---|
| Cleartext mail | Not downloaded under `force_encryption`, the default |
| Cleartext with a `Secure-Join` field, or from `mailer-daemon` | Downloaded, and then discarded or taken as a bounce |
| `/shared/comment` | Only in the diagnostic information |
| The name of a second quota root | **Shown in the connectivity view** (`TestDeltaChatShowsTheClosingDateInItsConnectivityViewWithoutSubscribing`) |
| The text of a refusal | On the message if `MAIL` or the data is refused. After a refused login, the message stays pending without it. |

So no chat message reaches a user whose key the relay lacks, and the app gives it only after the user has accepted an invitation. Users without a subscription get a [move link](move-link.md) instead.

A subscriber's app sends the postmaster each new relay list. The list is signed and versioned, so its sender does not matter; what needs proof is that the key's owner holds the mailbox. A login proves it only if the app sends through this relay, and the app sends through its newest. For the others the postmaster puts a secret `Message-ID` only in the old mailbox, and the read receipt returns it without any action of the user. The secret depends on the key: otherwise a stranger could bind the victim's encryption subkey into their own certificate, name the victim's address, and let the victim's app answer.

At first only the subscription request caused challenges, so a user who opened the invitation before the sign-up was welcomed, but never subscribed. Now any certificate does, for each
local address that is not bound to its key or already challenged for it, and the confirmation follows the proof.

Mail for the postmaster arrives by four paths, whole or sliced. Instead of a hook in each, it has a mailbox without an account, which one goroutine empties. That also keeps decryption out of transactions.

The minimal relay is the ordinary program on a new, small store. A separate program that only serves a page would not reach the app, and shrinking the store itself could not be undone.
