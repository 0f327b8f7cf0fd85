// Package schedule defines the input of a run in virtual time: its text format,
// a seeded generator and a shrinker.
//
// A line is a verb, its arguments, and options as name or name=value. Lines that
// start with a time are steps; the others declare the initial state. A time that
// starts with + counts from the previous step.
//
//	relay old
//	relay new nodes=3
//	user alice old devices=2 offline
//	user bob new
//	contacts alice bob
//	0s   move alice.1 new
//	+5m  kill new.leader for=2m
//
// # Declarations
//
// All options are optional.
//
//	settings seed=1 final_phase=1h round_trip=60ms sync_delay=0s
//	    The defaults. sync_delay is the duration of a relay's fsync.
//	settings no_record_relays
//	    No relay suggests another.
//	settings auto_move partners second_address
//	    Devices move by themselves, and the run fails if one should have by its end.
//	    Each relay names all others as partners. Users start with a second address.
//	relay NAME nodes=3 chat_quota=BYTES update_quota=BYTES
//	    The relay NAME.test.
//	user NAME RELAY devices=2 offline
//	    An offline user's device runs only for its own steps, like the command line.
//	contacts USER OTHER...
//	    The user and each of the others have each other's vCard.
//	knows USER OTHER... age=2000d
//	    Only the user has the vCards, and has imported them that long ago.
//	blocks USER OTHER...
//	    The user has blocked the others.
//	group NAME CREATOR MEMBER...
//	    A group whose first message has arrived.
//
// # Commands
//
// A time looks like 90s, 1h30m or 30d. A device is alice.1, and a node is new.0, new.leader or
// new.follower. Without a suffix, a command runs on device 0, and a fault hits all devices or
// nodes.
//
//	move DEVICE RELAY now no_forward retire_locator
//	add DEVICE RELAY
//	remove DEVICE RELAY
//	    Change the relay list.
//	send DEVICE USER_OR_GROUP size=BYTES
//	    Send a text, with a file of that size.
//	import DEVICE USER
//	block DEVICE USER
//	unblock DEVICE USER
//	sync DEVICE
//	    As on the command line.
//	status DEVICE
//	    Read the status. Once it is past "saved", the updates are owed without a device.
//	online DEVICE for=1h
//	    Run the device.
//	notice RELAY in=30d suggest=RELAY
//	    Announce a shutdown.
//
// After a command, an offline device runs for stay=DURATION. The default is 10 minutes if the
// command left work on the device, and otherwise 0.
//
// # Faults
//
// A fault lasts for=DURATION, or else until the final phase.
//
//	kill HOST
//	    Kill the process. Unsynced writes survive.
//	crash HOST POINT count=2
//	    Kill it when it reaches that crashpoint.Reach name for the second time.
//	power_loss NODE
//	    Kill it in its next fsync, and drop unsynced writes. The host is silent.
//	pause HOST
//	    Hold all its traffic, and keep its connections open. Its timers still fire.
//	destroy HOST silent no_dns
//	close RELAY no_dns
//	    Remove it permanently. Its ports refuse connections unless it is silent.
//	    With no_dns, its domain leaves DNS.
//	backup HOST
//	restore HOST
//	    Make a copy, and bring it back: for a relay through its backup and restore.
//	rollback NODE
//	erase NODE
//	    Restart on the copy as it is, or on an empty disk.
//	damage NODE
//	    Flip a bit in each chat message on the disk.
//	full_disk NODE
//	    Report no free space.
//	wrong_clock HOST -72h
//	jump 30d
//	    Step one clock, or advance the calendar everywhere. A jump costs no CPU time.
//	partition HOST from=HOST one_way
//	    Drop the traffic with one host, or with all, devices included.
//	no_outbound NODE
//	no_dns RELAY
//	    The relay cannot connect out; its domain does not exist.
//	latency HOST 700ms from=HOST
//	reset HOST from=HOST
//	    Delay each direction; reset the connections.
//
// # Generated schedules
//
// A generated schedule has 3 to 11 users on 4 to 7 relays. Half send mail that a drain must
// forward to a user who stays offline. Some have a change at the end of a hold or a block
// during it, and one in six has no record relays. A quarter leave a closing or dead relay to
// automatic moves; the soak's flag "-setting auto_move" runs only those. In the profiles long
// and loss, a sender may stay away past day 30. In loss, a relay may lose its data twice, or
// lose mail that has waited for months. In calm and short, some have a hidden move, after
// which a stranger and a blocked user write to the old address.
package schedule
