package relay_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

const generatedPassword = "Q7ZK2WMX4JTB6RVC3HNY5DPLGF"

func signUp(ctx context.Context, relays *relaytest.Network, owner address.Address) error {
	session, err := fetch.Dial(ctx, relays.Network(), owner, generatedPassword)
	if err == nil {
		session.Close()
	}
	return err
}

func hasProblem(t *testing.T, relays *relaytest.Network, text string) bool {
	status, err := relays.Server(0).GetFullStatus(t.Context())
	require.NoError(t, err)
	return slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, text) })
}

// largeDiskFS reports room for 10,000 accounts.
type largeDiskFS struct{ vfs.FS }

func (largeDiskFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: store.ReservedBytes + 10_000<<16, TotalBytes: 1 << 40}, nil
}

func TestConcurrentSignUpsNeverExceedTheAdvertisedCapacity(t *testing.T) {
	t.Parallel()
	const workerCount, attemptCount = 8, 13
	for name, test := range map[string]struct {
		setLimits     func(*relay.LimitsConfig)
		expectedCount uint64
	}{
		"limits.accounts": {func(limits *relay.LimitsConfig) { limits.Accounts = 5 }, 5},
		"connections":     {func(limits *relay.LimitsConfig) { limits.Connections, limits.AccountsPerConnection = 100, 1 }, 90},
	} {
		t.Run(name, func(t *testing.T) {
			relays := startLimitedRelay(t, test.setLimits)
			if info, err := relays.API().GetInfo(t.Context(), relays.Domain(0)); err != nil || info.FreeAccounts != test.expectedCount {
				t.Fatalf("the relay advertises %d accounts with error %v, expected %d", info.FreeAccounts, err, test.expectedCount)
			}
			var acceptedCount atomic.Uint64
			var workers sync.WaitGroup
			for worker := range workerCount {
				workers.Go(func() {
					for attempt := range attemptCount {
						login := api.Credentials{Address: "proposed@relay1.test", Password: fmt.Sprintf("%s%c%c", generatedPassword[2:], 'A'+worker, 'A'+attempt)}
						if _, err := relays.API().AcceptInvitation(t.Context(), login, ""); err == nil {
							acceptedCount.Add(1)
						}
					}
				})
			}
			workers.Wait()
			relays.Restart(0)
			if status := relays.GetStatus(0); acceptedCount.Load() != test.expectedCount || status.RemainingUsers != test.expectedCount || status.FreeAccounts != 0 {
				t.Fatalf("%d sign-ups succeeded, and the status is %+v; expected %d accounts and none free", acceptedCount.Load(), status, test.expectedCount)
			}
			// Accounts that stay offline need no connection.
			relays.Clock().Jump(48 * time.Hour)
			if err := signUp(t.Context(), relays, "later@relay1.test"); (err == nil) != (name == "connections") {
				t.Errorf("a sign-up after two days returned %v", err)
			}
		})
	}
}

func TestFreeDiskSpaceBoundsTheCapacity(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{
		Configure:        func(config *relay.Config) { config.Limits.AccountsPerConnection = 1000 },
		ConfigureOptions: func(_ int, options *relay.Options) { options.FS = largeDiskFS{vfs.Default} },
	})
	relays.CreateAccount(0)
	if freeCount := relays.GetStatus(0).FreeAccounts; freeCount != 9999 {
		t.Errorf("the relay advertises %d accounts, expected 9,999", freeCount)
	}
}

func TestSignUpsAreDeferredBeforeAConnectionIsDropped(t *testing.T) {
	const connectionLimit = 30
	relays := startLimitedRelay(t, func(limits *relay.LimitsConfig) { limits.Connections = connectionLimit })
	openSession := func(name string) error {
		session, err := fetch.Dial(t.Context(), relays.Network(), address.Address(name+"@relay1.test"), generatedPassword)
		if err == nil {
			t.Cleanup(session.Close)
		}
		return err
	}
	for index := range 27 {
		require.NoError(t, openSession(fmt.Sprint("user", index)))
	}
	if err := openSession("newcomer"); err == nil || !strings.Contains(err.Error(), "no capacity for a new account now; try again") {
		t.Errorf("a sign-up into the reserve returned %v, expected a deferral", err)
	}
	require.NoError(t, openSession("user0"))
	if status := relays.GetStatus(0); status.IsOverloaded || status.FreeAccounts > 0 || !hasProblem(t, relays, "defers sign-ups") {
		t.Errorf("the status is %+v, expected deferred sign-ups and no dropped connection", status)
	}
}

func TestOverloadByStrangersIsReportedAndLeavesTheCapacity(t *testing.T) {
	const connectionLimit = 5
	relays := startLimitedRelay(t, func(limits *relay.LimitsConfig) { limits.Connections = connectionLimit })
	if hasProblem(t, relays, "connections") {
		t.Fatal("an idle relay reports a problem with its connections")
	}
	var connections []net.Conn
	for range connectionLimit + 1 {
		connection, err := relays.Network().Dial(t.Context(), relays.Domain(0), network.SMTP)
		require.NoError(t, err)
		_, _ = connection.Read(make([]byte, 1)) // The greeting or the refusal.
		connections = append(connections, connection)
	}
	defer func() {
		for _, connection := range connections {
			require.NoError(t, connection.Close())
		}
	}()
	if freeCount := relays.GetStatus(0).FreeAccounts; freeCount != 2*connectionLimit || !hasProblem(t, relays, "limit of 5 connections") {
		t.Errorf("the relay advertises %d accounts, expected %d and a report of the overload", freeCount, 2*connectionLimit)
	}
	path := filepath.Join(relays.Config(0).Directory, relay.ConfigFileName)
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(original), "\nconnections = 5\n", "\nconnections = 50\n", 1)), 0o600))
	if _, err := relays.Server(0).ReloadLimits(); err != nil || hasProblem(t, relays, "connections") {
		t.Errorf("the reload returned %v, expected no error, and no report that the raised limit was reached", err)
	}
}

func TestReloadAppliesValidLimitsAndKeepsConnections(t *testing.T) {
	t.Parallel()
	log := &lockedBuffer{}
	relays := relaytest.Start(t, 1, relaytest.Options{
		Logger: slog.New(slog.NewTextHandler(log, nil)), Configure: func(config *relay.Config) { config.Limits.Accounts = 1 },
	})
	session, err := fetch.Dial(t.Context(), relays.Network(), "first@relay1.test", generatedPassword)
	require.NoError(t, err)
	defer session.Close()
	path := filepath.Join(relays.Config(0).Directory, relay.ConfigFileName)
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	reload := func(replacements ...string) error {
		require.NoError(t, os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(string(original))), 0o600))
		_, err := relays.Server(0).ReloadLimits()
		return err
	}
	require.NoError(t, reload("\naccounts = 1\n", "\naccounts = 8\n", "connections = 500000", "connections = 50", "chat_quota_bytes = 1073741824", "chat_quota_bytes = 1"))
	if strings.Contains(log.String(), "next start") {
		t.Error("the log asks for a restart after a change of reloadable limits")
	}
	for cause, replacements := range map[string][]string{
		"limits.connections": {"connections = 500000", "connections = -1"},
		"conections":         {"connections = 500000", "conections = 7"},
		"other.test":         {"'relay1.test'", "'other.test'"},
	} {
		if err := reload(replacements...); err == nil || !strings.Contains(log.String(), cause) {
			t.Errorf("the reload returned %v, expected an error and a log record with %q", err, cause)
		}
	}
	if status := relays.GetStatus(0); status.FreeAccounts != 7 || status.ConnectionLimit != 50 {
		t.Errorf("the status is %+v, expected 7 free accounts and 50 connections", status)
	}
	require.NoError(t, session.Ping(t.Context()))
	if err := session.Append(t.Context(), relaytest.NewMail(t, "first@relay1.test")); err == nil {
		t.Error("a mailbox accepts mail beyond the reloaded quota")
	}
	require.NoError(t, reload("message_bytes = 52428800", "message_bytes = 9", "drain = '30d'", "drain = '31d'"))
	if !strings.Contains(log.String(), "limits.message_bytes, retention") {
		t.Error("the log does not name the options that need a restart")
	}
	require.NoError(t, reload("memory_bytes = 0", "memory_bytes = 1073741824"))
	if !strings.Contains(log.String(), "limits.memory_bytes") {
		t.Error("the log does not say that a part of memory_bytes needs a restart")
	}
}
