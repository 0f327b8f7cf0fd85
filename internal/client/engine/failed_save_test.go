package engine

import (
	"database/sql"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/store"
)

// The trigger fails the write that follows the publication of the change, as a disk that has just filled does.
func TestMoveThatOnlyTheRelaysHaveSavedSucceeds(t *testing.T) {
	relays, alice, _ := startChat(t, 2)
	syncInTurn(alice)
	database, err := sql.Open("sqlite", store.GetDatabasePath(alice.directory))
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	_, err = database.ExecContext(t.Context(),
		"CREATE TRIGGER refuse_change BEFORE INSERT ON state WHEN NEW.name = 'account' AND instr(CAST(NEW.value AS TEXT), '@relay2.test') BEGIN SELECT RAISE(ABORT, 'refused'); END")
	require.NoError(t, err)
	result, err := alice.Move(t.Context(), relays.Domain(1), types.MoveOptions{})
	if err != nil || result.State != types.ChangeStateSaved || !strings.Contains(result.Problem, "could not store it") {
		t.Fatalf("Move = %+v, %v; expected the state saved and the failure of the profile", result, err)
	}
	_, err = database.ExecContext(t.Context(), "DROP TRIGGER refuse_change")
	require.NoError(t, err)
	syncDevices(alice)
	actual, err := alice.ListAddresses()
	require.NoError(t, err)
	if !slices.Equal(actual, result.Addresses) || actual[0].Domain() != relays.Domain(1) {
		t.Errorf("the addresses are %v, expected %v on %s", actual, result.Addresses, relays.Domain(1))
	}
}

// The trigger fails the write of the proposal, so no relay may learn the change.
func TestMoveThatCannotBeProposedHasNoEffect(t *testing.T) {
	relays, alice, _ := startChat(t, 2)
	syncInTurn(alice)
	database, err := sql.Open("sqlite", store.GetDatabasePath(alice.directory))
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	_, err = database.ExecContext(t.Context(),
		"CREATE TRIGGER refuse_change BEFORE INSERT ON state WHEN instr(CAST(NEW.value AS TEXT), '@relay2.test') BEGIN SELECT RAISE(ABORT, 'refused'); END")
	require.NoError(t, err)
	if result, err := alice.Move(t.Context(), relays.Domain(1), types.MoveOptions{}); err == nil || !strings.Contains(err.Error(), "refused") {
		t.Fatalf("Move = %+v, %v; expected the failure of the profile", result, err)
	}
	_, err = database.ExecContext(t.Context(), "DROP TRIGGER refuse_change")
	require.NoError(t, err)
	syncDevices(alice)
	alice.requireDomains(relays.Domain(0))
}
