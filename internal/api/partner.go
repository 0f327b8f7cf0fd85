package api

import (
	"context"
	"net/http"
	"time"
)

// MaxPartners limits Info.PartnerRelays. Readers ignore further ones.
const MaxPartners = 16

// PathOutages is followed by the domain of a relay, and takes a GET without a login. It answers
// with an [OutageReport], or with CodeNotFound if neither relay has named the other as a partner.
const PathOutages = PathPrefix + "/outages/"

// OutageReport is what a relay has observed of one of its partners.
type OutageReport struct {
	// Duration is how long the partner has continuously failed to answer, and 0 while it answers.
	// It excludes the time in which the observer was not running or reached no other relay.
	Duration Duration `json:"duration"`
	// ClosingDate is that of the shutdown notice in the partner's last answer.
	ClosingDate time.Time `json:"closing_date,omitzero"`
}

// GetOutage returns what the relay at observer reports about the relay at domain.
func (c *Client) GetOutage(ctx context.Context, observer, domain string) (OutageReport, error) {
	var report OutageReport
	err := c.send(ctx, request{domain: observer, method: http.MethodGet, path: PathOutages + domain}, &report)
	return report, err
}
