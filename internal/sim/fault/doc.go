// Package fault injects the faults of a scenario into a run.
//
// [New] draws the schedule from the seed, so every host has the same one. The
// runner registers its relays and client processes, and calls [Injector.Run].
// Each fault leaves one history event, which says whether it took effect and
// what the checker may exempt because of it.
//
// # When a fault counts
//
// A kill and a pause always count. A crash point counts if the process reaches it within the
// duration, a power loss if a write was reverted, a partition if bytes were held, and lost
// replies if a connection broke. Latency and a slow disk count if something was delayed, a full
// disk if the process noticed, an empty or old disk if a target was found, and a wrong clock if
// the process stepped its clock. "go test -tags faults ./test/faults" requires that every kind
// takes effect, optional or not.
//
// # Targets
//
// Faults that stop or start the same process take turns. A fault for a leader or a follower
// waits for an election. With client faults, a host runs at least four client processes. Disk
// faults of clients pick an online device that has a sibling, and a device without its profile
// is linked again. A node of a three-node relay loses its disk only while the other two have
// the data. On several hosts, a relay fault fires on the host of its node, and a client fault
// on every host.
//
// # Effects
//
//   - A power loss returns every file to its content at its last sync. Creations and renames
//     stay.
//   - A partition also holds back the traffic of devices and that between the nodes of a relay.
//     Between regions, new connections fail too.
//   - A wrong clock without a duration is permanent. Later times in the scenario include a
//     calendar jump.
//   - A delayed update removes the updates in up to 8 mailboxes and puts them back after the
//     duration, and a reordered one does so in reverse order. A replay adds copies, the oldest
//     last. A forgery adds three updates about a mover: the first certificate, another list
//     with the same version, and an altered list dated 2038.
//
// Links between relays pass through TCP proxies, as do the devices' connections to a relay that
// has a link fault. A connection that has stalled for 15 minutes breaks. With scaled time it
// breaks after one simulated minute, in place of the product's real-time timeouts. Disks and
// clocks are replaced inside the process, below Pebble and SQLite, and such a disk skips the
// fsync system call.
package fault
