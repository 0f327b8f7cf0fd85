# Reaching Delta Chat users, and starting their drains

Read in core 2.62, and tried with its binary where a test is named.

| Channel to a user who has not subscribed | Result |
|---|---|
| Cleartext mail | Not downloaded under `force_encryption`, the default |
| Cleartext with a `Secure-Join` field, or from `mailer-daemon` | Downloaded, and then discarded or taken as a bounce |
| `/shared/comment` | Only in the diagnostic information |
| The name of a second quota root | **Shown in the connectivity view** (`TestDeltaChatShowsTheClosingDateInItsConnectivityViewWithoutSubscribing`) |
| The text of a refusal | The relay puts its advice into refused submissions and logins |

So no chat message reaches a user whose key the relay lacks, and the app gives it only after the user has accepted an invitation.

A subscriber's app sends the postmaster each new relay list. The list is signed and versioned, so its sender does not matter; what needs proof is that the key's owner holds the mailbox. A login proves it only if the app sends through this relay, and the app sends through its newest. For the others the postmaster puts a secret `Message-ID` only in the old mailbox, and the read receipt returns it without any action of the user. The secret depends on the key: otherwise a stranger could bind the victim's encryption subkey into their own certificate, name the victim's address, and let the victim's app answer.

Mail for the postmaster arrives by four paths, whole or sliced. Instead of a hook in each, it has a mailbox without an account, which one goroutine empties. That also keeps decryption out of transactions.

The minimal relay is the ordinary program on a new, small store. A separate program that only serves a page would not reach the app, and shrinking the store in place could not be undone.
