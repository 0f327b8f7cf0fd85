package bounds

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/relay"
)

var floods = []flood{
	{name: "honest-large-mail", start: sendLargeMail},
	{name: "stalled-data", start: stallInData},
	{name: "stalled-fetches", start: stallInFetch},
	{name: "stalled-requests", start: stallInRequests},
	{name: "stalled-links", start: stallOnLinks},
	{name: "forwarding-tree", start: announceToForwardingTree},
	{name: "drain-retargets", start: retargetDrains},
	{name: "unknown-recipients", start: announceToUnknownAddresses},
	{name: "record-writes", start: writeRecords},
	{name: "move-loop", start: moveInLoop},
	{name: "slow-logins", start: logInWithShortPasswords},
	{name: "password-guesses", start: guessPasswords},
	{name: "idle-connections", start: openIdleConnections, descriptorLimit: 1024},
	{name: "small-commands", start: pipelineSmallCommands},
	{name: "searches", start: searchLargeMailbox, seed: seedLargeMailbox},
}

// sendLargeMail has fifty honest senders of 30 MiB, who must all succeed.
func sendLargeMail(f *floodRun) {
	sender := f.createAccount(0, targetDomain)
	data, failures := buildMail(sender.Address, 30<<20), make([]error, 50)
	f.runEach(len(failures), func(index int, from source) {
		recipient, err := from.createAccount(f.ctx, targetDomain)
		failures[index] = errors.Join(err, from.logInToSMTP(f.ctx, sender).submitMail(sender.Address, recipient.Address, data).err,
			from.logInToIMAP(f.ctx, recipient).exchange("a SELECT INBOX\r\na FETCH 1 BODY.PEEK[]\r\na LOGOUT\r\n", "-----END PGP").err)
	})
	require.NoError(f.t, errors.Join(failures...))
}

// stallInData sends 2,350 MB to port 25 without an account, and ends no message.
func stallInData(f *floodRun) {
	connectionCount, block := max(47, f.sourceCount), strings.Repeat(rand.Text()+rand.Text()+rand.Text()+"\r\n", 1250)
	f.startEach(connectionCount, func(_ int, from source) {
		d := from.dial(f.ctx, network.SMTP).exchange("EHLO client.test\r\nMAIL FROM:<>\r\nRCPT TO:<nobody@"+targetDomain+">\r\nDATA\r\n", "354")
		for range 47 * 50_000_000 / connectionCount / len(block) {
			d.exchange(block, "")
		}
	})
}

// stallInFetch requests a large message on each of 1,000 connections, and reads nothing.
func stallInFetch(f *floodRun) {
	login := f.createAccount(0, targetDomain)
	require.NoError(f.t, f.sources[0].logInToSMTP(f.ctx, login).submitMail(login.Address, login.Address, buildMail(login.Address, 20<<20)).err)
	f.runEach(1000, func(_ int, from source) {
		d := from.logInToIMAP(f.ctx, login)
		d.exchange("a SELECT INBOX\r\na FETCH 1 BODY.PEEK[]\r\n", "")
	})
}

// stallInRequests leaves large headers, API bodies and forwarded messages incomplete.
func stallInRequests(f *floodRun) {
	login, padding := f.createAccount(0, targetDomain), strings.Repeat("X-Padding: 1\r\n", 8000)
	credentials := base64.StdEncoding.EncodeToString([]byte(login.Address.String() + ":" + login.Password))
	requests := []string{
		"GET / HTTP/1.1\r\nHost: relay\r\n",
		"PUT " + api.PathUploads + " HTTP/1.1\r\nHost: relay\r\nAuthorization: Basic " + credentials + "\r\nContent-Length: 16000000\r\n\r\n",
		"POST /mxdeliv HTTP/1.1\r\nHost: relay\r\nX-MAIL-TO: " + login.Address.String() + "\r\nContent-Length: 50000000\r\n\r\n",
	}
	f.startEach(1500, func(index int, from source) {
		from.dial(f.ctx, network.HTTPS).exchange(requests[index%len(requests)]+padding, "")
	})
	time.Sleep(time.Second) // A write that the relay does not read never returns.
}

// stallOnLinks announces 4 MiB on each of 16 links or more, and sends nothing.
func stallOnLinks(f *floodRun) {
	certificatePEM, keyPEM, err := f.authority.Issue(silentDomain)
	require.NoError(f.t, err)
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	require.NoError(f.t, err)
	failures := make([]error, max(16, f.sourceCount))
	f.runEach(len(failures), func(index int, from source) {
		from.network = from.network.WithTLSOptions(func(config *tls.Config) {
			config.Certificates, config.NextProtos = []tls.Certificate{certificate}, []string{peer.Protocol}
		})
		header := binary.BigEndian.AppendUint32([]byte{byte(peer.KindStream), 0, 0, 0, 1}, 4<<20)
		failures[index] = from.dial(f.ctx, network.HTTPS).exchange(string(header), "").err
	})
	require.NoError(f.t, errors.Join(failures...))
}

// isRefusal reports whether err is nil or an answer that tells a client to slow down.
func isRefusal(err error) bool { return err == nil || api.HasCode(err, api.CodeRateLimited) }

// startUploads makes one upload from each source, which must be accepted or deferred.
func (f *floodRun) startUploads(recipientCount int, getAddress func(int) address.Address) {
	failures := make([]error, f.sourceCount)
	f.runEach(f.sourceCount, func(index int, from source) {
		if err := f.putUpload(f.ctx, from, generateLogin(targetDomain), recipientCount, getAddress); !isRefusal(err) {
			failures[index] = err
		}
	})
	require.NoError(f.t, errors.Join(failures...))
}

// announceToForwardingTree names the root of 156 accounts, which forward to five
// others each, 50,000 times.
func announceToForwardingTree(f *floodRun) {
	logins := make([]api.Credentials, 156)
	for index := range logins {
		logins[index] = f.createAccount(index%f.sourceCount, targetDomain)
	}
	for index := range 31 {
		var request api.DrainRequest
		for _, child := range logins[5*index+1 : 5*index+6] {
			request.ForwardTo = append(request.ForwardTo, child.Address)
		}
		_, err := f.getSource(index).api.PutDrain(f.ctx, logins[index], request)
		require.NoError(f.t, err)
	}
	f.startUploads(50_000, func(int) address.Address { return logins[0].Address })
}

func announceToUnknownAddresses(f *floodRun) {
	f.startUploads(50_000, func(index int) address.Address {
		return address.Address(fmt.Sprintf("unknown%d@%s", index, targetDomain))
	})
}

// retargetDrains gives a mailbox of 50 MiB 24 new targets per source, on a silent relay.
func retargetDrains(f *floodRun) {
	login := f.createAccount(0, targetDomain)
	submission, data := f.sources[0].logInToSMTP(f.ctx, login), buildMail(login.Address, 5<<20)
	for range 10 {
		require.NoError(f.t, submission.submitMail(login.Address, login.Address, data).err)
	}
	initialBytes := f.measureDiskBytes()
	for index := range 24 * f.sourceCount {
		request := api.DrainRequest{ForwardTo: []address.Address{generateLogin(silentDomain).Address}, Version: uint32(index)}
		if _, err := f.getSource(index).api.PutDrain(f.ctx, login, request); !isRefusal(err) {
			f.t.Fatal(err)
		}
	}
	f.checks = append(f.checks, func() error {
		if growth := f.measureDiskBytes() - initialBytes; growth > 300<<20 {
			return fmt.Errorf("the store grew by %d MiB, expected no copy per target", growth>>20)
		}
		return nil
	})
}

// writeRecords has 33 accounts or more write the largest records on another relay.
func writeRecords(f *floodRun) {
	writeRecord := func(from source, login api.Credentials, size int) error {
		signer := generateSigner()
		sealed, err := signer.Seal([32]byte{}, 1, make([]byte, size))
		if err != nil {
			return err
		}
		results, err := from.api.ExchangeRecords(f.ctx, login, []api.RecordOperation{{Relay: otherDomain, Key: signer.Key(), Write: &sealed}})
		if err == nil && results[0].Error != nil {
			return results[0].Error
		}
		return err
	}
	f.startEach(max(33, f.sourceCount), func(_ int, from source) {
		for login := generateLogin(targetDomain); f.ctx.Err() == nil; {
			if writeRecord(from, login, record.MaxPlaintextSize) != nil {
				login = generateLogin(targetDomain)
				f.pauseAfterRefusal()
			}
		}
	})
	f.checks = append(f.checks, func() error {
		// "unavailable" means that no answer came within 5 s. Only a stall of the machine's disk excuses that.
		for {
			stopProbe := startSyncProbe(f.t)
			err := writeRecord(f.sources[honestSource], generateLogin(targetDomain), 1000)
			if longestSync := stopProbe(); !api.HasCode(err, api.CodeUnavailable) || longestSync < time.Second || f.ctx.Err() != nil {
				return err
			}
		}
	})
}

// startSyncProbe repeats a small write and its fsync until stop, which returns the longest that one took.
func startSyncProbe(t testing.TB) (stop func() time.Duration) {
	path := filepath.Join(t.TempDir(), "probe")
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan time.Duration, 1)
	go func() {
		var longest time.Duration
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			start := time.Now()
			file, err := os.Create(path)
			if err == nil {
				_, err = file.WriteString("probe")
				err = errors.Join(err, file.Sync(), file.Close())
			}
			if longest = max(longest, time.Since(start)); err != nil {
				t.Errorf("probe the disk: %v", err)
				break
			}
		}
		result <- longest
	}()
	return func() time.Duration {
		cancel()
		return <-result
	}
}

// pauseAfterRefusal stands for a round trip. Without one, the flood's own process
// would take the processors from the relay.
func (f *floodRun) pauseAfterRefusal() { _ = clock.System().Sleep(f.ctx, 100*time.Millisecond) }

// moveInLoop has each source create accounts that announce to 5,000 addresses.
func moveInLoop(f *floodRun) {
	contacts := make([]api.Credentials, 500)
	f.runEach(len(contacts), func(index int, _ source) {
		contacts[index], _ = f.sources[100+index%100].createAccount(f.ctx, targetDomain)
	})
	var acceptedCount atomic.Int64
	f.startEach(f.sourceCount, func(_ int, from source) {
		for f.ctx.Err() == nil {
			if f.putUpload(f.ctx, from, generateLogin(targetDomain), 5000, func(index int) address.Address { return contacts[index%len(contacts)].Address }) == nil {
				acceptedCount.Add(5000)
			} else {
				f.pauseAfterRefusal()
			}
		}
	})
	f.checks = append(f.checks, func() error {
		if count := acceptedCount.Load(); count == 0 || count > int64(f.sourceCount)*270_000 {
			return fmt.Errorf("the relay accepted %d recipients, expected up to an hour's allowance per address", count)
		}
		return nil
	})
}

// logInInParallel connects first, and then sends 2,000 logins at once.
func (f *floodRun) logInInParallel(login api.Credentials, handleResult func(error)) {
	dialogs := make([]*dialog, 2000)
	f.runEach(len(dialogs), func(index int, from source) { dialogs[index] = from.dial(f.ctx, network.IMAP).exchange("", "* OK") })
	f.startEach(len(dialogs), func(index int, _ source) {
		handleResult(dialogs[index].exchange(fmt.Sprintf("a LOGIN %s %s\r\n", login.Address, login.Password), "a OK").err)
	})
}

func logInWithShortPasswords(f *floodRun) {
	login := api.Credentials{Address: generateLogin(targetDomain).Address, Password: "short-password"}
	require.NoError(f.t, f.sources[0].logInToIMAP(f.ctx, login).err)
	f.logInInParallel(login, func(error) {})
}

func guessPasswords(f *floodRun) {
	var checkedCount atomic.Int64
	var answered sync.WaitGroup
	answered.Add(2000)
	f.logInInParallel(api.Credentials{Address: f.createAccount(0, targetDomain).Address, Password: "wrong-password"}, func(err error) {
		if strings.Contains(fmt.Sprint(err), "wrong password") {
			checkedCount.Add(1)
		}
		answered.Done()
	})
	answered.Wait()
	// The limit of 1,000 per address refills by one every 3.6 s.
	if count, expected := int(checkedCount.Load()), min(2000, 1000*f.sourceCount); count < expected || count > expected+int(stepTimeout/time.Second)/3 {
		f.t.Errorf("the relay checked %d guesses, expected %d", count, expected)
	}
}

// openIdleConnections exceeds the relay's limit of descriptors.
func openIdleConnections(f *floodRun) {
	var greetedCount atomic.Int64
	f.runEach(1100, func(_ int, from source) {
		if from.dial(f.ctx, network.IMAP).exchange("", "* OK").err == nil {
			greetedCount.Add(1)
		}
	})
	if count := greetedCount.Load(); count < 100 || count > 1000 {
		f.t.Errorf("the relay greeted %d of 1,100 connections, expected it to refuse some", count)
	}
}

var largeMailboxLogin = api.Credentials{Address: "large@" + targetDomain, Password: rand.Text()}

func seedLargeMailbox(ctx context.Context, config relay.Config) error {
	if config.Domain != targetDomain {
		return nil
	}
	database, err := store.Open(filepath.Join(config.Directory, "store"), store.Options{})
	if err != nil {
		return err
	}
	accounts := account.New(account.Dependencies{Store: database, Clock: clock.System(), Domain: targetDomain})
	mailboxes := mailbox.New(mailbox.Dependencies{Store: database, Accounts: accounts, Clock: clock.System()})
	err = accounts.Register(ctx, largeMailboxLogin.Address, largeMailboxLogin.Password)
	for batch := 0; batch < 100 && err == nil; batch++ {
		err = database.Update(ctx, func(tx *store.Tx) (err error) {
			for index := 0; index < 1000 && err == nil; index++ {
				_, err = mailboxes.Deliver(tx, envelope.Envelope{Recipients: []address.Address{largeMailboxLogin.Address}, Data: []byte(rand.Text())})
			}
			return err
		})
	}
	return errors.Join(err, database.Close())
}

// searchLargeMailbox repeats a search of 48 kB, and the longest valid one, on 100,000
// messages and 100 connections.
func searchLargeMailbox(f *floodRun) {
	selectInbox := func(from source) *dialog {
		return from.logInToIMAP(f.ctx, largeMailboxLogin).exchange("a SELECT INBOX\r\n", "* 100000 EXISTS").exchange("", "a OK")
	}
	if err := selectInbox(f.sources[0]).exchange("a SEARCH "+strings.Repeat("NOT ", 12_000)+"ALL\r\n", "a OK").err; !strings.Contains(fmt.Sprint(err), "[LIMIT]") {
		f.t.Errorf("the search of 48 kB returned %v, expected NO [LIMIT]", err)
	}
	f.startEach(100, func(_ int, from source) {
		for d := selectInbox(from); d.err == nil; {
			d.exchange("a SEARCH "+strings.Repeat("NOT ", 63)+"ALL\r\n", "a OK")
		}
	})
}

// pipelineSmallCommands keeps 1,500 connections busy with trivial requests.
func pipelineSmallCommands(f *floodRun) {
	services := []network.Service{network.IMAP, network.Submission, network.HTTPS}
	requests := []string{"a NOOP\r\n", "NOOP\r\n", "GET " + api.PathInfo + " HTTP/1.1\r\nHost: relay\r\n\r\n"}
	replies := []string{"a OK", "250", "Date:"}
	dialogs := make([]*dialog, 1500)
	f.runEach(len(dialogs), func(index int, from source) { dialogs[index] = from.dial(f.ctx, services[index%len(services)]) })
	f.startEach(len(dialogs), func(index int, _ source) {
		d, kind := dialogs[index], index%len(services)
		for d.err == nil {
			d.exchange(strings.Repeat(requests[kind], 500), "")
			for range 500 {
				d.exchange("", replies[kind])
			}
		}
	})
}
