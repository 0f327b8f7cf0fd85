# Updates as deliveries

## Problem

A device counted a contact as reached once a holder had reported a delivery, and then inferred losses from gaps, the claims of closing
relays and the clocks of up to four hosts. Each inference could miss a loss or repeat a fetched update, and 14 open bugs did.

The holders and their lease still deliver the first copy. From its confirmation on, an update follows the same
[decision table as chat](delivery-queries.md). This entry has the choices that only updates needed.

## Options

| Question | Option | Outcome |
|---|---|---|
| How does a holder accept a repeat of a tag that is delivered? | A flag that overrides the progress record | Not built. Two devices, or a holder and its standby, would each send. |
| | The next counter of the tag | Chosen. All devices compute the same tag, so the lease sends it once. |
| What does the ID derive from? | The fingerprint and the address | Replaced. A device that adopts a sibling's recipients has only their tags. |
| | The tag | Chosen. It also lets a device ask a contact's new relay about a former address that it has never seen. |
| How does the salt enter it? | As an input of the HMAC | Replaced. After a hidden move, every contact repeated the updates that the mover had fetched. |
| | As the key of a second hash | Replaced. It works for the first hidden move only, because the mover cannot undo a hash. |
| | As the key of a block cipher | Chosen. The mover converts their fetched IDs at each hidden move, and the former relay cannot. |
| When does a holder query before it sends? | Always | Not built: a query per delivery in a move without faults. |
| | As a standby, after a takeover or a forced release, or late without a lease | Chosen. The checker exempted 8 repeats after a holder's outage in 300 generated schedules before, and none in 500 after. With a later generator it exempts 7 in 200. |
| | Also after each long outage of a destination | Added later. A standby that is cut off forces its release to its own users: 16 of 20 partitions of 7 to 16 minutes repeated the update before, and none after. It costs a query per held update when a relay returns after over 5 minutes. Noting the outages in the holder's poll of blocked domains still left 10, because an attempt without a reply blocks nothing; the queue has them all. |
| A receipt whose relay is down | Query and look up at once | Replaced. Each restart of a large relay would cause a lookup per contact. |
| | Wait 5 minutes under `run`, but not in `sync` | Chosen |
| A receipt at a former address whose relay is down | Resend once the new relay says `absent`, as for chat | Replaced. A restart of 4 minutes during the contact's move stored two copies, because a repeat has another key packet and ID. |
| | Wait for 10 minutes of outage, which `sync` counts from the contact's move | Chosen. A relay that returns later still forwards a second copy. |
| A contact's former relay fails while a further change is held | Send the new address with that change | The earlier rule. The contact waited 32 minutes. |
| | Upload it under the earlier version | Chosen. Each burst keeps its one set. |
| No lease, and the first holder is a removed relay that cannot reach a contact | A current relay as a standby, 4.5 minutes later (7 missed the deadline after a second hold), only for flagged addresses | Chosen, since the query replaces the lease. Without any record relay, a standby that a further change cannot reach may send its older version too. |
| The first forward of an update was fetched, and another drain brings it again | Drop it if its ID was fetched | Built and reverted. Whoever knows the ID could suppress the update with junk. |
| | A delivery record for every first forward | Not built; see [large relays](large-relays.md#repeated-copies-of-an-update). |
| | One only if the drain has several targets | Chosen. Users who replace one of two or three addresses every 4 minutes got 5 repeats in 3,712 checks before, and 0 after. |
| A stock relay bounces an update that it has accepted | Name the owner in the envelope | Not built. The recipient's relay would learn who moved. |
| | Start the Message-ID with a digest of the payload | Chosen. It costs the holder's relay one row per payload, and only for stock relays. |
| An update of an earlier release has no ID | Count it as handed over | Replaced. After an upgrade, a restore of the contact's relay lost it while `status` said reached; `8252bf8` sent it again. |
| | Also keep one position per relay: the holder's receipt, or else the first epoch that the device sees | Replaced by the [origin](mail-without-ids.md), because a loss before that epoch stayed unnoticed. |
| The only holder of a burst stops, and the next burst needs a forced release | Upload the earlier version to another relay | Built, and had no effect: that relay defers to the newer version, which is due within 10 minutes. The update came at 31 minutes. |
| | End the further hold once a query finds the earlier update absent | Chosen |
| An older version's wait ends while the contact's relay defers all mail | Both holders retry | The earlier rule. The older one came first after 4 of 14 outages of 24 to 32 minutes. |
| | After its own deferral, the older one waits while the newer one's progress record keeps changing | Chosen: 0 of 14 |
| A further change follows `move --now`, and a contact moves | Redirect the first version at once | Replaced. The second is due as early as an ordinary first would be, so one update serves both. |

## Cost

- The notation takes an update's payload from 972 to about 1,018 bytes, inside the padding to 1,024.
- The receipts of 5,000 contacts on 300 relays take 90,396 bytes on a device, because the contacts of one relay share a position.
  A pass over them took 31 ms on a loaded machine (`BenchmarkPassOf5000Contacts`).
- A move and a restart of each relay cause no query. The first recheck asks once per contact (`TestUpdateIsQueriedOnlyAtItsRecheck`).

## What remains

- Two addresses of a contact that drain into one mailbox store two copies. One ID for both would let holders and relays pair the addresses.
- An update that was not fetched before a hidden move is sent again, because its new ID must not be related to the old one.
- A contact leaves a relay that is down with their only copy, and it returns after the repeat and forwards the original. The checker exempted 2 such copies in 1,200 schedules.
  The sender cannot tell that relay from a dead one, and the two copies share neither bytes nor an ID. These were considered, and none is built:

| Option | Why not |
|---|---|
| Derive the payload and key packet, so that the repeat has the same bytes | The payload names its holder and has the current certificate, and both can change before the repeat |
| Give the repeat the former ID, and let the returning relay query before it forwards | The repeat can be under way at that moment. A sibling that has missed the former address finds its own ID absent, and repeats. |
| The same, and the mailbox drops the later copy by its ID | It has no race, but lets whoever knows an ID make a relay drop mail, and adds a scan to each late forward |
| A relay that was down at the move forwards no earlier update | A short outage would then make Reach depend on the sender's device |

## A drain that bypasses the known list

A contact moved twice and crashed in the second move, after redirecting the first drain and before writing the locator. The sender's update went from the first
address straight to the third. The sender knew only the second, found the update absent there and repeated it, and the second drain added that copy.

| Option | Outcome |
|---|---|
| Start the newest drain first | Not built. The second address answers `absent` whether it drains or not. |
| Forward from address to address | Not built. Mail would depend on every relay in between. |
| Write the locator before a drain is redirected, and look the contact up when a forward is first found absent | Chosen. The lookup then returns the list that has the mail. A first drain does not wait. |

## An added address and a relay that closes

Two generated schedules reported an update as two hours late. It had reached the contact's only known mailbox in time, and that relay closed before anyone read it, so the checker
never saw the copy. Its rule for that case takes the addresses that the upload may have had, but a later list replaced the earlier one in the loop. It now keeps the oldest. The product was right.

## A full disk at the new relay

It deferred a forward for 28 minutes and answered `absent` meanwhile, so the sender's 10 minutes had passed before the drain's next retry. It now answers `disk_full`, which restarts them for an update.
`mailbox_full` would not do: that also stands for the chat quota, under which updates still arrive.

## Two first holders without a lease

A holder that reached no record relay counted as unusable, so the device uploaded to a second relay, and both were due together. Only the advisory claim, which the first could not read,
and its report separated them. A partition of 30 or 36 s at the release caused a repeat. The second relay is now a standby, which waits 4.5 minutes and queries first.

## A partition between a contact's two relays

It delayed a forward for 39 minutes, and the sender repeated the update after 10. Copying the former mailbox's fetched IDs again while its forwards fail was built and reverted: the schedule
still failed, and a later copy would let the former relay close the deliveries that it has accepted since. Waiting on that relay's word seemed to let it suppress the update. The sender [now does wait](slow-relays-and-repeats.md#a-delayed-forward).

## An older version with a contact's new address

A device that was cut off for 7 s uploaded the second version of a burst with a contact's former address, while the first had the new one. The former address was delivered, and the first holder
sent its version when its deferral ended. Untried: once a contact is reached, a device could skip all their addresses that an older version of the burst still holds, which needs it online.
Or the older upload could name the former addresses, so that its holder sees their delivery, which lets it pair them. A [lookup before the upload](slow-relays-and-repeats.md#an-older-version) fixed it.
