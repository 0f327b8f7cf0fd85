# What a drain may cost, and what it may confirm

## Replays

After each move a device points all earlier drains at the new address, and each sent its whole mailbox again. One user with about 100 messages, moving every 10 s:

| Moves | 10 | 20 | 40 |
|---|---|---|---|
| MB between relays at 7266670 | 13 | 46 | 147 |
| With limited replays | 8.6 | 21.3 | 49.5 |

The old relay cannot know whether its previous target is alive, so it cannot skip the replay. Letting the device say so would need the device to be right about a relay that may die a moment later. Chosen: two replays are free, then one per 5 minutes, to the targets of that moment. The chain normally delivers first, and the replay is the insurance. The same rule bounds repeated requests with new targets, together with forwarding by reference and a window per target.

## A full mailbox

Forwarded copies filled the old mailbox, which then deferred new mail. Evicting what is merely in the queue would lose mail if the target is mistyped, so each target counts its unconfirmed chat, and only what a reachable target has confirmed is evicted. Slices are not tracked one by one: in a surge that would be a state row per forward.

## Trees

A tree of 156 local accounts took 13 s of the commit loop, 8.5 s of it in rewriting one delivery record that listed every recipient so far. Recipients beyond 16 now have a row each.

## A closing relay

It accepted chat for dormant users until it was switched off.

| Option | Fault |
|---|---|
| Refuse or defer such mail | A user who returns waits for the sender's backoff, or never gets it. |
| Accept, and rely on senders to resend | Only Vostok senders do. |
| **Store it, and answer 450** | Chosen. The delivery record makes the retries harmless. A stock sender reports a failure after two days although the user may fetch it later. |

## Uploads

The first fix refused an `APPEND` whose author was another local account, since a drain would sign it. That broke the copies that a device makes for its siblings. Such uploads are now stored and never forwarded.

## Backlogs in the surge

On real machines the closing relay had 107,650 of 243,658 drains waiting to forward their backlog. Each mailed order left a timer, and timers ran 16 per commit, whatever a commit took. A mover has fetched the mailbox before, so such a backlog is usually the order itself. An order is now not forwarded, a backlog of up to 16 messages goes out in the order's transaction, and 256 timers share a commit.

## Pacing local copies did not help

During the flood of uploads for a forwarding tree, a bystander kept 17% to 29% of their chat rate. Smaller batches for local targets, and then a pause of 150 µs per local copy, changed nothing beyond the noise. The same uploads for unknown addresses, with no drain at all, slow the bystander about as much, so the uploads are the cause. Neither change was kept.
