package engine

import (
	"testing"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/clock"
	"example.org/vostok/relay/relaytest"
)

func TestClockThatIsSetBeforeTheCommitDoesNotMisdateAChange(t *testing.T) {
	t.Parallel()
	const clockError = 365 * 24 * time.Hour
	relays, deviceClock := relaytest.Start(t, 1, relaytest.Options{}), clock.System()
	d := &testDevice{t: t, relays: relays}
	d.adoptClient(Create(t.Context(), t.TempDir(), relays.Domain(0), profile.Options{Network: relays.Network(), Clock: deviceClock}))

	deviceClock.Jump(clockError)
	measured := deviceClock.Mark()
	deviceClock.Jump(-clockError)
	change := account.Change{ID: "change", Added: []api.Credentials{profile.GenerateCredentials(relays.Domain(0))}}
	_, err := d.Moves.CommitChange(t.Context(), change, -clockError, measured)
	requireNoError(t, err)

	a, err := d.Records.ReadAccount()
	requireNoError(t, err)
	if skew := a.State.Changes[1].Time.Time().Sub(relays.Clock().Now()).Abs(); skew > time.Hour {
		t.Errorf("the change is dated %v away from the relay's time", skew)
	}
}
