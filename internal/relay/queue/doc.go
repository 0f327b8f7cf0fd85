// Package queue delivers mail durably, and knows which deliveries it still has.
//
// Start at Queue.Append, which stores a message once in the caller's transaction,
// and Queue.Run, which hands it to a Transport. The stored messages form a log, whose
// recent part is also in memory. Each destination has one stream per kind of mail,
// and a stream is a cursor into that log, so a delivery that succeeds writes nothing
// of its own. What lags or is deferred moves from the log to rows.
//
// A Vostok relay commits the sender's position in a stream, its mark, with the mail.
// The sender therefore saves its cursors lazily and recovers them from the marks,
// and a mark that goes back reveals lost mail. The tables in tables.go are on-disk format.
//
// # Log and streams
//
// A message has one section of recipients per domain. Its ticket is its sequence number and a
// number that is random for each start. An upload stays in its holder's blob, and is sliced:
// each destination gets the payload once, and each mailbox only its own key packet. Each stream
// has one batch in flight.
//
//	Stream  Mail                 Batch                    Quota per account  Log in memory
//	0       chat to 48 KiB       64 messages, 256 KiB     64 MiB             16 MiB
//	1       updates to 1 MiB     8,192 recipients, 2 MiB  64 MiB             256 MiB
//	2       other mail to 1 MiB  16 messages, 2 MiB       128 MiB            4 MiB
//	3       larger mail          one message, streamed    256 MiB            4 MiB
//
// A relay with under 2 GiB has smaller logs. A checkpoint saves the cursors within 27 s.
// Pending sections move to rows when the log is full or after 30 s, and updates after 3
// minutes, so a short outage writes none.
//
// Past its quota, an account's mail to lagging destinations is deferred. The reply ends with
// "vostok-lagging=" and those domains, and a device submits the message again without them. At
// twice either limit, all new mail is deferred.
//
// # Marks
//
// The receiver commits the last ticket of a batch with the mail and its exceptions, which are
// the deferred and refused recipients. A batch names the mark that it follows. If the stored
// mark differs, the receiver repeats its last reply, and the sender acts on it:
//
//   - The mark is ahead, after a lost reply or cursor: the sender confirms the mail up to it.
//   - It is behind, because the receiver was restored: the sender's drains forward the lost
//     range again.
//   - It is unknown, because the sender was restored: the sender sends its queue again.
//
// The invariants are:
//
//  1. Exceptions and skips are committed before the stream sends again, so a mark hides only
//     those of its own batch.
//  2. Each such commit has a settle version, which later marks store. A sender that finds a
//     greater one is on an old disk, and distrusts the mark.
//  3. After a start, a failure or a change of the peer's epoch, a stream reads its mark with an
//     empty batch, a probe.
//  4. No batch of updates is stored after a probe has shown it missing. The receiver serves a
//     sender's probes and batches in turn, and refuses a batch with a lower settle version than
//     the last probe's. The sender raises that version after a failed batch, and after the
//     first probe of a start, which must compare the stored version.
//
// A destination that has confirmed mail within 30 days is pinged after 4 to 5 idle minutes, at a full
// minute, and a relay asks for a ping when it starts. With a server that has no marks, a crash repeats up to
// 2 s of sending.
//
// A destination is down while no mail server answers for it. A relay that declines a batch as busy
// is not. If another kind of mail server
// replaces a relay with marks, that counts as an outage for 10 minutes, and then as a loss of
// all its mail. An outage of over 10 minutes is remembered across a restart, if the destination
// has confirmed mail within 30 days.
//
// # Held updates
//
// A holder appends an update under a lease, which is checked before every batch. A section
// whose lease has ended is skipped. For 37 days the queue keeps which domains are pending,
// skipped or confirmed, the position of each confirmation, and the deferred and refused
// recipients. It retries none of these; the holder does.
//
// A stream of updates measures its rate. The holder and the drains may each keep as much pending
// as it sends in 30 s: at least 512 KiB, and at first 16 and 4 MiB. Further updates stay with the
// holder, and further forwards in rows outside the stream, until a quarter of that room is free.
// Neither thus starves the other. A stream that is a minute behind takes nothing.
//
// # Slots
//
// Each batch costs its receiver a wake-up and a commit, so updates wait for one another. A
// wrong clock only loses that saving.
//
//   - A domain's slot is at the multiples of federation.batch_delay (3.5 s) since 1970, plus n
//     sixteenths of it, where n is the domain's 32-bit FNV-1a hash modulo 16. The receiver
//     collects for a seventh of the delay. A quiet relay and a full batch do not wait.
//   - All holders claim and report at multiples of 5 s. Holds of 90 s or more are released only
//     every 30 s, and every minute if the holder has 8 uploads or more. With 3,000 uploads, its
//     batches are full without that.
//
// # Retries
//
//   - If there is no answer or DNS fails, the stream pauses and probes after 1 to 8 s, and
//     later after a sixtieth of the outage, up to 2 minutes.
//   - After a 4xx reply, or with a damaged body that may be repaired, those recipients wait for
//     5 s to 10 minutes.
//   - If batches fail but probes succeed, batches are halved until the failing message waits
//     alone.
//   - If the domain does not exist, the mail is refused after 24 hours, or at once under a
//     lease.
//   - A 5xx reply, a lost body, and any failure after 30 days refuse it.
//
// Ages count the relay's running time, so a wrong clock expires nothing. Timeouts measure
// progress: each read or write has a minute. At most 256 attempts run for domains that have
// never answered, and 16,384 destinations are monitored. A registered domain may have 256
// requests in progress, and large batches use its share of the memory budget.
package queue
