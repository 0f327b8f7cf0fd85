// Package run executes a scenario on real relay processes and client
// processes, and checks the promises. Start with [Run].
//
// docs/simulator.md lists the phases.
//
// # Seeding and settling
//
// Online users and movers have all their contacts in their profile, and other users only those
// who move or write to them. Nothing is seeded in the measured window, unless the scenario sets
// hosts.seed_horizon. Only the actions of one device wait for each other.
//
// Settling ignores deliveries to a relay that no longer exists, and those that a relay defers
// after it has lost its disk. It waits for a released upload while that has any other recipient,
// and for a relay that is too busy to answer. If settle_timeout expires first, the audit begins
// anyway, and the run fails with a verdict that says so.
//
// # Audit
//
// A mover who left before the first release has every update twice: in the former mailbox and,
// forwarded, in the current one. If the check needs no client for that mover, the audit skips
// the former mailbox, provided that the current ones have an update from every contact who
// moved and lost no relay, and that the scenario has no fault of a disk or clock. The counter
// former_mailboxes_skipped counts these, and audit.apply_share = 1 reads all.
//
// The audit retries a mailbox for up to 10 minutes, unless its relay rejects the
// credentials. A user whose audit fails gets no verdict, and the run fails.
//
// # Profiles
//
// With --cpu-profiles, each relay process writes a CPU profile and a heap profile for each
// phase of the measured window and for the audit; "go tool pprof vostok DIR/*.pprof" sums them.
// The clients' profiles go to the subdirectories seed, run, finish and audit.
//
// # Many hosts
//
//   - A hash spreads the users evenly over the hosts that run users. Relays without a host of
//     their own take turns on the hosts that run relays. The three nodes of a replicated relay
//     are a third of those hosts apart.
//   - Each host signs the initial certificate of a contact once, and keeps it in a sparse file
//     of up to 736 bytes per user of the population, and 32 more for each further address.
//   - The hosts agree on the start, on when the relays have settled, on when the audit is over,
//     and on which hosts are lost. The schedule starts when the last host has seeded its
//     profiles, and no earlier than --start-at.
//   - The coordinator keeps the results of all hosts in all-hosts. In a later merge, a host
//     without a file makes the report fail, unless the others lost it during the run.
//   - When a host is lost, users stop waiting for its relays, those without another relay stop
//     writing, and the audit skips them. Choose the silence timeout well below the time between
//     two losses.
//   - No fault hits a replicated relay that has lost a node, because a node that restarts waits
//     for both peers.
//   - A user whose audit is in progress at --stop-audit-at gets three more silence timeouts,
//     and then fails the run. With that flag, each wait between the schedule and the audit
//     takes at most a third of the remaining time.
//   - A host can resume only while the chat lasts. Its relays restart from their disks, and all
//     their pairs are judged.
//   - A host on which a relay crashes, or a fault or an audit fails, keeps its other relays
//     running and reports the error in its file.
//   - Relays listen on all interfaces, and the hosts exchange the test authority's key in the
//     clear.
package run
