// Package check judges the promises from the history of a simulated run, in
// virtual time or on real processes. docs/checker.md states the rules.
//
// Each host gives a [Checker] the events of its own users, and the events that the
// other hosts export to it. It judges everything that its users are owed, and
// returns a [Summary] whose size does not depend on the size of the run.
// [Summary.Merge] adds the summaries of all hosts in any order.
//
// The checker shares no logic with the product, and knows nothing of its protocol:
// it restates the limits of the promises, and takes the population from a [Plan].
//
// # Details of the rules
//
//   - budget: a move with --now is a burst of its own. Two versions of one list count once if
//     the contact added their addresses in different changes. The number of messages is checked
//     in sampled uploads, and by the session keys of the fetched copies. A second automatic
//     change for one address has no exemption.
//   - privacy: no fetched update may hold another recipient's address or certificate, and no
//     key packet may name a key. No update may reach a contact whom an online device had
//     blocked 3 minutes before, and no blocked contact may learn a list that retired the
//     locator. Uploads are tested against the activity of the contacts, with Spearman's test
//     for the order of recipients and the Kruskal-Wallis test for their groups. A score above
//     5.5 standard deviations, summed over the run, is a violation.
//   - forwarding: applies to mail that is unfetched at the audit or, in virtual time, 30
//     minutes after its forward could start.
//   - devices_agree: a sent message is due after 30 minutes online together with a sibling that
//     has it.
//   - status: checked only if all contacts are on the same host.
//
// # Paths
//
// A delivery has a path at a moment if either holds:
//
//   - A relay has the mail and can pass it on. It has not lost its disk, and it reaches an
//     address that the sender knew, or the new address through that one's drain. After a
//     change, the first two relays of the new list have the update. A drain does not count if
//     it may already lead to a saved list whose relays all lose the mail.
//   - A device that has the mail is online and reaches a relay of the sender, which reaches the
//     recipient in the same way. If all known addresses are down, the recipient's current ones
//     count while that relay reaches one of the recipient's record relays.
//
// The fault of one node of three, a wrong clock and a fault of any other relay move no
// deadline, except that a node which restarts is down until both peers answer. A lost disk does
// not exempt what an online device should have fetched before. On real processes, a slow disk,
// lost replies, a one-way partition and added latency count as outages.
//
// The final phase without faults always runs in virtual time, and with audit.final_phase on
// real processes. There, all other rules must also hold before that phase, after one sync of
// each device.
//
// # Exemptions
//
// Each late or missing delivery is counted by the cause of its longest period without a path,
// such as update_late_holder_down. Three causes come from the method:
//
//   - real_time_timeouts: on a fast clock, sockets and elections keep real time. A fault hit
//     the delivery's path, and it was late by at most 5 real seconds.
//   - arrival_time_unknown: the relay had a wrong clock, or the first mailbox was retired
//     unread. Only online devices then judge the time.
//   - merged_in_audit: the list first existed in the audit.
//
// A second set or a repeat is exempt if one of these occurred between the save and the last
// arrival:
//
//   - holder_lost_data, record_relay_lost_data: the relay returned with an old or empty disk.
//   - holder_outage_over_6m, record_relays_outage_over_6m: for over 6 minutes without a break,
//     a holder was down, or could not reach two record relays of one certificate with the
//     announced list. On a fast clock, real-time timeouts count for up to 3 of them. For a
//     second set, it is enough that the holder could not reach the contact's relay while the
//     older version's holder could.
//   - holder_clock_stepped (second sets only): a step before the older version arrived can have
//     ended its hold early.
//   - change_published_late (second sets only): a device reached no relay for 3 minutes after
//     its save.
//   - contact_relay_lost_data (repeats only): the contact's relay lost the first copy, or the
//     record of its fetch.
//   - former_relay_returned_after_10m (repeats only): a relay that the contact has left was
//     unreachable for 10 minutes, so the sender stopped waiting for its forward. It returned
//     between the two copies.
//
// Under the causes of repeats, some contacts may also get a version in a further message, which
// sets_split_by_failover counts.
//
// # Lost hosts
//
// A pair of a mover and a contact is not judged if one of them was on a lost host, if it failed
// and one of their relays was, or if the audit had no time for the contact. Nor is it if the
// contact's audit failed, which fails the run. The counters that start with pairs_not_judged_
// count these by cause. A relay on a lost host exempts repeats like one that has lost its disk.
//
// A holder that has lost two record relays releases 6 minutes late. A missing update of that
// mover is therefore not judged if both were lost by 3 minutes after the hold, and the audit
// began within 9 minutes of the hold or the loss.
//
// # What the checker cannot see
//
//   - forwarding skips users whose relay lost data, and status counts them as possibly reached.
//   - In a former mailbox that the audit skips, a repeat or a superseded version is seen only
//     if it was forwarded. A missing or late update is seen in any case.
//   - Chat is timed on the device, not in the mailbox.
//   - A cause of exemption in the period of a repeat exempts it, whatever its real cause.
//   - From the request that removes an address, no_repeats allows one more copy in the
//     remaining mailboxes, although the drain starts only after the publication.
//   - The check by session keys sees only the recipients on one host, so it is weak on many.
package check
