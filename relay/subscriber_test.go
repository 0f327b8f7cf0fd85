package relay_test

import (
	"bytes"
	"net/mail"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/relay/relaytest"
)

func TestOnlyAKeyThatHoldsTheMailboxStartsItsDrain(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	old, current, stranger := relays.CreateAccount(0), relays.CreateAccount(1), relays.CreateAccount(1)
	ownerKey, strangerKey := certtest.NewUser(t, old.Address), certtest.NewUser(t, stranger.Address)
	request, err := pgpmime.EncryptWithPassword(strangerKey.Identity, strangerKey.Certificate, []byte("any"),
		pgpmime.Message{From: stranger.Address, MessageID: pgpmime.NewMessageID(), Date: time.Now()})
	require.NoError(t, err)
	require.NoError(t, relays.SubmitMail(stranger, request, notice.Sender("relay1.test")))
	relays.WaitUntil("the postmaster answers another relay", func() bool { return len(relays.FetchMail(stranger)) == 1 })
	postmaster := readRelayCertificate(t, relays, relays.FetchMail(stranger)[0])
	sendList := func(login api.Credentials, key certtest.User, version uint32, inReplyTo string, addresses ...address.Address) {
		sendRelayList(t, relays, login, key.Identity, postmaster, cert.RelayList{Addresses: addresses, Version: certtest.InitialVersion + version}, inReplyTo)
	}
	// The postmaster reads in order, so the challenge also shows that it has read all else.
	requestChallenge := func(login api.Credentials, key certtest.User) string {
		count := len(relays.FetchMail(old))
		sendList(login, key, 1, subscriptionRequest, login.Address, old.Address)
		relays.WaitUntil("the challenge is in the old mailbox", func() bool { return len(relays.FetchMail(old)) > count })
		challenge, err := mail.ReadMessage(bytes.NewReader(relays.FetchMail(old)[count]))
		require.NoError(t, err)
		return strings.Trim(challenge.Header.Get("Message-ID"), "<>")
	}

	// A stranger names the address, and its owner answers the stranger's challenge.
	sendList(current, ownerKey, 1, requestChallenge(stranger, strangerKey), current.Address, old.Address)
	sendList(stranger, strangerKey, 2, strings.Repeat("0", 32)+"."+old.Address.Local()+"@localhost", stranger.Address)
	sendList(current, ownerKey, 2, "", current.Address)
	challenge := requestChallenge(current, ownerKey)
	waitForAccountState(t, relays, old.Address, "active")

	sendList(current, ownerKey, 1, challenge, current.Address, old.Address)
	sendList(current, ownerKey, 3, "", current.Address)
	waitForAccountState(t, relays, old.Address, "draining")
	sendList(stranger, ownerKey, 2, "", stranger.Address) // A replay of an older list.
	requestChallenge(stranger, strangerKey)
	if info := waitForAccountState(t, relays, old.Address, "draining"); !slices.Equal(info.ForwardTo, []address.Address{current.Address}) {
		t.Fatalf("the drain forwards to %v, expected %s", info.ForwardTo, current.Address)
	}
	sendList(current, ownerKey, 4, "", current.Address, old.Address)
	waitForAccountState(t, relays, old.Address, "active")
}
