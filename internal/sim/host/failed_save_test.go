package host

import (
	"database/sql"
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/observe"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/scenario"
	"example.org/vostok/relay/relaytest"
)

// omissionCounter is a World that counts the ChangeOmitted events.
type omissionCounter struct {
	*Host
	count int
}

func (c *omissionCounter) Append(event history.Event) {
	if event.Kind == history.ChangeOmitted {
		c.count++
	}
}

// callbackWriter is called for each write.
type callbackWriter func()

func (w callbackWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}

// The profile refuses the new mailbox after the publication of a move, and adopts the move before the retry.
func TestChangeWhoseSaveFailedIsNotOmitted(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	relays, directory := relaytest.Start(t, 2, relaytest.Options{}), t.TempDir()
	mover, err := client.Create(ctx, directory, population.FormatRelayDomain(1), client.Options{Network: relays.Network()})
	require.NoError(t, err)
	defer func() { require.NoError(t, mover.Close()) }()
	database, err := sql.Open("sqlite", store.GetDatabasePath(directory))
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	_, err = database.ExecContext(ctx, "CREATE TRIGGER refuse_mailbox BEFORE INSERT ON mailboxes WHEN NEW.address LIKE '%@relay2.test' BEGIN SELECT RAISE(ABORT, 'refused'); END")
	require.NoError(t, err)

	h := openSeedingHost(t, loadPopulation(t))
	h.network = relays.Network()
	omissions, hasRetried := &omissionCounter{Host: h}, false
	adoptChange := sync.OnceFunc(func() {
		_, err := database.ExecContext(ctx, "DROP TRIGGER refuse_mailbox")
		require.NoError(t, err)
		require.NoError(t, mover.Sync(ctx))
		hasRetried = true
	})
	// The device logs only before a retry.
	d := &device{host: h, client: mover, recorder: &observe.Recorder{World: omissions}, logger: slog.New(slog.NewTextHandler(callbackWriter(adoptChange), nil))}
	change := population.Change{Action: scenario.ActionMove, Relay: 2, Relays: []int{2}}
	if require.NoError(t, d.performChange(ctx, change)); !hasRetried || omissions.count != 0 {
		t.Fatalf("hasRetried is %t with %d omissions, expected a retry and no omission", hasRetried, omissions.count)
	}
	if require.NoError(t, d.performChange(ctx, change)); omissions.count != 1 {
		t.Errorf("a call that changes nothing gives %d omissions, expected 1", omissions.count)
	}
}
