package relay_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/witness"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// witnessedRelay is the first of two relays. The second is its witness.
type witnessedRelay struct {
	*relaytest.Network
	t          *testing.T
	login      api.Credentials
	generation uint64
}

func startWitnessedRelay(t *testing.T) *witnessedRelay {
	t.Parallel()
	r := &witnessedRelay{t: t}
	r.Network = relaytest.Start(t, 2, relaytest.Options{ConfigureOptions: func(_ int, options *relay.Options) {
		options.ClusterListener, options.DialNode = newClosedNodeNetwork(t)
		options.WitnessTimeout = time.Minute // A busy machine must not make the witness look silent.
	}})
	r.login = r.CreateAccount(0)
	r.waitForNextGeneration()
	return r
}

// newClosedNodeNetwork lets a relay grow without ever reaching another node.
func newClosedNodeNetwork(t *testing.T) (net.Listener, network.DialFunc) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return socket, func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
}

func (r *witnessedRelay) waitForNextGeneration() {
	r.t.Helper()
	previous := r.generation
	r.WaitUntil("the witness has a new generation", func() bool {
		r.generation = r.Server(0).ReadWitnessedGeneration(r.t.Context(), r.API(), r.Domain(1))
		return r.generation > previous
	})
}

// copyDirectory restarts the relay, and returns a function that stops it and puts the copy back.
func (r *witnessedRelay) copyDirectory() (rollBack func()) {
	directory, copied := r.Config(0).Directory, r.t.TempDir()
	r.Stop(0)
	require.NoError(r.t, errors.Join(os.RemoveAll(filepath.Join(directory, "admin")), os.CopyFS(copied, os.DirFS(directory))))
	r.Restart(0)
	r.waitForNextGeneration()
	return func() {
		r.Stop(0)
		require.NoError(r.t, errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(copied))))
	}
}

func (r *witnessedRelay) grow() {
	_, err := r.Server(0).Grow([relay.NodeCount]string{"node1.test:7400", "node2.test:7400", "node3.test:7400"})
	require.NoError(r.t, err)
	r.waitForNextGeneration()
}

// startDirectly starts the relay on ports of its own.
func (r *witnessedRelay) startDirectly() (*relay.Server, error) { return r.startConfig(r.Config(0)) }

func (r *witnessedRelay) startConfig(config relay.Config) (*relay.Server, error) {
	options := relay.Options{Network: r.Network.Network(), Listeners: map[network.Service]net.Listener{}}
	options.WitnessTimeout = time.Minute // A busy machine must not make the witness look silent.
	for _, service := range network.Services() {
		options.Listeners[service], _ = newClosedNodeNetwork(r.t)
	}
	return relay.Start(r.t.Context(), config, options)
}

func TestCopyFromBeforeTheGrowthDoesNotStartUntilItIsDetached(t *testing.T) {
	r := startWitnessedRelay(t)
	rollBack := r.copyDirectory()
	r.grow()
	before := r.GetLastCursor(r.login)
	rollBack()
	if _, err := r.startDirectly(); !errors.Is(err, witness.ErrSuperseded) {
		t.Fatalf("Start returned %v, expected ErrSuperseded", err)
	}
	if err := relay.Detach(r.Config(0).Directory); err == nil || !strings.Contains(err.Error(), "--accept-loss") {
		t.Fatalf("Detach returned %v, expected it to require --accept-loss", err)
	}
	require.NoError(t, relay.Detach(r.Config(0).Directory, relay.AcceptLoss))
	for range 2 {
		r.Restart(0)
		r.waitForNextGeneration()
	}
	if after := r.GetLastCursor(r.login); after.UID <= before.UID {
		t.Errorf("the cursor went from %+v to %+v, expected a skip", before, after)
	}
}

func TestCopyFromBeforeTheGrowthStopsWhenItsWitnessReturns(t *testing.T) {
	r := startWitnessedRelay(t)
	rollBack := r.copyDirectory()
	r.grow()
	rollBack()
	r.Stop(1)
	started, err := r.startDirectly()
	require.NoError(t, err)
	r.Restart(1)
	r.WaitUntil("the copy stops", func() bool {
		r.Clock().Jump(time.Minute)
		select {
		case <-started.Done():
			return true
		default:
			return false
		}
	})
	if err := started.Close(); !errors.Is(err, witness.ErrSuperseded) {
		t.Errorf("Close returned %v, expected ErrSuperseded", err)
	}
}

func TestBackupFromBeforeTheGrowthCanBeRestored(t *testing.T) {
	r := startWitnessedRelay(t)
	restore := backUpRelay(t, r.Network)
	r.grow()
	restore()
	r.waitForNextGeneration()
	submitMails(t, r.Network, r.login, 1)
}

func TestRelayThatHasShrunkStartsAgain(t *testing.T) {
	r := startWitnessedRelay(t)
	r.grow()
	before := r.GetLastCursor(r.login)
	_, err := r.Server(0).Shrink(t.Context(), relay.ShrinkOptions{OnlyIfGrowing: true})
	require.NoError(t, err)
	r.Restart(0)
	if after := r.GetLastCursor(r.login); after != before {
		t.Errorf("the cursor went from %+v to %+v, expected no change", before, after)
	}
}

func TestRestoreOnAnotherMachineContinuesAboveEarlierRestores(t *testing.T) {
	r := startWitnessedRelay(t)
	restore := backUpRelay(t, r.Network)
	for range 3 {
		requireCursorContinues(t, r.Network, r.login, func() { restore(t.TempDir()) })
		r.waitForNextGeneration()
	}
}

func TestOldDiskCopyActsAsARestore(t *testing.T) {
	r := startWitnessedRelay(t)
	rollBack := r.copyDirectory()
	submitMails(t, r.Network, r.login, 3)
	before := r.GetLastCursor(r.login)
	rollBack()
	r.Restart(0)
	skipped := r.GetLastCursor(r.login)
	r.Restart(0)
	if after := r.GetLastCursor(r.login); skipped.UID <= before.UID || after != skipped {
		t.Errorf("the cursor went from %+v to %+v and %+v, expected one skip", before, skipped, after)
	}
}

func TestOldDiskCopySkipsUIDsWhenItsWitnessReturns(t *testing.T) {
	r := startWitnessedRelay(t)
	rollBack := r.copyDirectory()
	submitMails(t, r.Network, r.login, 3)
	before := r.GetLastCursor(r.login)
	rollBack()
	r.Stop(1)
	r.Restart(0)
	r.Restart(1)
	r.WaitUntil("the copy has continued above the generation of its witness", func() bool {
		r.Clock().Jump(time.Minute)
		return r.Server(0).ReadWitnessedGeneration(t.Context(), r.API(), r.Domain(1)) > r.generation
	})
	if after := r.GetLastCursor(r.login); after.UID <= before.UID {
		t.Errorf("the cursor went from %+v to %+v, expected a skip", before, after)
	}
}

func TestNewStoreWithTheKeysOfThreeNodesServes(t *testing.T) {
	r := startWitnessedRelay(t)
	rollBack := r.copyDirectory()
	r.grow()
	rollBack()
	storeDirectory := filepath.Join(r.Config(0).Directory, "store")
	require.NoError(t, errors.Join(os.RemoveAll(storeDirectory), os.Remove(storeDirectory+".created")))
	for range 2 {
		r.Restart(0)
		r.waitForNextGeneration()
	}
	submitMails(t, r.Network, r.CreateAccount(0), 1)
}

func TestBackupFromBeforeMinimizeIsSealedAtItsStart(t *testing.T) {
	r := startWitnessedRelay(t)
	closing, original := closingNetwork{Network: r.Network, t: t, owner: r.login}, r.Config(0)
	closing.announceShutdown(40 * day)
	var archive bytes.Buffer
	_, err := relay.Backup(t.Context(), original.Directory, &archive)
	require.NoError(t, err)
	closing.switchToMinimalRelay()
	r.waitForNextGeneration()
	r.Stop(0)
	require.NoError(t, os.RemoveAll(original.Directory))
	_, err = relay.Restore(t.Context(), original.Directory, &archive)
	require.NoError(t, err)
	for range 2 {
		if _, err := r.startConfig(original); err == nil || !strings.Contains(err.Error(), "run its minimal relay instead") {
			t.Fatalf("Start returned %v, expected the seal", err)
		}
	}
	require.NoError(t, os.Remove(filepath.Join(original.Directory, "minimized")))
	started, err := r.startConfig(original)
	require.NoError(t, err)
	require.NoError(t, started.Close())
}

func TestWitnessesDoNotSealAnOriginalWhoseSealIsDeleted(t *testing.T) {
	r := startWitnessedRelay(t)
	closing, original := closingNetwork{Network: r.Network, t: t, owner: r.login}, r.Config(0)
	closing.announceShutdown(40 * day)
	closing.switchToMinimalRelay()
	r.waitForNextGeneration()
	r.Stop(0)
	require.NoError(t, os.Remove(filepath.Join(original.Directory, "minimized")))
	started, err := r.startConfig(original)
	require.NoError(t, err)
	require.NoError(t, started.Close())
}
