// Package drain forwards the mail of a removed address and retires the address
// when its drain ends.
//
// Each message is handed to the queue once per target, by reference: new mail in
// the transaction that stores it, and the backlog in transactions that also advance
// a cursor. Messages are forwarded unchanged, so the author's DKIM signature
// stays valid along a chain, and a loop ends at the first mailbox that
// recognizes the message. The mailbox keeps its own copy until the drain ends, or
// until it needs the room.
//
// Start at address_state.go, where every change that an owner makes is decided.
//
// # Rules
//
//   - Relay notifications, validly signed drain orders, uploads by another author and some
//     imported mail are not forwarded.
//   - A forward keeps its delivery ID, so its sender finds it at the new address. It loses the
//     ID if a change has hidden the list, and if Delta Chat would ignore it as an update with
//     another From.
//   - A query for the forward ID of a slice, a hash of its ID and a target, gets "retry_after" while
//     the slice is in that target's backlog, or the updates for its relay are a minute behind.
//   - An unreadable message delays no other, and is forwarded when it returns. A damaged one is
//     reported as refused, or skipped if it is a slice.
//   - A target that is added later gets all stored mail too: after two such changes, at most
//     once in 5 minutes. If an earlier target stays, that omits the updates that every linked
//     device has. An override omits what an earlier target has confirmed (override_replay.go),
//     and forwards that later unless the target reports its fetch (override_fetch_check.go).
//   - An override retires no address that is in use, and its end undoes no removal (override.go).
//   - At most 1,024 messages or 64 MiB are queued per target. The rest waits in the mailbox,
//     and delays no other target, until the drain's end queues all of it. Each copy beyond the first counts against
//     limits.recipients_per_hour.
//   - A full mailbox deletes the oldest mail that a reachable target or every linked device
//     has. Imported and uploaded mail is deleted only if the apps have it, and until then it
//     blocks no new chat.
//   - GET /drain quotes a target's refusal. Repeating the request resends only that mail, at
//     doubling intervals from 5 minutes to a day; after a refused update, it resends all
//     updates. The author is not told, since that would reveal the new address.
//   - A target's bounce counts as a refusal of the chat whose Message-ID it names.
//   - A forward that the target has stored only with another author counts as delivered. If the
//     cause was a failing name server, the original is sent again at those intervals.
//   - If a target's mark (package queue) shows that it has lost forwarded chat, the chat goes
//     out again. No retry includes mail that every linked device has.
//   - No address is retired within 6 hours of a start, so that mail which waited during an
//     outage arrives.
package drain
