package api

import (
	"strings"

	"example.org/vostok/internal/address"
)

// PathMessages takes one small mail with POST. On an open IMAP connection, that spares the relay
// the TLS handshake and the login of an SMTP connection.
const PathMessages = PathPrefix + "/messages"

// The limits of a MessageRequest. The size is in bytes.
const (
	MaxMessageRequestSize       = 16 << 10
	MaxMessageRequestRecipients = 32
)

// MessageRequest is the body of POST PathMessages.
type MessageRequest struct {
	Recipients []address.Address `json:"recipients"`
	// DeliveryIDs is empty, or has the ID of each element of Recipients. An ID may be zero.
	DeliveryIDs []DeliveryID `json:"delivery_ids,omitempty"`
	Message     []byte       `json:"message"`
}

// MessageResult is the reply that SMTP submission would give to the content of the mail.
type MessageResult struct {
	Code int    `json:"code"`
	Text string `json:"text"`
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
