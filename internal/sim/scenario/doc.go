// Package scenario reads and validates the simulator's scenario files.
//
// A scenario is a TOML document. Together with its seed it determines the
// population and the schedule of a run. Start with [Load].
//
// The types below are the TOML tables, and their fields the keys. This comment adds the
// defaults and the rules that span keys. Durations are strings such as "1m30s", in simulated
// time from the start of the run. Shares run from 0 to 1.
//
// # Required keys and defaults
//
// Required are version (1), name, relays.count, accounts.count, contacts.mean, and one or more
// waves in the order of their start, each with a relay. Other keys default to zero, except:
//
//	time_scale                 1      only this scale yields performance figures
//	settle_timeout             30m
//	relays.zipf_exponent       1
//	network.users_per_address  100
//	accounts.address_weights   [1]    up to 5 entries
//	accounts.device_weights    [1]    up to 10 entries
//	contacts.community_size    1000   or all users if there are fewer
//	movers.online_share        1
//	timers.hold                12m
//	waves.share                1
//	waves.curve                uniform
//	audit.apply_share          1
//	faults.count               1
//	faults.targets             1
//
// The run fails if an action is unfinished settle_timeout after the last was due, or the relays
// are still busy that long after the last has run.
//
// # Population
//
// Relays run with their default limits and exempt nobody. With partners, each names the next
// 16. A user's devices run in different processes, and two addresses that fall on one relay
// count as one. Contact counts are log-normal, and nobody has more than heavy_count. Hubs are
// spread evenly over the users, so some of them move.
//
// With a round trip, all traffic passes proxies. A device counts as near each relay that it
// connects to. For each packet that region_loss drops, a proxy stalls the connection for a
// round trip and 200 ms.
//
// # Waves
//
// A later wave also takes the users whom an earlier one brought to its relay. The checker takes
// changes within 5/6 of the hold as one burst. Steps with equal offsets on different devices
// are concurrent. A change that fails is repeated with backoff, and after 10 minutes with
// another relay. The audit skips the mailboxes of a relay that stop_at has ended. Here a tenth
// of the users make three changes on two devices:
//
//	[[waves.bursts]]
//	weight = 9
//	steps = [{ action = "move" }]
//
//	[[waves.bursts]]
//	steps = [{ action = "add" }, { at = "4m", action = "add", device = "next" }, { at = "9m", action = "remove" }]
//
// Clients move by themselves only in a wave with an [Automatic] table, which must be the only
// wave. Its duration replaces the 48 hours, or the hour, over which they spread their moves.
// The run fails unless every user has replaced the address by their return, and before stop_at
// unless late. It also fails if a user had two new lists or sent two versions, or if a relay
// received more accounts than it advertised at the start.
//
// # Chat and audit
//
// Online users write at Poisson-distributed times, and latency counts from the scheduled time.
// A calendar jump skips its messages. Online devices run at least until the end of the chat.
//
// With apply_time, each host visits its users in random order, and runs a real client for a
// further user whenever it is ahead of an even pace. Users of small relays have priority,
// because a second fetch from the largest relays delays every host. The audit ends earlier if
// all users fit, and later if the required work does not. With final_phase, every surviving
// device syncs and is judged, then runs for that long without faults, and is judged again.
//
// # Hosts
//
// Real users bring their own processors, but simulated ones share those of the relays. The keys
// of [Hosts] limit that interference, and the report's notes state each one that is set. With
// seed_horizon, the remaining devices are seeded during the hold, in the order of their first
// action. Offline profiles are then compressed while unused, to about 25 kB for 400 contacts,
// unless a fault needs a simulated disk or clock.
package scenario
