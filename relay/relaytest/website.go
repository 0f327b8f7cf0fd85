package relaytest

import (
	"html"
	"io"
	"net/http"
	"regexp"
)

// FetchSubscriptionLink returns the invitation to a relay's notices from its
// landing page.
func (n *Network) FetchSubscriptionLink(index int) string {
	request, err := http.NewRequestWithContext(n.t.Context(), http.MethodGet, "https://"+n.Domain(index)+"/", nil)
	n.requireNoError(err)
	response, err := n.transport.RoundTrip(request)
	n.requireNoError(err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	n.requireNoError(err)
	return html.UnescapeString(regexp.MustCompile(`openpgp4fpr:[^"]+`).FindString(string(page)))
}
