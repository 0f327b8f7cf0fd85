package relay

import (
	"context"
	"net/http"
	"time"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/website"
)

const adminPagePath = "/v1/page"

func (s *Server) buildWebsite(set *services) http.Handler {
	retention := set.retention
	return website.New(website.Options{
		Domain: s.config.Domain, Gate: set.gate, Store: s.store, Clock: s.options.Clock, Logger: s.options.Logger,
		GetSubscriptionLink: set.shutdown.GetInvitation, GetMoveOffer: set.moveLinks.GetOffer,
		IMAPPort: s.getPublicPort(network.IMAP), SubmissionPort: s.getPublicPort(network.Submission),
		MessageBytes: s.config.Limits.MessageBytes, GetMailboxBytes: func() int64 { return s.getLimits().ChatQuotaBytes },
		Drain: time.Duration(retention.Drain), IdleAccount: time.Duration(retention.IdleAccount), IdleDevice: time.Duration(retention.IdleDevice),
		ChatRetention: time.Duration(retention.Chat), MaxRetention: time.Duration(retention.Max),
	})
}

// Page is a public page that the operator writes.
type Page struct {
	// Name is "contact" or "privacy".
	Name string `json:"name"`
	// Content is plain UTF-8 text. Empty content removes the page.
	Content []byte `json:"content"`
}

// SetPage publishes page, and returns its URL.
func (s *Server) SetPage(ctx context.Context, page Page) (string, error) {
	return "https://" + s.config.Domain + "/" + page.Name, s.useServices(func(*services) error {
		return website.SetDocument(ctx, s.store, page.Name, page.Content)
	})
}

// SetPage is Server.SetPage for the relay that runs in directory.
func SetPage(ctx context.Context, directory string, page Page) (string, error) {
	return postAdmin[string](ctx, directory, adminPagePath, page)
}
