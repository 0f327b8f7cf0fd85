package api

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"example.org/vostok/internal/address"
)

// PathProgress takes a POST with a [ProgressRequest] from an account. It changes
// nothing that the relay stores.
const PathProgress = PathPrefix + "/progress"

// The limits of a ProgressRequest.
const (
	MaxProgressTickets = 512
	MaxProgressDomains = 512
	maxTicketLength    = 64
)

// ticketLabel precedes the ticket in the reply to a submission.
const ticketLabel = "vostok-ticket="

// Ticket names a submitted message on the relay that accepted it. It is opaque to
// the device.
type Ticket string

// FormatSubmissionReply returns the text of the 250 reply that carries ticket.
func FormatSubmissionReply(ticket Ticket) string {
	return "OK: queued, " + ticketLabel + string(ticket)
}

// ParseSubmissionReply returns the ticket in the text of a 250 reply. It is empty
// for a relay that reports no progress.
func ParseSubmissionReply(text string) Ticket {
	for word := range strings.FieldsSeq(text) {
		if ticket, found := strings.CutPrefix(word, ticketLabel); found && len(ticket) <= maxTicketLength {
			return Ticket(ticket)
		}
	}
	return ""
}

// laggingLabel precedes the domains for which the queue takes no more mail of the account.
const laggingLabel = "vostok-lagging="

// FormatLaggingDomains returns the last word of the reply that defers a submission because of domains.
func FormatLaggingDomains(domains []string) string { return laggingLabel + strings.Join(domains, ",") }

// ParseLaggingDomains returns the domains in the text of such a reply, which may lack some.
func ParseLaggingDomains(text string) []string {
	if _, list, found := strings.Cut(text, laggingLabel); found {
		return strings.Split(list, ",")
	}
	return nil
}

// ProgressRequest asks what has become of the account's mail.
type ProgressRequest struct {
	Tickets []Ticket `json:"tickets,omitempty"`
	// Domains are the destinations whose state is requested. The relay starts to
	// check those that it has not heard from lately.
	Domains []string `json:"domains,omitempty"`
	// KnownIncidents is the Incidents of the last report that the device has applied.
	KnownIncidents string `json:"known_incidents,omitempty"`
	// IncludesMailbox asks for the state of the account's own mailbox too.
	IncludesMailbox bool `json:"includes_mailbox,omitempty"`
	// IncludesClaims asks for Destination.Claim. KnownClaims has, by domain, the ID of the last one.
	IncludesClaims bool             `json:"includes_claims,omitempty"`
	KnownClaims    map[string]int64 `json:"known_claims,omitempty"`
}

// Validate checks the limits.
func (r ProgressRequest) Validate() error {
	if len(r.Tickets) > MaxProgressTickets || len(r.Domains) > MaxProgressDomains {
		return fmt.Errorf("request has %d tickets and %d domains, the limits are %d and %d",
			len(r.Tickets), len(r.Domains), MaxProgressTickets, MaxProgressDomains)
	}
	for index, text := range r.Domains {
		if domain, err := address.ParseDomain(text); err != nil || domain != text {
			return fmt.Errorf("domains[%d]: %.80q is not a normalized domain", index, text)
		}
	}
	return nil
}

// ProgressReport answers a ProgressRequest.
type ProgressReport struct {
	// Time is the relay's clock. It is zero from an earlier release.
	Time time.Time `json:"time,omitzero"`
	// IsMailboxFull is as in Info. It is set only in answer to IncludesMailbox.
	IsMailboxFull bool `json:"is_mailbox_full,omitempty"`
	// Messages has an entry for each requested ticket.
	Messages map[Ticket]MessageProgress `json:"messages,omitempty"`
	// Destinations has an entry for each requested domain.
	Destinations map[string]Destination `json:"destinations,omitempty"`
	// Gaps has the gaps of those domains, as far as they are known.
	Gaps map[string][]Gap `json:"gaps,omitempty"`
	// LostPeriods has, by domain, the periods from the submission of the account's lost mail to the
	// detection of its loss. They stand in for Gaps while a relay ran an earlier release, which records none.
	LostPeriods map[string][]Gap `json:"lost_periods,omitempty"`
	// Incidents changes when a loss or a long outage affects other mail of the
	// account than before. It is empty while none is affected.
	Incidents string `json:"incidents,omitempty"`
	// Losses has the domains that confirmed a message and then lost it. It is left
	// out if Incidents equals the request's KnownIncidents.
	Losses map[Ticket][]string `json:"losses,omitempty"`
}

// MessageProgress is the state of one submission. Unless IsUnknown is set, a
// recipient's relay has stored the message if no field names them or their domain.
type MessageProgress struct {
	// IsUnknown means that the sender's relay has lost the message or its record.
	IsUnknown bool `json:"is_unknown,omitempty"`
	// Pending domains have not confirmed the message, and Lost ones have lost it.
	Pending    []string                      `json:"pending,omitempty"`
	Lost       []string                      `json:"lost,omitempty"`
	Exceptions map[address.Address]Exception `json:"exceptions,omitempty"`
	// Unmarked domains took the message over SMTP or /mxdeliv, so Lost cannot name them.
	Unmarked []string `json:"unmarked,omitempty"`
	// Forwarded domains had the message when they last said that they had forwarded everything.
	Forwarded []string `json:"forwarded,omitempty"`
	// ClaimIDs has, by domain, the ID of the latest ForwardClaim, if the message was stored before that.
	ClaimIDs map[string]int64 `json:"claim_ids,omitempty"`
}

// Exception is the negative reply of a recipient's relay.
type Exception struct {
	// IsRefused is false while the sender's relay keeps trying.
	IsRefused bool   `json:"is_refused,omitempty"`
	Reason    string `json:"reason"`
}

// Destination is what a relay knows of another. With neither IsConnected nor
// DownFor, it has not found out yet.
type Destination struct {
	IsConnected bool `json:"is_connected,omitempty"`
	// IsForeign is true if it is connected, and its mail server is not a Vostok relay.
	IsForeign bool `json:"is_foreign,omitempty"`
	// DownFor is how long every attempt to reach it has failed.
	DownFor *Duration `json:"down_for,omitempty"`
	// ForwardedAllAgo is the time since a closing relay last said that its drains
	// had forwarded everything.
	ForwardedAllAgo *Duration `json:"forwarded_all_ago,omitempty"`
	// Claim, unless nil, replaces the known one. For chat, a claim takes the place of ForwardedAllAgo.
	Claim *ForwardClaim `json:"claim,omitempty"`
	// ConnectedAgo is the time since it was last known to run. A relay checks a domain
	// only while somebody depends on it, so IsConnected can be that old.
	ConnectedAgo *Duration `json:"connected_ago,omitempty"`
}

// MaxGaps is the most gaps that a relay keeps.
const MaxGaps = 8

// Gap is the period from the last write on a relay's disk to its next start on that disk. The relay
// was down then, unless the disk is an old one: it lacks any mail that it confirmed during a gap.
type Gap struct {
	StartAgo Duration `json:"start_ago"`
	EndAgo   Duration `json:"end_ago"`
	// IsLoss is true if a restore or the mark of another relay has shown that the disk is old.
	IsLoss bool `json:"is_loss,omitempty"`
}

// GetProgress asks the relay of login about submitted mail and its destinations.
func (c *Client) GetProgress(ctx context.Context, login Credentials, query ProgressRequest) (ProgressReport, error) {
	var report ProgressReport
	err := c.send(ctx, newRequest(login, http.MethodPost, PathProgress, query), &report)
	return report, err
}
