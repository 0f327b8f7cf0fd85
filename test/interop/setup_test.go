package interop

import (
	"bytes"
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/vcard"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay/relaytest"
)

// findProgram returns the absolute path of an external program.
func findProgram(t *testing.T, name, variable string) string {
	t.Helper()
	testutil.SkipIfShort(t)
	if configured := os.Getenv(variable); configured != "" {
		path, err := exec.LookPath(configured)
		if err != nil {
			t.Fatalf("%s: %v", variable, err)
		}
		return path
	}
	installed, err := filepath.Abs(filepath.Join("..", "..", ".cache", "bin", name))
	require.NoError(t, err)
	for _, candidate := range []string{installed, name} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path
		}
	}
	skipOutsideCI(t, name+" is not installed: run .ci/install-interop, or set "+variable+" to its path")
	return ""
}

// skipOutsideCI ends a test that cannot run here. In CI that is a failure.
func skipOutsideCI(t *testing.T, reason string) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatal(reason)
	}
	t.Skip(reason)
}

func generateLogin(domain string) api.Credentials {
	return api.Credentials{Address: address.Address(strings.ToLower(rand.Text()[:9]) + "@" + domain), Password: rand.Text()}
}

func parseCard(t *testing.T, text []byte) vcard.Card {
	t.Helper()
	cards, cardErrors, err := vcard.Parse(bytes.NewReader(text))
	if len(cards) != 1 {
		t.Fatalf("parse %s: %v, %v", text, cardErrors, err)
	}
	return cards[0]
}

// vostokUser is a Vostok client whose methods fail the test on error.
type vostokUser struct {
	*client.Client
	t         *testing.T
	relays    *relaytest.Network
	directory string
}

func newVostokUser(t *testing.T, relays *relaytest.Network, relayIndex int, name string) vostokUser {
	t.Helper()
	return newVostokUserOn(t, relays, relays.Domain(relayIndex), name)
}

func newVostokUserOn(t *testing.T, relays *relaytest.Network, domain, name string) vostokUser {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "profile")
	device, err := client.Create(t.Context(), directory, domain, client.Options{
		Name: name, Network: relays.Network(),
		OnEvent: func(event client.Event) {
			if fetched, isFetched := event.(client.MessageFetched); isFetched && fetched.Err != nil {
				t.Logf("%s could not use a mail: %v", name, fetched.Err)
			}
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, device.Close()) })
	return vostokUser{Client: device, t: t, relays: relays, directory: directory}
}

func (u vostokUser) exportCard() []byte {
	u.t.Helper()
	card, err := u.ExportContact()
	require.NoError(u.t, err)
	return card
}

func (u vostokUser) importCard(card []byte) client.Fingerprint {
	u.t.Helper()
	result, err := u.ImportContacts(bytes.NewReader(card))
	if err != nil || len(result.Contacts) != 1 {
		u.t.Fatalf("import %s: %v, %v", card, result.Rejected, err)
	}
	return result.Contacts[0].Fingerprint
}

func (u vostokUser) sendText(contact client.Fingerprint, text string) {
	u.t.Helper()
	message, err := u.Send(u.t.Context(), contact, text)
	if err != nil || message.State != client.MessageStateSubmitted {
		u.t.Fatalf("send %q: state %v, error %v", text, message.State, err)
	}
}

// moveNow moves to a relay, and returns when the updates are in the mailboxes.
func (u vostokUser) moveNow(relayIndex int) client.ChangeResult {
	u.t.Helper()
	result, err := u.Move(u.t.Context(), u.relays.Domain(relayIndex), client.MoveOptions{Now: true})
	if err != nil || result.State != client.ChangeStateQueued {
		u.t.Fatalf("move: result %+v, error %v", result, err)
	}
	u.relays.WaitUntilSettled()
	return result
}

// listTexts syncs, and returns the texts of the incoming messages.
func (u vostokUser) listTexts() []string {
	u.t.Helper()
	require.NoError(u.t, u.Sync(u.t.Context()))
	messages, err := u.ListMessages(client.MessageQuery{IncomingOnly: true})
	require.NoError(u.t, err)
	var texts []string
	for _, message := range messages {
		texts = append(texts, message.Text)
	}
	return texts
}

// waitForTexts waits until the incoming messages are exactly expected.
func (u vostokUser) waitForTexts(expected ...string) {
	u.t.Helper()
	waitForTexts(u.t, u.relays, "Vostok", u.listTexts, expected)
}

func waitForTexts(t *testing.T, relays *relaytest.Network, receiver string, listTexts func() []string, expected []string) {
	t.Helper()
	var actual []string
	relays.WaitUntil(receiver+" has received "+expected[len(expected)-1], func() bool {
		actual = listTexts()
		return len(actual) >= len(expected)
	})
	if !slices.Equal(actual, expected) {
		t.Fatalf("%s received %q, expected %q", receiver, actual, expected)
	}
}

func (u vostokUser) waitForAddresses(contact client.Fingerprint, expected ...address.Address) {
	u.t.Helper()
	u.relays.WaitUntil("Vostok has stored the new relay list", func() bool {
		require.NoError(u.t, u.Sync(u.t.Context()))
		stored, err := u.GetContact(contact)
		require.NoError(u.t, err)
		return slices.Equal(stored.Addresses, expected)
	})
}
