package e2e

import (
	"testing"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapclient"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/vcard"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/observe"
)

// offlineContact has a mailbox but no client, so nothing is deleted or
// deduplicated before the test reads it.
type offlineContact struct {
	certtest.User
	network *network.Network
}

func createOfflineContact(t *testing.T, local *network.Network, owner address.Address) offlineContact {
	t.Helper()
	contact := offlineContact{certtest.NewUser(t, owner), local}
	contact.fetchUpdates(t) // The first login creates the account.
	return contact
}

func (c offlineContact) exportCard() []byte {
	return vcard.Format(vcard.Card{Address: c.Address, Certificate: c.Certificate})
}

// fetchUpdates decrypts each message in the mailbox; all must be updates.
func (c offlineContact) fetchUpdates(t *testing.T) []history.Event {
	t.Helper()
	connection, err := c.network.DialTLS(t.Context(), c.Address.Domain(), network.IMAP)
	require.NoError(t, err)
	defer connection.Close()
	session := imapclient.New(connection, nil)
	require.NoError(t, session.Login(c.Address.String(), "password-of-the-offline-contact").Wait())
	_, err = session.Select("INBOX", nil).Wait()
	require.NoError(t, err)
	section := &imap.FetchItemBodySection{Peek: true}
	messages, err := session.Fetch(imap.UIDSet{{Start: 1}}, &imap.FetchOptions{BodySection: []*imap.FetchItemBodySection{section}}).Collect()
	require.NoError(t, err)
	recipient := observe.Recipient{
		Identity: c.Identity, Addresses: []address.Address{c.Address},
		ResolvePeer: func(cert.Fingerprint) (uint32, bool) { return 0, true },
	}
	var updates []history.Event
	for _, message := range messages {
		event, isUpdate := observe.NewInspector().InspectUpdate(message.FindBodySection(section), recipient, true)
		if !isUpdate || event.Flags != history.Decrypted {
			t.Fatalf("message %d is not a valid update: %+v", message.UID, event)
		}
		updates = append(updates, event)
	}
	return updates
}
