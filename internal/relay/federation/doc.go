// Package federation carries mail between relays.
//
// Transport sends it, by the best protocol that the destination has: native batches,
// /mxdeliv or SMTP. Receiver accepts all but the last; package smtpd
// accepts that.
//
// # Choosing a protocol
//
// The relay offers the preferred MX host a link on port 443, and keeps the answer for 30
// minutes:
//
//   - With a link, it uses the native protocol.
//   - After the status 429, the destination pauses.
//   - After another 4xx, it uses /mxdeliv, and SMTP once that fails.
//   - After "unsupported", from an earlier release or for a distrusted certificate, it does the
//     same for one minute.
//   - After another response or none, it uses SMTP. Updates wait for port 443 instead if the
//     greeting has "Vostok".
//
// If every protocol fails, the next attempt starts with the next MX host. The relay drops
// itself, and hosts of no better preference, from an MX list. Certificates must be valid for
// the MX host, unless it is an IP address or starts with an underscore.
//
// Over /mxdeliv and SMTP, a Vostok relay gets one message per key packet. Its link, its API or
// its greeting identifies it. Behind a proxy that hides those, it identifies itself with the
// status 409 when a request has X-Mail-Joined, which marks several key packets.
//
// Without a link, a Vostok relay gets the delivery IDs in X-Mail-Delivery-Ids on /mxdeliv, and
// queries as POST /mxquery, with the bodies of the native protocol. An empty query follows each
// batch, and returns the lineage. A relay of an earlier release ignores the field, and lacks the path.
//
// # Stock relays
//
// POST /mxdeliv has one message, X-MAIL-FROM, and up to 85 X-MAIL-TO, since stock relays refuse
// over 100 fields. The reply is 400 with an SMTP reply if any recipient is deferred or all are
// refused, and otherwise 200. A stock relay answers GET /mxdeliv like any web site, so a site
// counts as a mail server until it fails to take a message.
//
// Over SMTP, recipients are tried alone after a 452, so that one full mailbox defers no other,
// and at the next MX host after a 451. If a server closes the connection after some refusals,
// as Postfix does after 20, the remaining recipients continue on a new one. A server may take 5
// minutes to greet.
//
// An update becomes a message from keyupdate@ with up to 200 key packets, because each message
// costs an RSA signature. Updates use up to eight connections, and chat keeps its order. Delta
// Chat before 2.72 ignores a forwarded update in that form. An address with an operator's
// forward therefore answers a slice with 455, and the origin repeats it as a signed message for
// that address alone.
//
// # Forwarded mail
//
// Forwarded mail keeps its author's signature. The relay signs it as noreply@, with a new
// Message-ID, if the destination would refuse that signature as expired or withdrawn, or if a
// Vostok relay has deferred it and the key is still unavailable after 30 s. A Vostok relay gets
// this form only on a link. Apps show the author that is signed inside, and Vostok never stores
// noreply@ as their address.
//
// Vostok-Replaced-From and Vostok-Replaced-Message-Id have the earlier values. A Vostok relay
// refuses such a forward if it blocks that author's domain, and drops it if the mailbox has had
// the original. Delta Chat ignores an update in this form, so the drain counts the forward as
// refused or, while the key is unavailable, as deferred. A retry then delivers the original
// too.
//
// # Native protocol
//
// Numbers are unsigned LEB128. Strings, bytes and lists follow their lengths.
//
//	request   = 0x04, domain, stream, has_backlog, is_ping, sender_epoch, known_epoch,
//	            previous_mark, ticket_epoch, settle_version, list of message
//	message   = sequence_step, flags, from, deduplication_key, recipient_count, recipients, data
//	response  = 0x04, mark, settle_version, position, lineage, list of exception
//	exception = sequence_step, recipient_index, recipient_count, smtp_code, [reason]
//
//	query     = 0x01, domain, known_epoch, list of (local_part, ids)
//	result    = 0x01, position, lineage, answers
//
// The fields are:
//
//   - mark, position: an epoch and a sequence number. position is zero unless this request has
//     stored the batch, or an answer is "stored".
//   - lineage: a list of positions, which is empty if the running epoch is known_epoch.
//   - has_backlog: the receiver commits without waiting.
//   - is_ping: the reply repeats the previous mark.
//   - sequence_step: counts from the previous item, or from 0.
//   - flags: 1 is sliced, and 2 forwarded. 4 and 8 are signed anew, so the receiver stores the
//     message and records 554 or 451.
//   - from: in a slice, empty for the sender's keyupdate@. The sender's quota pays either way.
//   - deduplication_key: set after two forwards, which ends loops of drains. It is the byte 1
//     in the first forward of a drain with several targets.
//   - recipients: for each, a zero byte and the delivery ID if it has one; the local part; and
//     in a slice, the key packet.
//   - smtp_code: 0 repeats the previous code and reason.
//   - ids: 8 bytes per ID.
//   - answers: one byte per ID: 0 absent, 1 stored, 2 fetched, 3 no_mailbox, 4 mailbox_full, 5
//     retry_after, 6 disk_full. The ID 01 00 00 00 00 00 00 00 gets 3 if the sender is
//     blocked.
//
// A request has at most 256 whole messages. Each needs its author's DKIM signature, which is
// Ed25519 once that key has been in DNS for 10 minutes. A message whose key lookup takes over 2
// s is deferred.
package federation
