# The capacity of a relay that absorbs movers

## Problem

`free_accounts` was only a weight. A relay with 512 MiB took 4,000 sign-ups, and dropped 1,270 of their connections. Its check of
`limits.accounts` preceded the transaction, so concurrent sign-ups could pass it together. One refused connection set the figure to 1 for
a day, which let any flood steer movers away. Limits changed only with a restart, which drops every user.

## Options

| Free accounts are | Why not |
|---|---|
| Twice the connections, less all accounts | Enforced, it closes a relay with 1 GiB at 21,844 accounts, even if nearly all are dormant |
| Proportional to the unused connections | A sign-up that goes offline does not lower it, so the relay accepts more than it advertised |
| The unused connections at the peak of established accounts, less the recent sign-ups | Chosen |

The two terms divide the accounts: one is established after a day, and counts as a recent sign-up for one to two. The count
of sign-ups is a row in the store, so it is checked in the sign-up's own commit, and survives a restart or an election. The peak is
in memory, and returns as the users reconnect. It counts accounts and not connections, so that a few accounts cannot use it up.

Two accounts per connection is a guess. If all new users stay online it is too high, so sign-ups are also deferred while nine
tenths of the connections are busy. The first version counted every connection for that, which let a flood without any login
stop sign-ups; only logged-in ones count now. If the guess is too low, as in the simulator, `limits.accounts_per_connection` raises it.

A deferral names 10 minutes. That exceeds the 5 that a client waits for a busy relay, so it tries its next target at once.

## Result

4,000 accounts sign up over IMAP on a relay with 512 MiB, and stay connected:

| | Advertised | Accepted | Deferred | Dropped |
|---|---|---|---|---|
| Before | 5,460 | 4,000 | 0 | 1,270 |
| 639eb3f3 | 4,914 | 2,463 | 1,537 | 0 |

## Reload

Restarting the services in place would apply every option, but drops all connections. The limits of admission and the quotas are
therefore replaced under the running services. `message_bytes` is not, because open sessions have announced it.
