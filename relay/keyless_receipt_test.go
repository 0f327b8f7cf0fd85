package relay_test

import (
	"bytes"
	"crypto/rand"
	"net/mail"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/relay/relaytest"
)

// buildKeylessReceipt returns a read receipt for messageID without an Autocrypt header. signer may be nil.
func buildKeylessReceipt(t *testing.T, from address.Address, signer *cert.Identity, recipient *cert.Certificate, messageID string) []byte {
	content := []byte("Content-Type: multipart/report; boundary=b\r\n\r\nOriginal-Message-ID: " + messageID + "\r\n")
	packets, sessionKey := pgpmime.NewLiteralPacket(content), make([]byte, pgpmime.SessionKeySize)
	if signer != nil {
		signature, err := signer.SignMessage(content, nil, time.Now())
		require.NoError(t, err)
		packets = append(signature, packets...)
	}
	keyPacket, err := pgpmime.EncryptSessionKey(sessionKey, 2, recipient, rand.Reader)
	require.NoError(t, err)
	payload, err := pgpmime.EncryptPayload(sessionKey, 2, packets, rand.Reader)
	require.NoError(t, err)
	envelope := pgpmime.Envelope{From: from, MessageID: pgpmime.NewMessageID(), Date: time.Now(), IsChat: true, KeyPackets: [][]byte{keyPacket}, Payload: payload}
	return envelope.Encode()
}

func TestKeylessReceiptProvesAnAddressOnlyWithTheChallengedSignature(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	old, current, postmasterAddress := relays.CreateAccount(0), relays.CreateAccount(1), notice.Sender("relay1.test")
	challenged, other := certtest.NewUser(t, old.Address), certtest.NewUser(t, current.Address)
	// The postmaster reads in order, so its answer also shows that it has read all else.
	requestKey := func() *cert.Certificate {
		relays.WaitUntilSettled()
		count := len(relays.FetchMail(current))
		request, err := pgpmime.EncryptWithPassword(other.Identity, other.Certificate, []byte("any"),
			pgpmime.Message{From: current.Address, MessageID: pgpmime.NewMessageID(), Date: time.Now()})
		require.NoError(t, err)
		require.NoError(t, relays.SubmitMail(current, request, postmasterAddress))
		relays.WaitUntil("the postmaster answers", func() bool { return len(relays.FetchMail(current)) > count })
		return readRelayCertificate(t, relays, relays.FetchMail(current)[count])
	}
	postmaster := requestKey()
	sendRelayList(t, relays, current, challenged.Identity, postmaster,
		cert.RelayList{Addresses: []address.Address{current.Address, old.Address}, Version: certtest.InitialVersion + 1}, subscriptionRequest)
	relays.WaitUntil("the challenge is in the old mailbox", func() bool { return len(relays.FetchMail(old)) == 1 })
	challenge, err := mail.ReadMessage(bytes.NewReader(relays.FetchMail(old)[0]))
	require.NoError(t, err)
	sendReceipt := func(signer *cert.Identity) {
		require.NoError(t, relays.SubmitMail(current, buildKeylessReceipt(t, current.Address, signer, postmaster, challenge.Header.Get("Message-ID")), postmasterAddress))
	}
	sendRelayList(t, relays, current, challenged.Identity, postmaster,
		cert.RelayList{Addresses: []address.Address{current.Address}, Version: certtest.InitialVersion + 2}, "")
	sendReceipt(nil)
	sendReceipt(other.Identity)
	requestKey()
	waitForAccountState(t, relays, old.Address, "active")

	relays.Restart(0)
	sendReceipt(challenged.Identity)
	waitForAccountState(t, relays, old.Address, "draining")
}
