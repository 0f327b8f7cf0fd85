package announce

import (
	"testing"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/knownissue"
)

func TestKnownIssueConcurrentChangesShareAVersion(t *testing.T) {
	first, second := newMovedAccount(t, 0).State, newMovedAccount(t).State
	if err := second.AddChange(account.Change{ID: "concurrent", Time: account.NewTimestamp(firstMoveAt), Added: []api.Credentials{{Address: "user@second.test"}}}); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, first.Version() != second.Version(), "%v and %v both have version %d", first.ListAddresses(), second.ListAddresses(), first.Version())
}
