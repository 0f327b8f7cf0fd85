package ledger

import (
	"testing"

	"example.org/vostok/internal/api"
)

func TestOutageOverridesTheConnectionThatAnOlderRelayReports(t *testing.T) {
	var destination Destination
	if destination.Apply(api.Destination{IsConnected: true, DownFor: new(api.Duration(day))}, now); !destination.IsDead {
		t.Errorf("the destination is %+v, expected a dead one", destination)
	}
}
