// Package movelink lets a user whose app knows no drains, such as Delta Chat, leave
// a closing relay with one private link.
//
// The closing relay is the origin (origin.go). It derives each account's token, and
// shows it only on that account's own connections. A relay that the notice suggests is
// a successor (successor.go). At a sign-up it exchanges the token for a ticket, which
// changes nothing. It redeems the ticket, which starts the drain, once the app has selected the
// new mailbox. Every request between the two is idempotent.
//
// The link is https://DOMAIN/m/NAME.CODE. It appears in the IMAP quota line and in permanent
// refusals of the account's own submissions, and does not work while the notice is withdrawn.
// Its page picks a successor in proportion to free accounts, and offers
// dcaccount:https://NEW/new?move=ADDRESS.CODE. The code is an 80-bit MAC of the address, its
// generation and the week, and is valid in that week and the next. Each redemption starts a new
// generation.
//
// The relays exchange JSON on a link of package peer, which authenticates their domains.
// is_refused in a response is final. The operations are:
//
//   - probe, when the origin renders the page. The response has free_accounts. A relay that
//     does not know this request gets no token.
//   - check, with address and code, when the successor has admitted the sign-up and has yet to
//     create the account. A suggested relay gets a ticket that is bound to its domain and lasts
//     at least 5 weeks.
//   - redeem, with address, ticket and a target on the sender's domain, when the new account
//     has sent a command after its first SELECT, and so has read the response. The drain
//     starts, like an operator's forward. The first redemption of a generation wins, and
//     repeating it changes nothing. While the account is restricted or cannot be recovered, a valid ticket
//     gets a temporary failure.
//
// The successor stores the ticket with the account, retries at least every 10 minutes, and
// repeats a success daily for 5 weeks, in case the origin is restored. A ticket stays valid if
// the notice changes, because its user may have removed the old relay.
package movelink
