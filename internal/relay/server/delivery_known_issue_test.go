package server_test

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/relay/relaytest"
)

func TestKnownIssueRestoreLosesADrain(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	mover, target, sender := relays.CreateAccount(0), relays.CreateAccount(1), relays.CreateAccount(1)
	restore := backUpRelay(t, relays)
	_, err := relays.API().PutDrain(t.Context(), mover, api.DrainRequest{ForwardTo: []address.Address{target.Address}, Version: 1})
	requireNoError(t, err)
	restore()
	requireNoError(t, relays.SubmitMail(sender, relaytest.NewMail(t, sender.Address), mover.Address))
	relays.WaitUntilSettled()
	count := len(relays.FetchMail(target))
	knownissue.ExpectFailure(t, count == 1, "the new address has %d messages, expected 1", count)
}

func TestKnownIssueBouncedUpdateCountsAsDelivered(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{StockIndexes: []int{1}})
	mover := relays.CreateAccount(0)
	contact := api.Credentials{Address: "contact@relay2.test", Password: mover.Password}
	relays.FetchMail(contact) // The first login creates the account.
	upload := relaytest.NewAnnouncer(t, mover.Address).BuildUpload(certtest.InitialVersion+1, 0, contact.Address)
	_, err := relays.API().PutUpload(t.Context(), mover, upload)
	requireNoError(t, err)
	relays.WaitUntilSettled()
	update, err := mailauth.ParseHeader(relays.FetchMail(contact)[0])
	requireNoError(t, err)

	config := relays.Config(1)
	key, err := os.ReadFile(filepath.Join(config.Directory, config.DKIM.KeyFile))
	requireNoError(t, err)
	signer, err := mailauth.NewSigner(config.Domain, config.DKIM.Selector, key)
	requireNoError(t, err)
	report := dsn.Report{MessageID: update.MessageID[1 : len(update.MessageID)-1], Recipients: []dsn.Recipient{{Address: contact.Address, Action: dsn.Failed, Status: "5.2.2"}}}
	bounce := dsn.FormatFrom(config.Domain, report, update.From, time.Now())
	signature, err := signer.Sign(bounce)
	requireNoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+relays.Domain(0)+"/mxdeliv", bytes.NewReader(append([]byte(signature), bounce...)))
	requireNoError(t, err)
	request.Header.Set("X-Mail-To", update.From.String())
	transport := relays.Network().NewHTTPTransport()
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())

	relays.WaitUntilSettled()
	list, err := relays.API().ListUploads(t.Context(), mover, false)
	requireNoError(t, err)
	deliveredCount := len(list.Uploads[0].Delivered)
	knownissue.ExpectFailure(t, deliveredCount == 0, "%d updates count as delivered after a bounce that got status %d, expected 0", deliveredCount, response.StatusCode)
}

// No device connects after the restore, so none repeats the request that stops the drain.
func TestKnownIssueRestoreRevivesAStoppedDrain(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	owner, target := relays.CreateAccount(0), relays.CreateAccount(1)
	_, err := relays.API().PutDrain(t.Context(), owner, api.DrainRequest{ForwardTo: []address.Address{target.Address}, Version: 1})
	requireNoError(t, err)
	restore := backUpRelay(t, relays)
	requireNoError(t, relays.API().DeleteDrain(t.Context(), owner, 2))
	restore()
	drainCount := relays.GetStatus(0).Drains
	relays.Clock().Jump(31 * 24 * time.Hour)
	relays.WaitUntil("every drain has ended", func() bool { return relays.GetStatus(0).RetiredAddresses == drainCount })
	retiredCount := relays.GetStatus(0).RetiredAddresses
	knownissue.ExpectFailure(t, retiredCount == 0, "%d addresses are retired, expected 0", retiredCount)
}
