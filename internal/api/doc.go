// Package api defines the HTTPS interface between a device and its relays: the
// JSON bodies, their validation, and a client.
//
// Start at [Client]. A relay decodes the same types and calls their Validate
// methods. Everything below [PathPrefix] stays compatible: fields are only
// added, and both sides ignore fields that they do not know. Requests carry
// durations, never device timestamps.
//
// # Requests
//
// Paths start with /vostok/v1. Bodies are JSON of at most 16 MiB, with binary values in base64
// and durations in milliseconds. Requests use Basic authentication unless noted, and are safe
// to repeat. A success reply follows the fsync. The types below have the fields.
//
//	GET /info, without a login
//	    The relay's time, limits, record relays, partners, free accounts, shutdown notice and identity key.
//	    With the query parameter challenge, it also has a signature of that.
//	GET /outages/{domain}, without a login
//	    The outage of a partner, or not_found; see package partner.
//	PUT /account
//	    Creates the account if it is new, links devices, and replies like /info. With requests_login,
//	    the relay issues credentials that follow from the request's password, and returns them.
//	PUT /devices/{id}
//	    Links the device and those in the body, and then acknowledges mail. With is_deferrable,
//	    the reply may precede the commit by 30 s.
//	DELETE /devices/{id}
//	    Unlinks the device.
//	GET /fetched-ids?max_age=WEEKS&cursor=CURSOR
//	    A page of the mailbox's fetched index, with at most 16,384 IDs; see package mailbox.
//	PUT /fetched-ids
//	    Adds IDs to that index.
//	PUT /drain
//	    Starts or changes the drain of the address.
//	GET /drain
//	    The drain, or not_found.
//	DELETE /drain?version=V
//	    Makes the address active.
//	POST /drain-orders, without a login
//	    Applies an order of package drainorder, and replies with a proof. It is not_found
//	    if no account has signed the order.
//	PUT /uploads
//	    Stores an upload. Its record_write is an operation on this relay's records, which
//	    shares the commit.
//	GET /uploads
//	    The status of the newest version, and of each that still holds recipients.
//	    With ?groups=1, also the held recipients.
//	POST /messages
//	    Submits a mail of up to 16 KiB to up to 32 recipients, and returns SMTP's final reply.
//	POST /deliveries
//	    See package deliveries.
//	POST /record-exchange
//	GET /records/{key}, without a login
//	    See package records of the relay.
//
// # Errors
//
// An error has a JSON body with code and message, and with retry_after if the relay is only
// busy. A reply without such a body means that the server is no Vostok relay.
//
//	400 invalid_request   404 not_found   413 too_large
//	401 unauthorized      409 conflict    429 rate_limited
//	403 forbidden         410 retired     503 unavailable
//
// # Uploads
//
// The body has the type application/vnd.vostok.upload. It is the JSON of [Upload], a zero byte,
// the version byte 1, and the groups.
//
// A group is its 16-byte key ID, its SEIPD version, its payload for this relay's domain, the
// number of recipients, and the recipients sorted by domain. Each recipient is a tag, a
// counter, an address and a key packet. Numbers are unsigned LEB128, and the payload, the
// address and the packet follow their lengths. The JSON's group_ids has the 8-byte delivery IDs
// in the same order. An upload has at most 50,000 recipients in 1,024 groups, and an account 32
// uploads. A device puts at most 200 recipients with one address into a group, because a
// mailbox accepts no more.
//
// Repeating a stored version adds the recipients that are neither held, skipped nor delivered,
// keeps the greater release record, and can shorten the hold. An upload with a contact's new
// address, or of a device with siblings, has if_stored. It gets a conflict if the holder has
// gained recipients, has sent, or has stored another skip list since the device's listing.
//
// Another holder may still send to that contact's former address. The upload therefore has
// redirects: one for all former relays that are reachable, and one for each other. Each has
// two sets of delivery tags, and the holder discards the successors once all of the former tags
// are delivered. It keeps the latest 64 redirects, with up to 2,048 tags.
package api
