package host

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/testnet"
)

// listenAsRelay makes h connect to the returned listener for the mailboxes at domain.
func listenAsRelay(t *testing.T, h *Host, domain string) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	authority, err := testnet.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	path, caFile := filepath.Join(h.settings.Directory, "network.json"), filepath.Join(h.settings.Directory, "ca.pem")
	file := network.File{CAFile: caFile, Relays: []network.Node{{Domain: domain, Host: "127.0.0.1", IMAPPort: listener.Addr().(*net.TCPAddr).Port}}}
	if err = errors.Join(os.WriteFile(caFile, authority.CertificatePEM(), 0o600), file.Write(path)); err == nil {
		h.network, err = network.Load(path)
	}
	if err != nil {
		t.Fatal(err)
	}
	h.logger = slog.New(slog.DiscardHandler)
	return listener
}

func TestMailboxReadOutlastsOverloadButNotARefusedLogin(t *testing.T) {
	overloaded := network.ErrOverloaded
	for name, test := range map[string]struct {
		failures []error
		expected error
	}{
		"long overload":          {slices.Repeat([]error{overloaded}, 16), nil},
		"overload and evictions": {slices.Repeat([]error{overloaded, io.EOF}, 8), nil},
		"endless overload":       {slices.Repeat([]error{overloaded}, 1000), overloaded},
		"refused login":          {slices.Repeat([]error{fetch.ErrLoginRefused}, maxLoginAttempts), fetch.ErrLoginRefused},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), userAuditTimeout)
			defer cancel()
			err := retryMailboxRead(ctx, func() (err error) {
				if len(test.failures) > 0 {
					err, test.failures = test.failures[0], test.failures[1:]
				}
				return err
			})
			if !errors.Is(err, test.expected) {
				t.Errorf("%s: the error is %v, expected %v", name, err, test.expected)
			}
		})
	}
}

func TestUserWhoseRelayStaysOverloadedIsRecordedAsFailed(t *testing.T) {
	t.Parallel()
	h := openSeedingHost(t, loadPopulation(t))
	h.settings.Partition, h.settings.ProcessCount = Partition{Count: h.users.GetUserCount()}, 1
	user := h.startAudit(time.Now())[0]
	for h.users.IsOnline(user) || h.users.IsMover(user) {
		h.settings.Partition.Index++
		user = h.startAudit(time.Now())[0]
	}
	listener := listenAsRelay(t, h, h.users.ListAccounts(user)[0].Address.Domain())
	// The cancellation stands for the end of userAuditTimeout.
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		if connection, err := listener.Accept(); err == nil {
			network.SendOverloadAlert(connection)
			connection.Close()
		}
	}()
	var err error
	if h.history, err = history.Create(h.settings.GetHistoryDirectory()); err != nil {
		t.Fatal(err)
	}
	auditErr := h.auditUsers(ctx, time.Now())
	var events []history.Event
	if err := errors.Join(h.history.Close(), history.ReadDirectory(h.settings.GetHistoryDirectory(), func(event history.Event) { events = append(events, event) })); err != nil {
		t.Fatal(err)
	}
	if auditErr == nil || len(events) != 1 || events[0].Kind != history.AuditFailed || int(events[0].User) != user {
		t.Errorf("the audit recorded %v with the error %v, expected an error and a failed audit of user %d", events, auditErr, user)
	}
}

func TestAuditStopsWaitingForARelayThatIsLostMeanwhile(t *testing.T) {
	t.Parallel()
	h := openSeedingHost(t, loadPopulation(t))
	account := h.users.ListAccounts(0)[0]
	listener := listenAsRelay(t, h, account.Address.Domain())
	// The relay never answers, and its loss becomes known while the audit is connected.
	go func() {
		if connection, err := listener.Accept(); err == nil && h.settings.WriteLostRelays([]string{account.Address.Domain()}) == nil {
			context.AfterFunc(t.Context(), func() { connection.Close() })
		}
	}()
	if events, err := h.readMailbox(t.Context(), 0, account, nil); err != nil || events != nil {
		t.Errorf("readMailbox = %v, %v; expected no events and no error", events, err)
	}
}

func TestUserWithOnlyLostRelaysSendsNothing(t *testing.T) {
	t.Parallel()
	h := openSeedingHost(t, loadPopulation(t))
	var id DeviceID
	for h.users.GetDeviceCount(id.User) > 1 {
		id.User++
	}
	d := &device{host: h, id: id, ownList: cert.RelayList{Addresses: []address.Address{"a@relay1.test", "b@relay2.test"}}}
	for _, lost := range [][]string{{"relay1.test"}, {"relay1.test", "relay2.test"}} {
		if err := h.settings.WriteLostRelays(lost); err != nil || d.hasOnlyLostRelays() != (len(lost) == 2) {
			t.Fatalf("with the lost relays %v, hasOnlyLostRelays is %t with error %v", lost, d.hasOnlyLostRelays(), err)
		}
	}
	// The device has no client, which any attempt would need.
	if err := d.sendMessage(t.Context(), population.Message{}); err != nil {
		t.Error(err)
	}
}

func TestAuditRecordsTheUsersThatItHasNoTimeFor(t *testing.T) {
	t.Parallel()
	h := openSeedingHost(t, loadPopulation(t))
	h.settings.Partition, h.settings.ProcessCount, h.settings.AuditDeadline = Partition{Count: h.users.GetUserCount() / 4}, 1, time.Unix(1, 0)
	var err error
	if h.history, err = history.Create(h.settings.GetHistoryDirectory()); err != nil {
		t.Fatal(err)
	}
	if err = h.auditUsers(t.Context(), time.Now()); err == nil {
		err = h.history.Close()
	}
	var skipped []int
	if err == nil {
		err = history.ReadDirectory(h.settings.GetHistoryDirectory(), func(event history.Event) {
			if event.Kind == history.AuditSkipped {
				skipped = append(skipped, int(event.User))
			}
		})
	}
	slices.Sort(skipped)
	if expected := slices.Collect(h.settings.Partition.ScanUsers(h.users)); err != nil || !slices.Equal(skipped, expected) {
		t.Errorf("the audit skipped the users %v with error %v, expected %v", skipped, err, expected)
	}
}

func TestOnlyAMailboxThatForwardsEveryUpdateIsOptional(t *testing.T) {
	t.Parallel()
	h := openSeedingHost(t, loadPopulation(t, "audit.apply_share=0"))
	var user int
	for len(h.users.ListChanges(user)) != 1 || h.needsClientAudit(user) {
		user++
	}
	change, initial := h.users.ListChanges(user)[0], h.users.ListAccounts(user)
	accounts := append(slices.Clone(initial), population.Account{Address: "new@relay2.test"})
	for firstRelease, expected := range map[time.Duration][]population.Account{change.At + 1: initial, change.At: nil} {
		h.settings.FirstRelease = firstRelease
		if required, optional := h.splitAccounts(user, accounts); !slices.Equal(optional, expected) || len(required)+len(optional) != len(accounts) {
			t.Errorf("with a move at %v and a release at %v, %v are required and %v optional; expected %v as optional", change.At, firstRelease, required, optional, expected)
		}
	}
}
