package relay_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func (n closingNetwork) forwardTo(target api.Credentials) error {
	_, err := n.Server(0).SetForward(n.t.Context(), relay.Forward{Address: n.owner.Address.String(), ForwardTo: []string{target.Address.String()}})
	return err
}

func (n closingNetwork) manageOwner(action relay.AccountAction) {
	_, err := n.Server(0).ManageAccount(n.t.Context(), relay.AccountRequest{Address: n.owner.Address.String(), Action: action})
	require.NoError(n.t, err)
}

// getLastNotice returns the notice that a Vostok device of the owner ends up with.
func (n closingNetwork) getLastNotice() (last *api.ShutdownNotice) {
	for _, raw := range n.FetchMail(n.owner) {
		if parsed, isNotice := notice.Parse(n.owner.Address.Domain(), raw); isNotice {
			last = parsed
		}
	}
	require.NotNil(n.t, last)
	return last
}

func TestMinimalRelayFinishesTheForwardsOfItsOriginal(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{})
	n, target := closingNetwork{relays, t, relays.CreateAccount(0), relays.CreateAccount(1)}, relays.CreateAccount(2)
	n.announceShutdown(40 * day)
	require.NoError(t, n.forwardTo(target))
	expected := [][]byte{n.submitChat(n.sender)}
	n.WaitUntilSettled()
	n.Stop(2)
	expected = append(expected, n.submitChat(n.sender))
	n.WaitUntil("the forward is queued", func() bool { return n.GetStatus(0).QueuedDeliveries == 1 })
	summary := n.switchToMinimalRelay()
	require.Equal(t, []int{1, 1}, []int{summary.ContinuedForwards, summary.EndedDrains})
	n.Stop(0)
	n.Restart(2)
	n.switchToMinimalRelay() // It passes its unfinished forwards on.
	n.WaitUntilSettled()
	n.WaitUntil("the drain has ended", func() bool {
		n.Clock().Jump(time.Hour)
		return n.GetStatus(0).Drains == 0
	})
	received := n.FetchMail(target)
	require.Len(t, received, len(expected))
	for index, message := range expected {
		require.True(t, bytes.HasSuffix(received[index], message), "message %d has changed", index)
	}
	status := n.getFullStatus()
	require.Equal(t, []uint64{0, 2}, []uint64{status.Census.UnfetchedMessages, status.DrainedMessages})
}

func TestMinimizeAsksBeforeItEndsDrains(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	require.NoError(t, n.forwardTo(n.sender))
	n.Stop(0)
	refusal := errors.New("refused")
	_, err := relay.MinimizeInPlace(t.Context(), n.Config(0).Directory, relay.MinimizeOptions{ConfirmEndOfDrains: func(drainCount int) error {
		require.Equal(t, 1, drainCount)
		return refusal
	}})
	require.ErrorIs(t, err, refusal)
	n.Restart(0)
	require.EqualValues(t, 1, n.GetStatus(0).Drains)
}

func TestMinimalRelayKeepsTheMailOfABannedAccount(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	message := n.submitChat(n.sender)
	n.WaitUntilSettled()
	n.manageOwner(relay.AccountBan)
	require.Zero(t, n.switchToMinimalRelay().Accounts)
	n.manageOwner(relay.AccountResume)
	require.True(t, n.containsMail(message))
	n.getLastNotice()
}

func TestMinimalRelayKeepsThePagesAndTheACMEAccount(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	_, err := n.Server(0).SetPage(t.Context(), relay.Page{Name: "privacy", Content: []byte("We keep no logs.")})
	require.NoError(t, err)
	key := store.NewKey(store.TableCertificate).AppendString("account key")
	require.NoError(t, n.Server(0).GetStore().Update(t.Context(), func(tx *store.Tx) error { tx.SetUint(key, 7); return nil }))
	n.switchToMinimalRelay()
	require.NoError(t, n.Server(0).GetStore().View(t.Context(), func(reader store.Reader) error {
		value, err := store.GetUint(reader, key)
		require.EqualValues(t, 7, value)
		return err
	}))
	transport := n.Network.Network().NewHTTPTransport()
	defer transport.CloseIdleConnections()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://relay1.test/privacy", nil)
	require.NoError(t, err)
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(page), "We keep no logs.")
}

func TestMinimalRelayMailsChangedNoticesToSubscribers(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	n := closingNetwork{relays, t, relays.CreateAccount(0), relays.CreateAccount(1)}
	subscribeAccount(t, relays, n.owner)
	n.announceShutdown(40 * day)
	announced := n.GetStatus(0).Shutdown.Date
	countEncrypted := func() int {
		return len(slices.DeleteFunc(n.FetchMail(n.owner), func(raw []byte) bool { return pgpmime.CheckEncrypted(raw) != nil }))
	}
	for range 2 {
		n.switchToMinimalRelay()
		require.Equal(t, 1, countEncrypted())
	}
	// An earlier release has kept no subscribers.
	withSubscribers := n.Config(0)
	n.switchToMinimalRelay()
	require.NoError(t, n.Server(0).GetStore().Update(t.Context(), func(tx *store.Tx) error {
		tx.Delete(store.NewKey(store.TableShutdown + 3).AppendString(n.owner.Address.Local()))
		return nil
	}))
	n.switchToMinimalRelay()
	require.Equal(t, 1, countEncrypted())

	n.Reconfigure(0, func(config *relay.Config) {
		config.Directory = t.TempDir()
		_, err := relay.Minimize(t.Context(), withSubscribers.Directory, config.Directory, relay.MinimizeOptions{})
		require.NoError(t, err)
	})
	_, err := n.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: announced, SuggestedRelays: []string{"relay2.test"}})
	require.NoError(t, err)
	n.WaitUntil("the notice is mailed", func() bool { return !n.GetStatus(0).IsMailingNotice })
	require.Equal(t, 2, countEncrypted())
	require.Equal(t, []string{"relay2.test"}, n.getLastNotice().SuggestedRelays)
	require.False(t, n.getLastNotice().Date.After(n.Clock().Now()))
}

func TestEarlyMinimalRelayAnnouncesThatItHasClosed(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	n.Minimize(0)
	for _, announced := range []*api.ShutdownNotice{n.GetStatus(0).Shutdown, n.getLastNotice()} {
		require.WithinRange(t, announced.Date, n.Clock().Now().Add(-day), n.Clock().Now())
	}
}

func TestMinimalRelayActivatesNoAddress(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	n.Minimize(0)
	require.ErrorContains(t, n.forwardTo(n.sender), "minimal relay accepts no mail")
	_, err := n.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Address: "created-user", Action: relay.AccountCreate})
	require.ErrorContains(t, err, "minimal relay accepts no mail")
	require.Zero(t, n.GetStatus(0).RemainingUsers)
}

func TestMinimalRelayKeepsMailUnderItsFormerConfiguration(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	message, retention := n.submitChat(n.sender), n.Config(0).Retention
	n.Minimize(0)
	require.Equal(t, relay.Duration(3650*day), n.Config(0).Retention.Chat)
	n.Reconfigure(0, func(config *relay.Config) { config.Retention = retention })
	n.Clock().Jump(400 * day)
	require.NoError(t, n.Server(0).SweepMailboxes(t.Context()))
	require.True(t, n.containsMail(message))
}

// shrinkableFS reports a full disk while isFull is set.
type shrinkableFS struct {
	vfs.FS
	isFull *atomic.Bool
}

func (f shrinkableFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if f.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40}, nil
	}
	return f.FS.GetDiskUsage(path)
}

func TestRelayReportsWhatPreventsItsMinimizationWhileItServes(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	relays := relaytest.Start(t, 1, relaytest.Options{ConfigureOptions: func(_ int, options *relay.Options) { options.FS = shrinkableFS{vfs.Default, &isFull} }})
	n := closingNetwork{Network: relays, t: t}
	n.announceShutdown(day)
	n.Clock().Jump(2 * day)
	requireObstacle := func(expected string) {
		t.Helper()
		require.Equal(t, expected == "", n.Server(0).IsMinimizable(t.Context()))
		problems := strings.Join(n.getFullStatus().Problems, "\n")
		require.Equal(t, expected != "", strings.Contains(problems, "could not become a minimal one"), problems)
		require.Contains(t, problems, expected)
	}
	requireObstacle("")
	isFull.Store(true)
	requireObstacle("the minimal relay needs")
	isFull.Store(false)
	config := n.Config(0)
	for name, expected := range map[string]string{relay.ConfigFileName: relay.ConfigFileName, config.DKIM.KeyFile: "DKIM", relay.OriginalDirectoryName: "move that directory away"} {
		path := filepath.Join(config.Directory, name)
		content, readErr := os.ReadFile(path)
		require.NoError(t, os.WriteFile(path, []byte("misspelt = 1\n"), 0o600))
		requireObstacle(expected)
		if require.NoError(t, os.Remove(path)); readErr == nil {
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
	requireObstacle("")
}

func TestSealedCopyWithoutANoticeCanBeMinimizedInPlace(t *testing.T) {
	r := startWitnessedRelay(t)
	n, original := closingNetwork{Network: r.Network, t: t, owner: r.login}, r.Config(0)
	var archive bytes.Buffer
	_, err := relay.Backup(t.Context(), original.Directory, &archive)
	require.NoError(t, err)
	n.announceShutdown(40 * day)
	n.Minimize(0)
	r.waitForNextGeneration()
	r.Stop(0)
	require.NoError(t, os.RemoveAll(original.Directory))
	_, err = relay.Restore(t.Context(), original.Directory, &archive)
	require.NoError(t, err)
	_, err = r.startConfig(original)
	require.ErrorContains(t, err, "minimize it again")
	_, err = relay.MinimizeInPlace(t.Context(), original.Directory, relay.MinimizeOptions{})
	require.NoError(t, err)
	r.Restart(0)
	require.True(t, r.GetStatus(0).IsMinimal)
	n.getLastNotice()
}

// A snapshot of the directory has the files that a failed minimization or a deleted seal has left.
func TestWitnessesSealASnapshotFromAfterAnUndoneMinimization(t *testing.T) {
	r := startWitnessedRelay(t)
	n, original, snapshot := closingNetwork{Network: r.Network, t: t, owner: r.login}, r.Config(0), r.Config(0)
	n.announceShutdown(40 * day)
	r.Stop(0)
	_, err := relay.Minimize(t.Context(), original.Directory, t.TempDir(), relay.MinimizeOptions{})
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(original.Directory, "minimized")))
	r.Restart(0)
	r.waitForNextGeneration() // Otherwise the next wait could end at this run's generation.
	r.Stop(0)
	snapshot.Directory = t.TempDir()
	require.NoError(t, os.RemoveAll(filepath.Join(original.Directory, "admin")))
	require.NoError(t, os.CopyFS(snapshot.Directory, os.DirFS(original.Directory)))
	n.switchToMinimalRelay()
	r.waitForNextGeneration()
	r.Stop(0)
	_, err = r.startConfig(snapshot)
	require.ErrorContains(t, err, "run its minimal relay instead")
}
