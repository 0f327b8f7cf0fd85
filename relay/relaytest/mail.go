package relaytest

import (
	"bytes"
	"context"
	"crypto/rand"
	"net"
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
	return SubmitMail(n.t.Context(), n.network, login, message, recipients...)
}

// GetLastCursor returns the cursor that acknowledges all mail of a mailbox.
func (n *Network) GetLastCursor(login api.Credentials) api.DeviceCursor {
	n.t.Helper()
	cursor, err := GetLastCursor(n.t.Context(), n.network, login)
	n.requireNoError(err)
	return cursor
}

// GetLastCursor is Network.GetLastCursor for relays that run elsewhere.
func GetLastCursor(ctx context.Context, relays *network.Network, login api.Credentials) (cursor api.DeviceCursor, err error) {
	err = useMailbox(ctx, relays, login, func(_ *imapclient.Client, selected *imap.SelectData) error {
		cursor = api.DeviceCursor{UIDValidity: selected.UIDValidity, UID: uint32(selected.UIDNext) - 1}
		return nil
	})
	return cursor, err
}

// FetchMail returns all messages of a mailbox over IMAP, and changes nothing.
func (n *Network) FetchMail(login api.Credentials) [][]byte {
	n.t.Helper()
	messages, err := FetchMail(n.t.Context(), n.network, login)
	n.requireNoError(err)
	return messages
}

// useConnection calls use with a connection that is closed when ctx ends.
func useConnection(ctx context.Context, relays *network.Network, domain string, service network.Service, use func(net.Conn) error) error {
	connection, err := relays.DialTLS(ctx, domain, service)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	return use(connection)
}

// SubmitMail is Network.SubmitMail for relays that run elsewhere.
func SubmitMail(ctx context.Context, relays *network.Network, login api.Credentials, message []byte, recipients ...address.Address) error {
	return useConnection(ctx, relays, login.Address.Domain(), network.Submission, func(connection net.Conn) error {
		client := smtp.NewClient(connection)
		// Stock relays refuse the library's default name.
		if err := client.Hello("[127.0.0.1]"); err != nil {
			return err
		}
		if err := client.Auth(sasl.NewPlainClient("", login.Address.String(), login.Password)); err != nil {
			return err
		}
		var paths []string
		for _, recipient := range recipients {
			paths = append(paths, recipient.String())
		}
		return client.SendMail(login.Address.String(), paths, bytes.NewReader(message))
	})
}

// useMailbox calls use with an IMAP session that has selected the inbox read-only.
func useMailbox(ctx context.Context, relays *network.Network, login api.Credentials, use func(*imapclient.Client, *imap.SelectData) error) error {
	return useConnection(ctx, relays, login.Address.Domain(), network.IMAP, func(connection net.Conn) error {
		client := imapclient.New(connection, nil)
		if err := client.Login(login.Address.String(), login.Password).Wait(); err != nil {
			return err
		}
		selected, err := client.Select("INBOX", &imap.SelectOptions{ReadOnly: true}).Wait()
		if err != nil {
			return err
		}
		return use(client, selected)
	})
}

// FetchMail is Network.FetchMail for relays that run elsewhere.
func FetchMail(ctx context.Context, relays *network.Network, login api.Credentials) (messages [][]byte, err error) {
	err = useMailbox(ctx, relays, login, func(client *imapclient.Client, _ *imap.SelectData) error {
		section := &imap.FetchItemBodySection{Peek: true}
		fetched, err := client.Fetch(imap.UIDSet{{Start: 1}}, &imap.FetchOptions{BodySection: []*imap.FetchItemBodySection{section}}).Collect()
		for _, message := range fetched {
			messages = append(messages, message.FindBodySection(section))
		}
		return err
	})
	return messages, err
}

// CountMail returns the number of messages in a mailbox.
func CountMail(ctx context.Context, relays *network.Network, login api.Credentials) (count int, err error) {
	err = useMailbox(ctx, relays, login, func(_ *imapclient.Client, selected *imap.SelectData) error {
		count = int(selected.NumMessages)
		return nil
	})
	return count, err
}
