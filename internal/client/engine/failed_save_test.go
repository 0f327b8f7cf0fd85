package engine

import (
	"database/sql"
	"slices"
	"testing"

	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/knownissue"
)

// The trigger fails the write that follows the publication of the change, as a disk that has just filled does.
func TestKnownIssueMoveThatFailsToSaveTakesEffect(t *testing.T) {
	relays, alice, _ := startChat(t, 2)
	syncInTurn(alice)
	expected, err := alice.ListAddresses()
	requireNoError(t, err)
	database, err := sql.Open("sqlite", store.GetDatabasePath(alice.directory))
	requireNoError(t, err)
	defer func() { requireNoError(t, database.Close()) }()
	_, err = database.ExecContext(t.Context(),
		"CREATE TRIGGER refuse_change BEFORE INSERT ON state WHEN instr(CAST(NEW.value AS TEXT), '@relay2.test') BEGIN SELECT RAISE(ABORT, 'refused'); END")
	requireNoError(t, err)
	if _, err := alice.Move(t.Context(), relays.Domain(1), move.Options{}); err == nil {
		t.Fatal("Move succeeded, expected the failure of its save")
	}
	_, err = database.ExecContext(t.Context(), "DROP TRIGGER refuse_change")
	requireNoError(t, err)
	syncDevices(alice)
	actual, err := alice.ListAddresses()
	requireNoError(t, err)
	knownissue.ExpectFailure(t, slices.Equal(actual, expected), "the addresses are %v after a failed move, expected %v", actual, expected)
}
