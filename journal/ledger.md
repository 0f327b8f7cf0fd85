# A ledger instead of resend rules

## Problem

At `7266670` a submission counted as done once the sender's own relay had accepted it. Three rules then
tried to notice that it was not: a delay report after five minutes, a change of the contact's addresses,
and a draining mailbox that could not be read, which resent "the last hour, and at least 20 messages".
Directed schedules broke each of them. Chat on a relay that died stayed "submitted". A blocked contact got
the new address in a resent message. When half of a group of 300 moved, `sync` took 100 CPU-seconds,
because every update read every delivery of every failed message.

## Options

**One row per submission, planned as a whole.** The first design had one attempt per submission with all its
recipients, and one function from all attempts to all requests. It was dropped on paper: each update of one
member would judge every member of every message again, which is the growth that had to go.

**One row per delivery and one per address, with a review flag.** Chosen. The verdict is still a pure function
of attempts and present facts, but a change marks only the rows that it can affect, by an SQL trigger for
contacts. Delivered rows are not marked when a contact moves. That is cheaper, and it keeps a second move
after a clean shutdown from looking like a move after it.

**Long poll or short polls for progress.** A long poll holds a second connection per device, and cannot share
the IMAP connection. Short polls cost one request per burst of messages, three seconds after it.

**Deaths by ticket or by domain.** The relay can list the tickets that an outage affects, but only the relay
that carried them. A sender who has left the dead relay too must ask the new one, which knows domains and no
tickets. So deaths go by domain, and only losses by ticket.

**Tickets for siblings.** A sibling's copy cannot carry the ticket, which exists only after the copy is
queued. An index from Message-ID to ticket would cost the relay a row per message. A sibling therefore treats
the attempt like one through a stock relay, and goes by delay reports.

**Sibling repair in one round or three.** Mailing the whole inventory daily is one round, and 8 bytes per
message of the history every day. A digest first costs a round more only when something is missing.

## Wrong guesses

- Requeuing a sibling's contact changes when a relay fails looked harmless. The rows were never deleted, so
  every lost connection would have mailed the whole address book. The digests replaced it.
- A stale "connected" from a removed relay, which is no longer asked, would have kept a dead destination
  alive for ever. Only current, working relays now count against a death.
- An offline sender fetches a contact's update before it has asked about its own last message. Without the
  rule that waits for that answer, every polite move would have resent it.
- Marks cover only mail between relays. The soak found that mail between two users of one relay was never
  sent again after that relay's restore. A survey now repeats the newest local ticket.
- Skipping a relay that is slower than another looked safe. In the full surge the draining relay often answered
  first, so `sync` skipped the busy new relay and the change stayed saved. Only a current mailbox now starts that clock.
- In the same run, 243,000 movers cost the closing relay 750,000 handshakes: one for the account record, one for
  the fetch, and retries beside mailed orders. The fetch now comes first and carries the rest.
- The submitting task's own backoff seemed enough for a deferral. Recording the deferral woke that task, so a full
  relay got the same message every round trip. Each deferred message now has its own backoff.

## Results

Real binary on loopback, on a busy shared machine, one run each.

| Case | At `7266670` | Now |
|---|---|---|
| Half of 300 members move off a dead relay; 100 messages each are sent again | 100 CPU-s, and a concurrent `send` fails | 7.2 CPU-s, and the `send` succeeds |
| `send` with the newest of two relays frozen | 20 s each | 2 s, then 0.05 s |
| `sync` with a frozen relay | 20 s | 1.1 s once it is known to fail |
| `address remove` of a frozen relay | Not measured | 27 s at first, 5 s with the skip list |

In virtual time, 200 messages between users who had both left a dead relay (20 seeds of 10 users, the relay refusing
or silent) took 0.1 s at the median and 5.4 s at p99.
