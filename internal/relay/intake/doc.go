// Package intake has the checks that a whole message must pass to enter the
// relay, whichever protocol carries it.
//
// All mail needs TLS. A submission needs a login, which its MAIL FROM and From must equal, and
// must be PGP/MIME or a join request. Inbound mail may also be a bounce. It needs one From
// address and a DKIM signature by exactly that domain. Authors at IP addresses need no
// signature, and share one quota. A signature's expiry is ignored, because drains forward old
// mail.
//
// Mail from keyupdate@ is an update, and the rest is chat. A repeat, with equal From,
// Message-ID and body, is acknowledged and dropped.
//
// A recipient may have an 8-byte delivery ID. It travels in the envelope, so other recipients
// never see it: as "RCPT TO:<address> XID=0123456789abcdef" where EHLO offers XID, in POST
// /messages, in uploads and in native batches, but not in /mxdeliv.
//
// The replies are:
//
//	451       storage error, or DKIM lookup failure
//	452       full mailbox or queue, or over 1,000 recipients
//	523       not encrypted
//	530, 535  no login or STARTTLS; refused login
//	550       no inbound recipient exists, or a blocked domain
//	552       too large
//	553, 554  wrong sender, header or signature
//
// A submitter gets a cleartext notification (RFC 3464) from mailer-daemon@ of each refusal, and
// of a delay over 5 minutes. It holds none of the message. A stock relay's signed bounce is
// replaced by such a notification.
package intake
