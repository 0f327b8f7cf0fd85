# A relay proves its identity before it gets an old password

**Problem.** Two days after a move, another operator ran a relay under the old domain. `sync` logged in there, which created the account, and sent it the new
addresses. The only proof was the MAC of a posted order. Devices asked for it only after the drain, and a chosen password has no key for it.

| Option | Result |
|---|---|
| Ask for the order's proof before every login | It fails for chosen passwords, for suspended accounts, and at a relay that has lost the account. That relay would never get its drain. |
| A challenge under the password's hash | Anyone could then guess chosen passwords offline. |
| Pin the TLS key, and ask only when it changes | It costs nothing, but hosting providers and test networks keep a certificate across owners. |
| Pin a key that derives from the DKIM key | It survives the loss of the store. But replacing the DKIM key would end the drains of chosen passwords. |
| Derive it once, and keep it in the store | Chosen. It survives either event, and `minimize` copies it. |

**Where the pin is.** In the account state, outside the digest, so it causes no write. The device that moves has it, and publishes it with the change. Only a sign-up replaces
a pin. Otherwise a sibling that has missed the move would pin the later owner for all devices.

**Where the check is.** In one function, `Profile.VerifyLogin`, which precedes each IMAP and SMTP login and each HTTPS request with a password. A request over an open
IMAP session needs none. Concurrent logins at one relay share a proof.

**Current addresses.** A relay that was set up anew, with other keys, looks like a later owner, and today its users' logins restore their accounts. A proof at every
login would lock them out. So a current address needs one only on a device with siblings that has not reached it for 30 days, and that no record relay answers.

**A wrong guess.** Our tests took a relay with an empty store for a later owner. With the same DKIM key it is the same relay, and recovers its accounts from its witnesses.

**Cost.** One IMAP command and round trip per connection to a draining mailbox, [before the login](moves-in-a-row.md). At first it was an HTTPS request with its own TLS handshake.
A move itself has none, because it logs in while the address is current.

**What remains** is a [limit](../docs/guarantees.md#limits): relays without a key, a sibling that has missed the move and returns within 30 days, and an order that is still queued by mail.
