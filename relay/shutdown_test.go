package relay_test

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"net/mail"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	openpgp "github.com/ProtonMail/go-crypto/openpgp/v2"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

const day = 24 * time.Hour

// seedAccounts restarts relay 0 with accountCount more accounts.
func seedAccounts(t *testing.T, relays *relaytest.Network, accountCount int) (logins []api.Credentials) {
	var accounts []relay.Credentials
	for index := range accountCount {
		login := api.Credentials{Address: address.Address(fmt.Sprintf("user%d@relay1.test", index)), Password: fmt.Sprintf("%032d", index)}
		logins, accounts = append(logins, login), append(accounts, relay.Credentials{Address: login.Address.String(), Password: login.Password})
	}
	relays.Stop(0)
	require.NoError(t, relay.Seed(t.Context(), relays.Config(0), slices.Values(accounts)))
	relays.Restart(0)
	return logins
}

func TestShutdownClosesSignUpsAndTellsEveryAccountOnce(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	logins, directory := seedAccounts(t, relays, 512), relays.Config(0).Directory
	moved := relays.CreateAccount(1)
	_, err := relays.API().PutDrain(t.Context(), logins[0], api.DrainRequest{ForwardTo: []address.Address{moved.Address}})
	require.NoError(t, err)
	expected := &relay.ShutdownNotice{Date: relays.Clock().Now().Add(40 * day).UTC().Truncate(day), SuggestedRelays: []string{"relay2.test"}}
	published, start := *expected, relays.Clock().Now().Truncate(time.Second)
	for range 2 {
		result, err := relay.SetShutdown(t.Context(), directory, &relay.ShutdownNotice{Date: expected.Date, SuggestedRelays: []string{"https://Relay2.test/"}})
		require.NoError(t, err)
		published.AnnouncedAt, published.Weights = cmp.Or(published.AnnouncedAt, result.Notice.AnnouncedAt), result.Notice.Weights
		if result.Warnings != nil || !reflect.DeepEqual(result.Notice, &published) || published.AnnouncedAt.Before(start) || published.Weights["relay2.test"] == 0 {
			t.Fatalf("SetShutdown returned %+v and %q; expected %+v, with a weight and the time of the first call", result.Notice, result.Warnings, published)
		}
		relays.Clock().Jump(time.Second)
		relays.Restart(0)
	}
	if info, err := relays.API().GetInfo(t.Context(), "relay1.test"); err != nil || !reflect.DeepEqual(info.Shutdown, &published) || info.FreeAccounts != 0 {
		t.Fatalf("info is %+v, %v; expected the notice and no free accounts", info, err)
	}
	newcomer := api.Credentials{Address: "newcomer@relay1.test", Password: logins[0].Password}
	_, err = relays.API().CreateAccount(t.Context(), newcomer)
	require.ErrorContains(t, err, "shuts down on "+expected.Date.Format(time.DateOnly))
	relays.WaitUntilSettled()

	_, err = relay.SetShutdown(t.Context(), directory, nil)
	require.NoError(t, err)
	relays.WaitUntilSettled()
	_, err = relays.API().CreateAccount(t.Context(), newcomer)
	require.NoError(t, err)
	for _, login := range logins {
		var notices []*relay.ShutdownNotice
		for _, raw := range relays.FetchMail(login) {
			if parsed, isNotice := notice.Parse("relay1.test", raw); isNotice {
				notices = append(notices, parsed)
			}
		}
		if !reflect.DeepEqual(notices, []*relay.ShutdownNotice{expected, nil}) {
			t.Fatalf("%s got %v, expected the notice and its withdrawal", login.Address, notices)
		}
	}
	if forwarded := relays.FetchMail(moved); len(forwarded) > 0 {
		t.Errorf("the drain forwarded %q", forwarded)
	}
}

func TestShutdownWarnsAndRefuses(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{Configure: func(config *relay.Config) { config.Limits.Accounts = 0 }})
	setShutdown := func(remaining time.Duration, suggested ...string) (relay.ShutdownResult, error) {
		return relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: relays.Clock().Now().Add(remaining), SuggestedRelays: suggested})
	}
	_, err := setShutdown(-day)
	require.ErrorContains(t, err, "not in the future")
	_, err = setShutdown(40*day, "relay1.test")
	require.ErrorContains(t, err, "the relay that shuts down")
	result, err := setShutdown(10*day, "relay2.test", "unknown.test")
	require.NoError(t, err)
	for _, expected := range []string{"10.0 days, less than a full drain of 30d", "relay2.test accepts no new accounts", "relay unknown.test"} {
		if !strings.Contains(strings.Join(result.Warnings, "\n"), expected) {
			t.Errorf("warnings are %q, expected one with %q", result.Warnings, expected)
		}
	}
}

func TestOperatorForwardDrainsAnAddress(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	old, current, directory := relays.CreateAccount(0), relays.CreateAccount(1), relays.Config(0).Directory
	sendMail := func() {
		require.NoError(t, relays.SubmitMail(current, relaytest.NewMail(t, current.Address), old.Address))
	}
	_, err := relay.SetForward(t.Context(), directory, relay.Forward{Address: "unknown@relay1.test", ForwardTo: []string{current.Address.String()}})
	require.ErrorContains(t, err, "no such account")

	sendMail()
	result, err := relay.SetForward(t.Context(), directory, relay.Forward{Address: strings.ToUpper(old.Address.String()), ForwardTo: []string{current.Address.String()}})
	if err != nil || result.EndsAt.Before(relays.Clock().Now().Add(29*day)) {
		t.Fatalf("SetForward returned %+v, %v; expected a drain of 30 days", result, err)
	}
	sendMail()
	relays.WaitUntilSettled()
	_, err = relay.SetForward(t.Context(), directory, relay.Forward{Address: old.Address.String()})
	require.NoError(t, err)
	sendMail()
	relays.WaitUntilSettled()
	if oldCount, currentCount := len(relays.FetchMail(old)), len(relays.FetchMail(current)); oldCount != 3 || currentCount != 2 {
		t.Fatalf("mailboxes have %d and %d messages, expected 3 and 2", oldCount, currentCount)
	}
}

// The subscribers fill several transactions of the mailing.
func TestEverySubscriberGetsOneEncryptedNotice(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	logins, postmaster := seedAccounts(t, relays, 40), notice.Sender("relay1.test")
	subscriber := certtest.NewUser(t, "subscriber@relay2.test")
	buildStep := func(login api.Credentials, step string) pgpmime.Message {
		return pgpmime.Message{From: login.Address, MessageID: pgpmime.NewMessageID(), Date: time.Now(), Headers: map[string]string{"Secure-Join": step}}
	}
	request, err := pgpmime.EncryptWithPassword(subscriber.Identity, subscriber.Certificate, []byte("any"), buildStep(logins[0], "vc-request-pubkey"))
	require.NoError(t, err)
	require.NoError(t, relays.SubmitMail(logins[0], request, postmaster))
	relays.WaitUntilSettled()
	relayCertificate := readRelayCertificate(t, relays, relays.FetchMail(logins[0])[0])
	for _, login := range logins {
		for _, step := range []string{"unknown", "vc-request-with-auth"} {
			request, err := pgpmime.Encrypt(subscriber.Identity, subscriber.Certificate, []*cert.Certificate{relayCertificate}, buildStep(login, step))
			require.NoError(t, err)
			require.NoError(t, relays.SubmitMail(login, request, postmaster))
		}
	}
	shutdown := &relay.ShutdownNotice{Date: relays.Clock().Now().Add(40 * day)}
	_, err = relays.Server(0).SetShutdown(t.Context(), shutdown)
	require.NoError(t, err)
	relays.WaitUntilSettled()
	for _, login := range logins {
		var texts []string
		cleartextCount := 0
		for _, raw := range relays.FetchMail(login) {
			if received, err := pgpmime.Decrypt(subscriber.Identity, raw, nil); err == nil {
				texts = append(texts, received.Text)
			} else if errors.Is(err, pgpmime.ErrNotEncrypted) {
				cleartextCount++
			}
		}
		if len(texts) != 4 || texts[3] != notice.FormatText("relay1.test", shutdown) || cleartextCount != 1 {
			t.Fatalf("%s has %q and %d cleartext mails, expected the handshake, the channel's introduction, the confirmation and the notice in both forms", login.Address, texts, cleartextCount)
		}
	}
}

// readRelayCertificate opens the relay's first answer with the password that
// follows from the invitation on the landing page.
func readRelayCertificate(t *testing.T, relays *relaytest.Network, answer []byte) *cert.Certificate {
	t.Helper()
	fingerprint := strings.TrimPrefix(relays.FetchSubscriptionLink(0), "openpgp4fpr:")[:40]
	keyPackets, payload, err := pgpmime.SplitPackets(answer)
	require.NoError(t, err)
	getPassword := func([]openpgp.Key, bool) ([]byte, error) {
		return []byte("securejoin/" + fingerprint + "/relay-notices"), nil
	}
	message, err := openpgp.ReadMessage(bytes.NewReader(append(keyPackets[0], payload...)), openpgp.EntityList{}, getPassword, nil)
	require.NoError(t, err)
	content, err := mail.ReadMessage(message.UnverifiedBody)
	require.NoError(t, err)
	_, keyData, _ := strings.Cut(content.Header.Get("Autocrypt"), "keydata=")
	encoded, err := base64.StdEncoding.DecodeString(strings.ReplaceAll(keyData, " ", ""))
	require.NoError(t, err)
	certificate, err := cert.Parse(encoded)
	require.NoError(t, err)
	return certificate
}
