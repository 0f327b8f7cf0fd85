package interop

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/mail"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/emersion/go-smtp"
	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/client/submit"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/format/vcard"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/internal/testnet/stock"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

const stockDomain = "stock.test"

// mixedNetwork is two Vostok relays and one stock relay.
type mixedNetwork struct {
	*relaytest.Network
	t     *testing.T
	stock *stock.Relay
	// deadAddresses are on a stopped relay, so Postfix keeps their mail.
	deadAddresses []address.Address
}

func startMixedNetwork(t *testing.T) mixedNetwork {
	t.Helper()
	return startMixedNetworkWith(t, stock.Options{})
}

func startMixedNetworkWith(t *testing.T, options stock.Options) mixedNetwork {
	t.Helper()
	testutil.SkipIfShort(t)
	if err := stock.CheckRequirements(); err != nil {
		skipOutsideCI(t, err.Error())
	}
	n := mixedNetwork{t: t}
	n.Network = relaytest.Start(t, 2, relaytest.Options{EditNetworkFile: func(file *network.File, authority *testnet.Authority) {
		var err error
		options.Domain, options.Authority, options.Peers, options.TXTRecords = stockDomain, authority, file.Relays, file.TXTRecords
		options.MaxLifetime = 10 * time.Minute
		n.stock, err = stock.Start(t.Context(), options)
		require.NoError(t, err)
		t.Cleanup(func() {
			if t.Failed() {
				t.Logf("log of the stock relay:\n%s", n.stock.ReadLogs())
			}
			require.NoError(t, n.stock.Close())
		})
		file.Relays = append(file.Relays, n.stock.Node)
		file.TXTRecords[n.stock.DKIMName] = n.stock.DKIMRecord
	}})
	return n
}

// offlineContact is a key whose mail the test reads itself.
type offlineContact struct {
	certtest.User
	t    *testing.T
	card []byte
}

func newOfflineContact(t *testing.T, owner address.Address) offlineContact {
	user := certtest.NewUser(t, owner)
	return offlineContact{User: user, t: t, card: vcard.Format(vcard.Card{Certificate: user.Certificate})}
}

// requireOneUpdate fails unless messages has exactly one update, with the expected list.
func (c offlineContact) requireOneUpdate(messages [][]byte, expected []address.Address) {
	c.t.Helper()
	var lists [][]address.Address
	for _, raw := range messages {
		received, err := pgpmime.Decrypt(c.Identity, raw, nil)
		if require.NoError(c.t, err); received.Kind == pgpmime.KindUpdate {
			lists = append(lists, received.Certificate.RelayList().Addresses)
		}
	}
	if len(lists) != 1 || !slices.Equal(lists[0], expected) {
		c.t.Fatalf("%s has updates with the lists %v, expected one with %v", c.Address, lists, expected)
	}
}

// waitForStockMail returns the messages of a mailbox on the stock relay, with
// CRLF line ends, once there are at least count.
func (n mixedNetwork) waitForStockMail(mailbox address.Address, count int) (messages [][]byte) {
	n.t.Helper()
	var paths []string
	n.WaitUntil(fmt.Sprintf("%s has %d messages", mailbox, count), func() bool {
		var err error
		paths, err = n.stock.ListMailFiles(mailbox)
		require.NoError(n.t, err)
		return len(paths) >= count
	})
	for _, path := range paths {
		compressed, err := os.ReadFile(path)
		require.NoError(n.t, err)
		reader, err := gzip.NewReader(bytes.NewReader(compressed))
		require.NoError(n.t, err)
		content, err := io.ReadAll(reader)
		require.NoError(n.t, err)
		messages = append(messages, bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n")))
	}
	return messages
}

// waitUntilAllSettled waits until no relay of either kind has mail to deliver.
func (n mixedNetwork) waitUntilAllSettled() {
	n.t.Helper()
	n.WaitUntilSettled()
	n.WaitUntil("the queue of Postfix is empty", func() bool {
		isEmpty, err := n.stock.IsQueueEmpty(n.deadAddresses...)
		require.NoError(n.t, err)
		return isEmpty
	})
	n.WaitUntilSettled()
}

// strictBody is the body that the encryption filter of stock relays requires:
// two parts, and armor from the part's first byte, with CRLF and no headers.
var strictBody = regexp.MustCompile(`\A--\S+\r\nContent-Type: application/pgp-encrypted\r\n\r\nVersion: 1\r\n\r\n` +
	`--\S+\r\nContent-Type: application/octet-stream\r\n\r\n` +
	`-----BEGIN PGP MESSAGE-----\r\n\r\n((?:[A-Za-z0-9+/]+=*\r\n)+)=\S{4}\r\n-----END PGP MESSAGE-----\r\n\r\n--\S+--\r\n\z`)

// checkStockRules returns an error if a stock relay would refuse a message that
// OpenDKIM has accepted.
func checkStockRules(raw []byte) error {
	message, err := mail.ReadMessage(bytes.NewReader(raw))
	if err != nil {
		return err
	}
	senders, err := message.Header.AddressList("From")
	if err != nil || len(senders) != 1 || len(message.Header["From"]) != 1 {
		return fmt.Errorf("the From fields are %q, expected one address", message.Header["From"])
	}
	verdict := "dkim=pass (2048-bit key) header.d=" + address.Address(senders[0].Address).Domain() + " "
	// A drain passes on the Ed25519 signature that mail has between Vostok relays.
	if strings.Contains(message.Header.Get("Authentication-Results"), "header.a=ed25519-sha256") {
		verdict = strings.Replace(verdict, "(2048-bit key) ", "", 1)
	}
	if results := message.Header.Get("Authentication-Results"); !strings.Contains(regexp.MustCompile(`; \w+\)`).ReplaceAllString(results, ")"), verdict) {
		return fmt.Errorf("the verdict of OpenDKIM is %q, expected %q", results, verdict)
	}
	_, body, _ := bytes.Cut(raw, []byte("\r\n\r\n"))
	match := strictBody.FindSubmatch(body)
	if match == nil {
		return errors.New("the body is not strict PGP/MIME")
	}
	for line := range strings.FieldsSeq(string(match[1])) {
		if _, err := base64.StdEncoding.DecodeString(line); err != nil {
			return fmt.Errorf("armor line %q does not decode alone", line)
		}
	}
	return pgpmime.CheckEncrypted(raw)
}

func TestChatCrossesPostfixInBothDirections(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	alice, bob := newVostokUser(t, n.Network, 0, "Alice"), newDeltaChatUserOn(t, n.Network, n.stock.Node, "Bob")
	bobFingerprint := alice.importCard(bob.exportCard())
	contactID, chatID := bob.importCard(alice.exportCard())
	alice.sendText(bobFingerprint, "to Postfix")
	bob.waitForTexts(chatID, "to Postfix")
	bob.sendText(chatID, "from Postfix")
	alice.waitForTexts("from Postfix")

	moved := alice.moveNow(1)
	bob.waitForAddresses(contactID, moved.Address)
	n.Stop(0)
	bob.sendText(chatID, "to the new address")
	alice.waitForTexts("from Postfix", "to the new address")
}

func TestOurMailPassesTheStockRules(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	alice := newVostokUser(t, n.Network, 0, "Alice")
	contacts := []offlineContact{newOfflineContact(t, generateLogin(stockDomain).Address), newOfflineContact(t, generateLogin(stockDomain).Address)}
	for _, contact := range contacts {
		alice.sendText(alice.importCard(contact.card), "hello")
	}
	moved := alice.moveNow(1)
	n.waitUntilAllSettled()
	for _, contact := range contacts {
		messages := n.waitForStockMail(contact.Address, 2)
		for _, raw := range messages {
			if err := checkStockRules(raw); err != nil {
				t.Errorf("%v:\n%s", err, raw)
			}
		}
		contact.requireOneUpdate(messages, moved.Addresses)
	}
}

// This test shows that the DKIM check of the other tests can fail.
func TestStockRelayRefusesAnInvalidSignature(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	sender, recipient := n.CreateAccount(0), generateLogin(stockDomain).Address
	// A stock relay removes the signature at delivery.
	observer := n.CreateAccount(1)
	require.NoError(t, n.SubmitMail(sender, relaytest.NewMail(t, sender.Address), observer.Address))
	n.WaitUntilSettled()
	signed := n.FetchMail(observer)[0]
	signed = signed[bytes.Index(signed, []byte("DKIM-Signature:")):]
	for subject, isValid := range map[string]bool{"Subject: [...]": true, "Subject: altered": false} {
		connection, err := n.Network.Network().Dial(t.Context(), stockDomain, network.SMTP)
		require.NoError(t, err)
		defer connection.Close()
		session, err := smtp.NewClientStartTLS(connection, n.Network.Network().TLSConfig(stockDomain))
		require.NoError(t, err)
		err = session.SendMail(sender.Address.String(), []string{recipient.String()}, bytes.NewReader(bytes.Replace(signed, []byte("Subject: [...]"), []byte(subject), 1)))
		if (err == nil) != isValid {
			t.Errorf("%s: the error is %v", subject, err)
		}
	}
}

func TestVostokRefusesCleartextFromPostfix(t *testing.T) {
	t.Parallel()
	n := startMixedNetworkWith(t, stock.Options{IsUnfiltered: true})
	sender, recipient := generateLogin(stockDomain), n.CreateAccount(0)
	require.NoError(t, n.SubmitMail(sender, fmt.Appendf(nil, "From: <%s>\r\nMessage-ID: <a@b>\r\n\r\nhello\r\n", sender.Address), recipient.Address))
	bounces := n.waitForStockMail(sender.Address, 1)
	if !slices.ContainsFunc(bounces, func(raw []byte) bool { return bytes.Contains(raw, []byte("523")) }) || len(n.FetchMail(recipient)) > 0 {
		t.Errorf("expected a bounce with code 523 and no delivery:\n%s", bounces[0])
	}
}

// Delta Chat ignores an update whose From is not the one that its payload names.
func TestDeltaChatAppliesAnUpdateThatIsForwardedToAStockRelay(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	alice, bob := newVostokUser(t, n.Network, 0, "Alice"), newDeltaChatUser(t, n.Network, 0, "Bob")
	contactID, _ := bob.importCard(alice.exportCard())
	alice.importCard(bob.exportCard())
	// Bob has never written to Alice, so he does not tell her of his move.
	newLogin := bob.addTransport(n.stock.Node)
	bob.callMethod(nil, "delete_transport", bob.login.Address)
	_, err := n.Server(0).SetForward(t.Context(), relay.Forward{Address: bob.login.Address.String(), ForwardTo: []string{newLogin.Address.String()}})
	require.NoError(t, err)

	bob.waitForAddresses(contactID, alice.moveNow(1).Address)
}

func TestBounceFromPostfixFailsTheMessage(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	alice := newVostokUser(t, n.Network, 0, "Alice")
	alice.sendText(alice.importCard(newOfflineContact(t, "unknown@"+stockDomain).card), "hello")
	var messages []client.Message
	n.WaitUntil("the message has failed", func() bool {
		require.NoError(t, alice.Sync(t.Context()))
		var err error
		messages, err = alice.ListMessages(client.MessageQuery{})
		require.NoError(t, err)
		return messages[0].State == client.MessageStateFailed
	})
	if !strings.Contains(messages[0].Failure, "unknown user") {
		t.Errorf("failure is %q, expected the diagnostic of Postfix", messages[0].Failure)
	}
}

// Postfix slows down after 10 refused commands, and hangs up after 20.
func TestBatchBeyondTheStockRateLimitIsDeferred(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	sender, recipient := generateLogin(stockDomain), n.CreateAccount(0)
	var mails []submit.Mail
	for range 50 {
		mails = append(mails, submit.Mail{Recipients: []address.Address{recipient.Address}, Raw: relaytest.NewMail(t, sender.Address)})
	}
	submitter := submit.New(n.Network.Network())
	defer submitter.Close()
	results, err := submitter.SubmitBatch(t.Context(), sender, mails)
	require.NoError(t, err)
	acceptedCount := 0
	for _, result := range results {
		if result.Err == nil {
			acceptedCount++
		} else if !errors.Is(result.Err, submit.ErrDeferred) {
			t.Errorf("result is %+v", result)
		}
	}
	n.waitUntilAllSettled()
	if deliveredCount := len(n.FetchMail(recipient)); acceptedCount < 10 || deliveredCount != acceptedCount {
		t.Errorf("%d mails were accepted, and %d delivered", acceptedCount, deliveredCount)
	}
}

func TestMailIsForwardedToAStockRelayAfterItsSignatureHasExpired(t *testing.T) {
	t.Parallel()
	n := startMixedNetworkWith(t, stock.Options{SignatureSeconds: 1})
	carol, bob := newDeltaChatUserOn(t, n.Network, n.stock.Node, "Carol"), newDeltaChatUser(t, n.Network, 0, "Bob")
	_, chatWithBob := carol.importCard(bob.exportCard())
	_, chatWithCarol := bob.importCard(carol.exportCard())
	newLogin := bob.addTransport(n.stock.Node)
	bob.callMethod(nil, "delete_transport", bob.login.Address)
	carol.sendText(chatWithBob, "for Bob")
	n.WaitUntil("the message is stored", func() bool {
		return slices.ContainsFunc(n.FetchMail(bob.login), func(raw []byte) bool { return bytes.Contains(raw, []byte(carol.login.Address)) })
	})
	time.Sleep(3 * time.Second) // The signature expires.

	_, err := n.Server(0).SetForward(t.Context(), relay.Forward{Address: bob.login.Address.String(), ForwardTo: []string{newLogin.Address.String()}})
	require.NoError(t, err)
	bob.waitForTexts(chatWithCarol, "for Bob")
}
