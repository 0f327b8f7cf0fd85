// Package report turns the results of the hosts of a simulated run into
// report.json and report.html.
//
// Each host saves one small file with [WriteHost]. [Merge] reads any number of
// them; a host whose file is absent makes the report fail, unless the others saw it
// fail during the run. The host file and
// report.json are versioned.
//
// Both reports name the date and the commit. A run first deletes the earlier report, and writes
// one that says so if it fails or is interrupted. Errors name a host by its index, and never by
// its name or IP address, so that a report can be published unedited.
//
// # Fields of report.json
//
// [Report] has them all. These need more explanation:
//
//   - promises.NAME has checked, violations and up to five examples. notes says what was
//     shortened, sampled or seeded.
//   - contact_deliveries counts the updates found in eligible contacts' mailboxes: at most one
//     per mover, contact and burst.
//   - audited_share is below 1 if the audit skipped users or failed, or if a host with users has
//     no result. estimated_deliveries is contact_deliveries divided by it, and is the basis of
//     all figures per delivery, second and CPU-second. The report then marks those as scaled.
//   - relay_cpu_seconds is the user and system time of all relay processes in the measured
//     window, from the kernel.
//   - operations sums the relays' own counters in the window, such as commits, fsyncs,
//     raft_rounds, link_batches, handshakes and written_bytes, and their context_switches from
//     the kernel.
//   - phases has seconds, relay_cpu_seconds and operations for arrival, hold, release and
//     settle, which divide the window, and for audit, which has the later fetches.
//   - federation_bytes is the TCP payload between relays in the window, in both directions,
//     counted by proxies.
//   - relay_stored_bytes is the growth of the relays' directories, and relay_peak_memory_bytes
//     the peak resident memory of the largest process. relay_nodes has the figures of each node
//     of relays 1 to 4, 8, 16 and so on.
//   - Latencies have p50, p99 and max on online devices, at most 4% too high. An operation that
//     never finished ranks as infinite, which is written as null. The release is taken to be
//     one hold after the save.
//   - A latency counts as faulty if any fault hit a relay or device of the two users from 30 s
//     before its start until its end, and otherwise as healthy.
//   - timeline has the series that report.html plots, in intervals of 1/120 of the schedule and
//     at least 1 s, without the calendar jumps.
//   - record_reads has the peak rate of reads on all record relays, and the time from the last
//     change until it stays below a tenth of that.
//   - counters and maxima have further figures, which package check lists.
//
// # What the faults did
//
// fault_results has an entry for each of the scenario's faults, for relays that a wave stops,
// and for lost hosts.
//
//   - Delayed are updates that reached a mailbox more than a twelfth of the hold (at least 5 s)
//     after their release, chat that took over 1 s to an online device, and relay changes that
//     took over 5 s. The seconds are real time.
//   - Never arrived are updates in no mailbox, and chat that missed an online device. Each is a
//     violation, exempt, or not judged.
//   - Affected are the recipients of those, and the users whose change was delayed.
//   - Repeated are second sets, second payloads and repeated copies of updates, and further
//     submissions of chat.
//   - Recovery is the time from the end of the fault, or the start of a permanent one, until
//     the last delayed operation was complete.
//
// An operation counts for one fault on its relays or devices: the one that began or ended last
// before the operation was complete, and at most 30 s before it started. That fault need not be
// the cause, so compare with the operations without a fault on their path. The loss of a host
// is dated at its last answer, which can be a silence timeout too early.
//
// # Where the time goes
//
// Each host samples its machine's counters, so other programs there count too. For each phase,
// host_phases has:
//
//   - half_finished, nine_tenths_finished, last_finished: the seconds until that share of the
//     hosts had done their own part. In the arrival, that is each mover's first change; in the
//     release, the last update in a mailbox of the host's users.
//   - roles, busiest_relay_host: how the cores spent the time until 90% had finished: in
//     programs, in the kernel, on packets, waiting for the disk, stolen by the hypervisor, or
//     idle.
//   - last_hosts, median_host: the same for single hosts, with their amount of work and the
//     speed of their processor.
package report
