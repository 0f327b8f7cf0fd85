package client_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/format/vcard"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay/relaytest"
)

// countQueriedIDs returns the number of IDs that the device asks about from now on.
func (d *recordingDevice) countQueriedIDs() *atomic.Int64 {
	var count atomic.Int64
	d.setIntercept(func(request *http.Request, next http.RoundTripper) (*http.Response, error) {
		if request.URL.Path == api.PathDeliveries {
			body, _ := io.ReadAll(request.Body)
			request.Body = io.NopCloser(bytes.NewReader(body))
			var asked api.DeliveryRequest
			if err := json.Unmarshal(body, &asked); err != nil {
				return nil, err
			}
			for _, query := range asked.Queries {
				count.Add(int64(len(query.IDs)))
			}
		}
		return next.RoundTrip(request)
	})
	return &count
}

func TestUpdateIsQueriedOnlyAtItsRecheck(t *testing.T) {
	t.Parallel()
	f := &moveFixture{t: t, Network: relaytest.Start(t, 4, relaytest.Options{StockIndexes: []int{3}})}
	mover := f.createUser(0)
	local, remote, silent := f.createContactOf(mover, 1), f.createContactOf(mover, 2), f.createContactOf(mover, 2)
	f.importStockContact(mover, "contact@relay4.test")
	queriedCount := mover.countQueriedIDs()
	requireQueries := func(occasion string, expected int64) {
		t.Helper()
		mover.requireSync()
		if counts, actual := mover.requireStatus().Contacts, queriedCount.Swap(0); actual != expected || counts.Reached != 4 || counts.Repaired != 0 {
			t.Errorf("%s: %d queries and the contacts %+v, expected %d and 4 reached ones", occasion, actual, counts, expected)
		}
	}
	moved := f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
	f.releaseAll()
	requireQueries("after the release", 0)
	local.requireList(mover, moved, 1)
	remote.requireList(mover, moved, 1)
	f.Restart(1)
	f.Restart(2)
	requireQueries("after a restart of each relay", 0)
	f.Clock().Jump(16 * 24 * time.Hour)
	requireQueries("at the first recheck", 3)
	f.Clock().Jump(30 * 24 * time.Hour)
	requireQueries("at the second recheck", 1)
	silent.requireList(mover, moved, 1)
}

// bounceMail makes the relay with relayIndex report that it has not delivered raw to recipient.
func (f *moveFixture) bounceMail(relayIndex int, raw []byte, recipient client.Address) {
	header, err := mailauth.ParseHeader(raw)
	f.requireSuccess(err)
	config := f.Config(relayIndex)
	key, err := os.ReadFile(filepath.Join(config.Directory, config.DKIM.KeyFile))
	f.requireSuccess(err)
	signer, err := mailauth.NewSigner(config.Domain, config.DKIM.Selector, key)
	f.requireSuccess(err)
	report := dsn.Report{MessageID: strings.Trim(header.MessageID, "<>"), Recipients: []dsn.Recipient{{Address: recipient, Action: dsn.Failed, Status: "5.2.2"}}}
	bounce := dsn.FormatFrom(config.Domain, report, header.From, time.Now())
	signature, err := signer.Sign(bounce)
	f.requireSuccess(err)
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodPost, "https://"+header.From.Domain()+"/mxdeliv", strings.NewReader(signature+string(bounce)))
	f.requireSuccess(err)
	request.Header.Set("X-Mail-To", header.From.String())
	transport := f.Network.Network().NewHTTPTransport()
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	f.requireSuccess(err)
	if f.requireSuccess(response.Body.Close()); response.StatusCode != http.StatusOK {
		f.t.Fatalf("the bounce got the status %d", response.StatusCode)
	}
}

func (f *moveFixture) importStockContact(user *recordingDevice, mailbox client.Address) staleContact {
	contact := f.createStaleContact(mailbox)
	_, err := user.ImportContacts(bytes.NewReader(vcard.Format(vcard.Card{Certificate: contact.Certificate})))
	f.requireSuccess(err)
	return contact
}

// startMoveToStockContact lets the relays of the mover look like stock relays unless hasAPI is set.
func startMoveToStockContact(t *testing.T, hasAPI bool) (*moveFixture, *recordingDevice, staleContact) {
	t.Parallel()
	f := &moveFixture{t: t, Network: relaytest.Start(t, 3, relaytest.Options{StockIndexes: []int{2}})}
	mover := f.createUser(0)
	contact := f.importStockContact(mover, "contact@relay3.test")
	mover.setIntercept(func(request *http.Request, next http.RoundTripper) (*http.Response, error) {
		if !hasAPI && strings.HasPrefix(request.URL.Path, path.Dir(api.PathDeliveries)) {
			return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody, Request: request}, nil
		}
		return next.RoundTrip(request)
	})
	_, err := mover.Move(t.Context(), f.Domain(1), client.MoveOptions{Now: true})
	f.requireSuccess(err)
	f.WaitUntilSettled()
	return f, mover, contact
}

func TestBouncedUpdateIsSentAgain(t *testing.T) {
	testutil.SkipIfShort(t)
	f, mover, contact := startMoveToStockContact(t, true)
	for bounceCount := 1; bounceCount <= 2; bounceCount++ {
		f.bounceMail(2, f.FetchMail(contact.login)[bounceCount-1], contact.Address)
		mover.requireSync()
		if counts := mover.requireStatus().Contacts; counts.Reached != 0 {
			t.Errorf("after %d bounces the contacts are %+v, expected no reached one", bounceCount, counts)
		}
		f.Clock().Jump(time.Hour)
		mover.requireSync()
		f.WaitUntilSettled()
		if count := len(f.FetchMail(contact.login)); count != bounceCount+1 {
			t.Fatalf("after %d bounces the contact has got %d updates", bounceCount, count)
		}
	}
	mover.requireSync()
	if counts := mover.requireStatus().Contacts; counts.Reached != 1 {
		t.Errorf("the contacts are %+v, expected a reached one", counts)
	}
}

func TestBouncedUpdateOfAStockRelayCountsAsRefused(t *testing.T) {
	f, mover, contact := startMoveToStockContact(t, false)
	f.bounceMail(2, f.FetchMail(contact.login)[0], contact.Address)
	mover.requireSync()
	if counts := mover.requireStatus().Contacts; counts.Refused != 1 {
		t.Errorf("the contacts are %+v, expected a refused one", counts)
	}
}
