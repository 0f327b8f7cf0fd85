// Package simtest runs real relays and clients in one testing/synctest bubble,
// with their default timers, an in-memory network and in-memory relay disks.
//
// Start at [RunText], and at package schedule for its input. A run is
// reproducible only in a binary that was built with the runtime overlay; see
// docs/virtual-time.md. Without it, the time of a bubble stops while a goroutine
// waits for a mutex, so schedules with a three-node relay or sync_delay are skipped.
//
// A script in [Options] can sleep, run steps with [World.Do], and call a client with
// [World.UseClient]. If virtual time stops for 45 seconds, the run prints the goroutines that
// hold it up, and fails.
//
// testdata/known-issues has the shrunk schedules of open bugs and limits, which
// TestKnownIssueSchedules expects to fail. The soak accepts the failure of such a schedule's
// seed, for the promises that its first line names.
//
// # Limits
//
//   - A device's profile is a real file, and a device is killed only between transactions.
//   - Sockets have no limit of buffer or bandwidth, and writes to a full disk succeed.
//   - The overlay disables preemption, and leaves the process one processor. It limits the
//     process to 4 GiB, because a loop that never blocks is never collected.
//   - With the overlay, a map holds at most 7,168 pointer, channel or interface keys.
package simtest
