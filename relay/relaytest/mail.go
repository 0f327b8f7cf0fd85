package relaytest

import (
	"bytes"
	"crypto/rand"
	"strings"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapclient"
	"github.com/emersion/go-sasl"
	"github.com/emersion/go-smtp"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
)

// API returns a client for the HTTPS API of all relays.
func (n *Network) API() *api.Client { return api.NewClient(n.transport) }

// CreateAccount creates an account with a random address on a relay.
func (n *Network) CreateAccount(index int) api.Credentials {
	n.t.Helper()
	login := api.Credentials{Address: address.Address(strings.ToLower(rand.Text()[:9]) + "@" + n.Domain(index)), Password: rand.Text()}
	_, err := n.API().CreateAccount(n.t.Context(), login)
	n.requireNoError(err)
	return login
}

// SubmitMail sends message over SMTP, and returns the relay's refusal, if any.
func (n *Network) SubmitMail(login api.Credentials, message []byte, recipients ...address.Address) error {
	connection, err := n.network.DialTLS(n.t.Context(), login.Address.Domain(), network.Submission)
	if err != nil {
		return err
	}
	defer connection.Close()
	client := smtp.NewClient(connection)
	if err := client.Auth(sasl.NewPlainClient("", login.Address.String(), login.Password)); err != nil {
		return err
	}
	var paths []string
	for _, recipient := range recipients {
		paths = append(paths, recipient.String())
	}
	return client.SendMail(login.Address.String(), paths, bytes.NewReader(message))
}

// openMailbox returns an IMAP session that has selected the inbox read-only.
func (n *Network) openMailbox(login api.Credentials) (*imapclient.Client, *imap.SelectData) {
	n.t.Helper()
	connection, err := n.network.DialTLS(n.t.Context(), login.Address.Domain(), network.IMAP)
	n.requireNoError(err)
	client := imapclient.New(connection, nil)
	n.requireNoError(client.Login(login.Address.String(), login.Password).Wait())
	selected, err := client.Select("INBOX", &imap.SelectOptions{ReadOnly: true}).Wait()
	n.requireNoError(err)
	return client, selected
}

// GetLastCursor returns the cursor that acknowledges all mail of a mailbox.
func (n *Network) GetLastCursor(login api.Credentials) api.DeviceCursor {
	n.t.Helper()
	client, selected := n.openMailbox(login)
	defer client.Close() //nolint:errcheck // The session wrote nothing.
	return api.DeviceCursor{UIDValidity: selected.UIDValidity, UID: uint32(selected.UIDNext) - 1}
}

// FetchMail returns all messages of a mailbox over IMAP, and changes nothing.
func (n *Network) FetchMail(login api.Credentials) [][]byte {
	n.t.Helper()
	client, _ := n.openMailbox(login)
	defer client.Close() //nolint:errcheck // The session wrote nothing.
	section := &imap.FetchItemBodySection{Peek: true}
	fetched, err := client.Fetch(imap.UIDSet{{Start: 1}}, &imap.FetchOptions{BodySection: []*imap.FetchItemBodySection{section}}).Collect()
	n.requireNoError(err)
	var messages [][]byte
	for _, message := range fetched {
		messages = append(messages, message.FindBodySection(section))
	}
	return messages
}
