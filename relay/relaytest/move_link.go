package relaytest

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"html"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
)

var (
	moveLinkPattern   = regexp.MustCompile(`https://[^/ ]+/m/[^ "<\r\n]+`)
	signUpLinkPattern = regexp.MustCompile(`dcaccount:[^"]+`)
)

// FindMoveLink returns the URL of a move link's page in text, or "".
func FindMoveLink(text string) string { return moveLinkPattern.FindString(text) }

// RunIMAPCommands logs in, and sends each of commands after the response to the previous one. It then
// closes the connection without a LOGOUT, and returns all responses.
func RunIMAPCommands(ctx context.Context, relays *network.Network, login api.Credentials, commands ...string) (responses string, err error) {
	err = useConnection(ctx, relays, login.Address.Domain(), network.IMAP, func(connection net.Conn) error {
		reader := bufio.NewReader(connection)
		for _, command := range append([]string{"LOGIN " + login.Address.String() + " " + login.Password}, commands...) {
			_, _ = io.WriteString(connection, "tag "+command+"\r\n") // The read meets the same error.
			for line := ""; !strings.HasPrefix(line, "tag OK"); responses += line {
				if line, err = reader.ReadString('\n'); err != nil || strings.HasPrefix(line, "tag NO") || strings.HasPrefix(line, "tag BAD") {
					return errors.Join(fmt.Errorf("IMAP response %q", line), err)
				}
			}
		}
		return nil
	})
	return responses, err
}

// FetchQuotaLines returns the responses that have the text which Delta Chat shows in its connectivity view.
func (n *Network) FetchQuotaLines(login api.Credentials) string {
	n.t.Helper()
	responses, err := RunIMAPCommands(n.t.Context(), n.network, login, "GETQUOTAROOT INBOX")
	n.requireNoError(err)
	return responses
}

// SendHTTPRequest returns the status and the body of the response.
func SendHTTPRequest(ctx context.Context, relays *network.Network, method, url string) (status int, body string, _ error) {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return 0, "", err
	}
	transport := relays.NewHTTPTransport()
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), err
}

// FetchSignUpLink returns the first "dcaccount:" link on the page at url.
func FetchSignUpLink(ctx context.Context, relays *network.Network, url string) (string, error) {
	status, page, err := SendHTTPRequest(ctx, relays, http.MethodGet, url)
	link := html.UnescapeString(signUpLinkPattern.FindString(page))
	if err == nil && link == "" {
		err = fmt.Errorf("the page has the status %d and no sign-up link", status)
	}
	return link, err
}

// SignUpWithLink sends the request with which Delta Chat follows a "dcaccount:" link.
func SignUpWithLink(ctx context.Context, relays *network.Network, link string) (api.Credentials, error) {
	status, body, err := SendHTTPRequest(ctx, relays, http.MethodPost, strings.TrimPrefix(link, "dcaccount:"))
	var issued struct {
		Email    address.Address
		Password string
	}
	if err != nil || status != http.StatusOK {
		return api.Credentials{}, errors.Join(fmt.Errorf("HTTP status %d: %s", status, body), err)
	}
	err = json.Unmarshal([]byte(body), &issued)
	return api.Credentials{Address: issued.Email, Password: issued.Password}, err
}
