# Mail to a Vostok relay without a link

**Problem.** Queries need a link. Behind a proxy that terminates TLS, or with a distrusted certificate, mail arrives over
`/mxdeliv` or SMTP, but the domain counted as `foreign`. The address is flagged, so the answer was `wait foreign_server` for ever,
with lookups without end. At `8252bf8` such mail counted as delivered.

**Options.** They were compared by argument; only the last was built.

| Option | Why not |
|---|---|
| Accept every handover for a flagged address | A server that accepts all mail in place of a dead relay would hide a move. |
| Queries over HTTPS | Without a link the sender is not authenticated, so the limit per operator would not hold, and `/mxdeliv` carries no ID. |
| Report `up` with a constant lineage | The loss of a link would invalidate every receipt, and repeat all open deliveries. |
| A state `unlinked` | Chosen |

**Decision.** The transport already recognizes a Vostok relay by its API or its greeting. Its domain is then `unlinked`: a handover counts
for a flagged address, and receipts keep the verdict of the last lineage. The device marks such a handover, and queries it once the domain is `up`.

**Cost.** A loss goes unnoticed until there is a link. Mail that went over `/mxdeliv` is then sent once more, and so is
mail whose recheck falls into the time without a link.

**Tests.** `internal/client/engine/unlinked_relay_test.go`, with a reverse proxy in front of each relay.
