package relay_test

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// The previous release wrote the store in the archive. Its accounts are:
//   - reader, with a passphrase, a linked device, six chat messages and a slice;
//   - mover, draining without a target, with a chat message, a slice, and an upload in
//     the name of reader;
//   - subscriber, who has subscribed to the notices.
func TestMailboxesDrainsAndSubscribersOfStoreFormat2KeepWorking(t *testing.T) {
	archive, err := zip.OpenReader("testdata/mailboxes-format2.zip")
	require.NoError(t, err)
	defer archive.Close() //nolint:errcheck // Nothing was written.
	var expected struct {
		Digests                                   []string
		Cursor                                    api.DeviceCursor
		SubscriberIdentity, PostmasterCertificate []byte
	}
	text, err := fs.ReadFile(archive, "expected.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &expected))
	relays := relaytest.Start(t, 2, relaytest.Options{})
	relays.Stop(0)
	directory := filepath.Join(relays.Config(0).Directory, "store")
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.CopyFS(directory, archive))
	require.NoError(t, os.Remove(filepath.Join(directory, "expected.json")))
	relays.RestartWithoutWitnesses(0)

	reader, sender := api.Credentials{Address: "reader@relay1.test", Password: "correct horse battery staple"}, relays.CreateAccount(1)
	var digests []string
	for _, raw := range relays.FetchMail(reader) {
		digest := sha256.Sum256(raw)
		digests = append(digests, hex.EncodeToString(digest[:8]))
	}
	if cursor := relays.GetLastCursor(reader); !slices.Equal(digests, expected.Digests) || cursor != expected.Cursor {
		t.Fatalf("reader has %v up to %+v, expected %v up to %+v", digests, cursor, expected.Digests, expected.Cursor)
	}
	require.NoError(t, relays.SubmitMail(sender, relaytest.NewMail(t, sender.Address), reader.Address))
	relays.WaitUntilSettled()
	require.NoError(t, relays.API().PutDevice(t.Context(), reader, "device-1", expected.Cursor))
	if count := len(relays.FetchMail(reader)); count != 1 {
		t.Errorf("reader has %d messages after the acknowledgement, expected the new one", count)
	}

	mover, target := api.Credentials{Address: "mover@relay1.test", Password: "Q7ZK2WMX4JTB6RVC3HNY5DPLGF"}, relays.CreateAccount(1)
	status, err := relays.API().PutDrain(t.Context(), mover, api.DrainRequest{ForwardTo: []address.Address{target.Address}, Version: 2})
	require.NoError(t, err)
	if relays.WaitUntilSettled(); len(relays.FetchMail(target)) != 2 || time.Duration(status.EndsIn) < 28*day {
		t.Errorf("the drain %+v has forwarded %d messages, expected the chat and the slice", status, len(relays.FetchMail(target)))
	}

	identity, err := cert.ParseIdentity(expected.SubscriberIdentity)
	require.NoError(t, err)
	postmaster, err := cert.Parse(expected.PostmasterCertificate)
	require.NoError(t, err)
	sendRelayList(t, relays, sender, identity, postmaster, cert.RelayList{Addresses: []address.Address{sender.Address}, Version: certtest.InitialVersion + 1}, "")
	waitForAccountState(t, relays, "subscriber@relay1.test", "draining")
}

// sendRelayList sends the postmaster of the first relay a chat message with list.
func sendRelayList(t *testing.T, relays *relaytest.Network, login api.Credentials, identity *cert.Identity, postmaster *cert.Certificate, list cert.RelayList, inReplyTo string) {
	t.Helper()
	message := pgpmime.Message{From: login.Address, MessageID: pgpmime.NewMessageID(), Date: time.Now(), InReplyTo: inReplyTo}
	if inReplyTo == subscriptionRequest {
		message.Headers = map[string]string{"Secure-Join": subscriptionRequest}
	}
	certificate, err := identity.Certify(list, cert.Notations{})
	require.NoError(t, err)
	raw, err := pgpmime.Encrypt(identity, certificate, []*cert.Certificate{postmaster}, message)
	require.NoError(t, err)
	require.NoError(t, relays.SubmitMail(login, raw, notice.Sender("relay1.test")))
}

const subscriptionRequest = "vc-request-with-auth"

func waitForAccountState(t *testing.T, relays *relaytest.Network, owner address.Address, state string) (info relay.AccountInfo) {
	t.Helper()
	relays.WaitUntil(owner.String()+" is "+state, func() bool {
		var err error
		info, err = relays.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Action: relay.AccountShow, Address: owner.String()})
		return err == nil && info.State == state
	})
	return info
}
