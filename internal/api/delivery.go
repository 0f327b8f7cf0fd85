package api

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"example.org/vostok/internal/address"
)

// PathDeliveries takes a POST with a [DeliveryRequest] from an account. It changes nothing that
// the relay stores.
const PathDeliveries = PathPrefix + "/deliveries"

// The limits of one DeliveryRequest. MaxDeliveryDomains applies to Domains and to the distinct
// domains of Queries together, and MaxDeliveryIDs to the IDs of all queries together.
const (
	MaxDeliveryDomains = 512
	MaxDeliveryIDs     = 8192
)

// DeliveryRequest asks the account's own relay for the state of other relays, and whether they
// have certain deliveries.
type DeliveryRequest struct {
	// Domains maps each domain whose state is requested to the running epoch of the lineage that
	// the device has stored for it, or to 0.
	Domains map[string]Epoch `json:"domains,omitempty"`
	Queries []DeliveryQuery  `json:"queries,omitempty"`
	// IncludesMailbox asks for the state of the account's own mailbox too.
	IncludesMailbox bool `json:"includes_mailbox,omitempty"`
}

// DeliveryQuery asks whether the mailbox of Address has the deliveries IDs.
type DeliveryQuery struct {
	Address address.Address `json:"address"`
	// IsFlagged is true if the address is known to be on a relay that answers queries. Acceptance
	// by a DomainForeign server is then no evidence.
	IsFlagged bool         `json:"is_flagged,omitempty"`
	IDs       []DeliveryID `json:"ids"`
}

// Validate checks the limits, the domains and the addresses.
func (r DeliveryRequest) Validate() error {
	domains := make(map[string]bool, len(r.Domains))
	for text := range r.Domains {
		if domain, err := address.ParseDomain(text); err != nil || domain != text {
			return fmt.Errorf("domains: %.80q is not a normalized domain", text)
		}
		domains[text] = true
	}
	idCount := 0
	for index, query := range r.Queries {
		if parsed, err := address.Parse(string(query.Address)); err != nil || parsed != query.Address {
			return fmt.Errorf("queries[%d].address: %.80q is not a normalized address", index, query.Address)
		}
		if len(query.IDs) == 0 {
			return fmt.Errorf("queries[%d].ids is empty", index)
		}
		domains[query.Address.Domain()] = true
		idCount += len(query.IDs)
	}
	if len(domains) > MaxDeliveryDomains || idCount > MaxDeliveryIDs {
		return fmt.Errorf("request has %d domains and %d IDs, the limits are %d and %d",
			len(domains), idCount, MaxDeliveryDomains, MaxDeliveryIDs)
	}
	return nil
}

// DeliveryReport answers a DeliveryRequest.
type DeliveryReport struct {
	// Time is the relay's clock. No decision about a delivery depends on it.
	Time time.Time `json:"time"`
	// IsMailboxFull is as in Info. It is set only in answer to IncludesMailbox.
	IsMailboxFull bool `json:"is_mailbox_full,omitempty"`
	// Domains has an entry for each domain of the request, including those of its queries.
	Domains map[string]DomainReport `json:"domains,omitempty"`
	// Answers[i][j] is the answer for Queries[i].IDs[j].
	Answers [][]DeliveryAnswer `json:"answers,omitempty"`
}

// DomainState is what answers for a domain.
type DomainState string

// The states of a domain.
const (
	// DomainUnknown means that the relay's probe has not ended yet. It changes nothing that a device knows.
	DomainUnknown DomainState = ""
	// DomainUp is a relay that answers queries.
	DomainUp DomainState = "up"
	// DomainUnlinked is a Vostok relay that takes mail but no queries, such as one of an earlier release.
	DomainUnlinked DomainState = "unlinked"
	// DomainForeign is any other mail server, such as a stock relay.
	DomainForeign DomainState = "foreign"
	// DomainDown means that no mail server answers.
	DomainDown DomainState = "down"
)

// DomainReport is the present state of a domain. It has no history, which would show that other
// accounts write to that domain.
type DomainReport struct {
	State DomainState `json:"state,omitempty"`
	// Lineage is set for DomainUp, unless the request has named its running epoch.
	Lineage Lineage `json:"lineage,omitempty"`
}

// DeliveryStatus is a relay's answer about one delivery at one address.
type DeliveryStatus string

// The answers to a query.
const (
	// DeliveryFetched means that all of the recipient's devices had acknowledged it before this week.
	DeliveryFetched DeliveryStatus = "fetched"
	// DeliveryStored means that the mailbox durably has a readable copy, or that it was fetched this week.
	DeliveryStored DeliveryStatus = "stored"
	// DeliveryHandedOver means that a server which answers no queries has accepted it. For a flagged
	// address, that server must be DomainUnlinked.
	DeliveryHandedOver DeliveryStatus = "handed_over"
	// DeliveryWait means that a submission now would not help; DeliveryAnswer.Cause says why.
	DeliveryWait DeliveryStatus = "wait"
	// DeliveryRetryAfter means that a relay is too busy to answer or, for a forward ID, that the forward is delayed.
	DeliveryRetryAfter DeliveryStatus = "retry_after"
	// DeliveryAbsent means that neither the account's relay nor the mailbox has it.
	DeliveryAbsent DeliveryStatus = "absent"
)

// DeliveryCause says why a delivery is waiting or absent.
type DeliveryCause string

// The causes of DeliveryWait and DeliveryAbsent.
const (
	// CauseQueued means that the account's relay has queued or holds this ID for this address.
	CauseQueued DeliveryCause = "queued"
	// CauseDomainDown means that no mail server answers for the domain.
	CauseDomainDown DeliveryCause = "domain_down"
	// CauseForeignServer means that the server of a flagged address is not a Vostok relay.
	CauseForeignServer DeliveryCause = "foreign_server"
	// CauseNoMailbox means that the mailbox is missing or retired.
	CauseNoMailbox DeliveryCause = "no_mailbox"
	// CauseMailboxFull means that the mailbox defers mail.
	CauseMailboxFull DeliveryCause = "mailbox_full"
	// CauseDiskFull means that the destination defers all mail for lack of space.
	CauseDiskFull DeliveryCause = "disk_full"
	// CauseRefused means that the destination has refused this ID permanently.
	CauseRefused DeliveryCause = "refused"
	// CauseTooLarge means that the destination has refused this ID for its size.
	CauseTooLarge DeliveryCause = "too_large"
)

// DeliveryAnswer is the answer for one ID at one address.
type DeliveryAnswer struct {
	Status DeliveryStatus `json:"status"`
	// Position is set for DeliveryStored. While the relay's lineage contains it, the answer holds.
	Position Position      `json:"position,omitzero"`
	Cause    DeliveryCause `json:"cause,omitempty"`
	// Reason is the last negative reply of the destination, for display.
	Reason string `json:"reason,omitempty"`
	// SizeLimit is, with CauseTooLarge, the destination's present limit in bytes, or 0 if that is unknown.
	SizeLimit int64 `json:"size_limit,omitempty"`
	// RetryAfter is set for DeliveryRetryAfter.
	RetryAfter Duration `json:"retry_after,omitempty"`
}

// AllocateAnswers returns a zero answer for each ID of queries, in two allocations.
func AllocateAnswers(queries []DeliveryQuery) [][]DeliveryAnswer {
	idCount := 0
	for _, query := range queries {
		idCount += len(query.IDs)
	}
	answers, remaining := make([][]DeliveryAnswer, len(queries)), make([]DeliveryAnswer, idCount)
	for index, query := range queries {
		answers[index], remaining = remaining[:len(query.IDs):len(query.IDs)], remaining[len(query.IDs):]
	}
	return answers
}

// QueryDeliveries asks the relay of login about domains and deliveries.
func (c *Client) QueryDeliveries(ctx context.Context, login Credentials, request DeliveryRequest) (DeliveryReport, error) {
	var report DeliveryReport
	if err := c.send(ctx, newRequest(login, http.MethodPost, PathDeliveries, request), &report); err != nil {
		return DeliveryReport{}, err
	}
	if len(report.Answers) != len(request.Queries) {
		return DeliveryReport{}, fmt.Errorf("relay answered %d of %d queries", len(report.Answers), len(request.Queries))
	}
	for index, answers := range report.Answers {
		if idCount := len(request.Queries[index].IDs); len(answers) != idCount {
			return DeliveryReport{}, fmt.Errorf("relay answered %d of the %d IDs of query %d", len(answers), idCount, index)
		}
	}
	return report, nil
}
