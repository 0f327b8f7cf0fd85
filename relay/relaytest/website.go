package relaytest

import (
	"html"
	"net/http"
	"regexp"
)

// FetchSubscriptionLink returns the invitation to a relay's notices from its
// landing page.
func (n *Network) FetchSubscriptionLink(index int) string {
	_, page, err := SendHTTPRequest(n.t.Context(), n.network, http.MethodGet, "https://"+n.Domain(index)+"/")
	n.requireNoError(err)
	return html.UnescapeString(regexp.MustCompile(`openpgp4fpr:[^"]+`).FindString(page))
}
