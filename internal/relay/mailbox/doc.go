// Package mailbox stores the mail of a relay's accounts, and decides when it is
// accepted and when it is deleted.
//
// Start at [Service.Deliver]. Each account has one mailbox, whose messages have
// ascending UIDs. Mail is deleted when every linked device has acknowledged it
// ([Service.SetDeviceCursor]), when a client expunges it, or when it expires
// ([Service.Run]); never while a linked device lacks it, unless a drain has
// forwarded it and needs the room.
//
// A mailbox is a header (header.go), its devices (device.go), runs of entries (entry.go),
// and a tail of slices that are still in the journal (journal.go). The bytes of slices
// are in packs (pack.go). Entries keep their delivery IDs, which pass to the fetched index
// (fetched_index.go), and [Service.FindDeliveries] looks them up (id_index.go), unless a
// Bloom filter excludes them (id_filter.go).
//
// # Accepting mail
//
//   - An unknown, retired, banned or deleted address gets 550.
//   - An unknown address that a login could recreate gets 450: always for a slice or an address
//     that the relay has issued, and for other chat during 30 days after a restore.
//   - Chat past the mailbox's quota gets 452, as do updates past the sending relay's share of
//     the update quota. Beyond the first half of that quota, one registered domain may hold an
//     eighth of what is free, so its junk leaves room for others.
//   - Key packets beyond 200 of one update for one mailbox get 550.
//   - A repeat from the same authenticated domain within 45 days gets 250 and no second copy.
//     Mail that was damaged or has expired unfetched is stored again.
//
// A damaged message reads as a notice once no node can repair it. A message with a read error
// instead leaves its mailbox, so that later mail can be fetched. It is read again at least
// every minute, and returns under a new UID, without \Seen.
//
// # Delivery IDs
//
// An ID joins the fetched index when the last linked device acknowledges its message. Without
// linked devices, it joins when Delta Chat downloads it, or a client sets \Seen or \Deleted with
// STORE. Deletion, expiry and eviction add nothing, and a message loses its ID before it is
// served as a damage notice. The index keeps an ID for 3 years of the expiry clock, or until
// it is the oldest of an index with 2 million IDs or a quarter of the update quota. An ID counts as fetched from the week after it joined,
// and until then as stored.
//
// When a user moves, their device copies the index to the new address, so that senders repeat
// nothing. It downloads a mailbox's index when the address leaves its list, and otherwise at
// most once a day, in case the relay fails. After a shutdown notice, it does so whenever it has
// acknowledged mail. It uploads again if the new relay's lineage loses the upload. After a
// change that hides the list, it converts the IDs to the new salt, and uploads no earlier one.
//
// An ID never makes the relay drop a message. A repeat with a new ID adds that ID to the stored
// copy. If no readable copy is left, and the index lacks the ID, the repeat is stored again,
// unless a third party sends it with an ID that is new for that message.
//
// # After a restore
//
// A restore, and detaching a node, begin a new incarnation, because clients may have seen UIDs that
// the relay has lost. UIDVALIDITY stays, since Delta Chat would otherwise skip all waiting
// mail, and a lost account regains it at its next login. UIDs skip 65,536 + 512 × √(the
// backup's age in seconds), after the skip of an earlier restore. If more were lost, Delta Chat
// misses the mail with reused UIDs. The incarnation in GET /info and XEPOCH changes, so Vostok
// devices link again and repeat what was lost.
//
// One node that starts after a crash may be on a snapshot, and skips 128 × √(the seconds since the
// last saved clock reading), between 1,024 and 32,768 UIDs. It keeps the incarnation.
//
// # Layout
//
//   - A pack is a blob of up to 256 KiB with senders, payloads and key packets. It is written
//     once per batch.
//   - A journal row, written with the pack, has the mailbox, UID, delivery ID and position of
//     each of its slices.
//   - A run has up to 128 delta-coded entries of one mailbox. It is written at once for a whole
//     message, and for slices when the journal is full or stops growing.
//   - A row of the fetched index has up to 512 sorted IDs of one mailbox and week, and is
//     written with the acknowledgement.
//   - The header row has the totals and the next UID, without the journal, and is written with
//     each change of the runs.
//
// Storing a slice thus touches no row of its mailbox. The headers and the journal are cached
// without pointers in 1/12 of limits.memory_bytes, at most 320 MiB, and drain targets in 1/48,
// at most 80 MiB. Beyond that, deliveries use rows. A start reloads the caches. A relay that gets
// many queries adds the filter of IDs and its table of mailboxes, of up to 32 MiB each.
//
// An IMAP FETCH assembles a slice, while a Vostok device gets its parts in a batch (package
// imapd). Its Message-ID is a hash that other recipients cannot predict. Three hours after a
// deletion, packs are rewritten without their deleted slices, which so leave the disk within a
// day.
package mailbox
