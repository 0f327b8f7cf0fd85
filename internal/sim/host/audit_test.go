package host

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/testnet"
)

func TestAuditStopsWaitingForARelayThatIsLostMeanwhile(t *testing.T) {
	t.Parallel()
	h := openSeedingHost(t, loadPopulation(t))
	account := h.users.ListAccounts(0)[0]
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	authority, err := testnet.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	path, caFile := filepath.Join(h.settings.Directory, "network.json"), filepath.Join(h.settings.Directory, "ca.pem")
	file := network.File{CAFile: caFile, Relays: []network.Node{{Domain: account.Address.Domain(), Host: "127.0.0.1", IMAPPort: listener.Addr().(*net.TCPAddr).Port}}}
	if err = errors.Join(os.WriteFile(caFile, authority.CertificatePEM(), 0o600), file.Write(path)); err == nil {
		h.network, err = network.Load(path)
	}
	if err != nil {
		t.Fatal(err)
	}
	// The relay never answers, and its loss becomes known while the audit is connected.
	go func() {
		if connection, err := listener.Accept(); err == nil && h.settings.WriteLostRelays([]string{account.Address.Domain()}) == nil {
			context.AfterFunc(t.Context(), func() { connection.Close() })
		}
	}()
	h.logger = slog.New(slog.DiscardHandler)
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
