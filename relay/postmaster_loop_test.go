package relay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/relay/relaytest"
)

func submitKeyRequest(t *testing.T, relays *relaytest.Network, login api.Credentials, domain string) {
	t.Helper()
	key := certtest.NewUser(t, login.Address)
	request, err := pgpmime.EncryptWithPassword(key.Identity, key.Certificate, []byte("any"),
		pgpmime.Message{From: login.Address, MessageID: pgpmime.NewMessageID(), Date: time.Now()})
	require.NoError(t, err)
	require.NoError(t, relays.SubmitMail(login, request, notice.Sender(domain)))
}

// The test is not parallel, because the counters of operations belong to the process.
func TestPostmasterDoesNotAnswerAPostmaster(t *testing.T) {
	relays := relaytest.Start(t, 2, relaytest.Options{})
	// A postmaster reads in order, so its answer also shows that it has read all earlier mail.
	requestKey := func(index int) api.Credentials {
		login := relays.CreateAccount(1 - index)
		submitKeyRequest(t, relays, login, relays.Domain(index))
		relays.WaitUntil("the postmaster has answered", func() bool { return len(relays.FetchMail(login)) == 1 })
		return login
	}
	initialCount := relays.GetStatus(0).Operations["stored_messages"]
	countStoredMessages := func() int { return int(relays.GetStatus(0).Operations["stored_messages"] - initialCount) }
	_, err := relays.API().PutDrain(t.Context(), requestKey(0), api.DrainRequest{ForwardTo: []address.Address{notice.Sender("relay2.test")}})
	require.NoError(t, err)
	relays.WaitUntil("the answer is forwarded to the other postmaster", func() bool { return countStoredMessages() >= 3 })
	requestKey(1)
	requestKey(0)
	if count := countStoredMessages(); count > 7 {
		t.Fatalf("the relays stored %d messages, expected 3 requests, 3 answers and 1 forward", count)
	}
}

func TestPostmasterBoundsItsAnswersToOneAuthor(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	author, bystander := relays.CreateAccount(0), relays.CreateAccount(0)
	for range 34 {
		submitKeyRequest(t, relays, author, "relay1.test")
	}
	submitKeyRequest(t, relays, bystander, "relay1.test")
	relays.WaitUntilSettled()
	if authorCount, bystanderCount := len(relays.FetchMail(author)), len(relays.FetchMail(bystander)); authorCount != 32 || bystanderCount != 1 {
		t.Fatalf("the author has %d answers and the bystander %d, expected 32 and 1", authorCount, bystanderCount)
	}
}
