package move

import (
	"crypto/rand"
	"testing"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/relay/relaytest"
)

func TestClockThatIsSetBeforeTheCommitDoesNotMisdateAChange(t *testing.T) {
	const clockError = 365 * 24 * time.Hour
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	relays, deviceClock := relaytest.Start(t, 1, relaytest.Options{}), clock.System()
	device := profile.New(types.Options{Network: relays.Network(), Clock: deviceClock})
	moves := &Service{Profile: device, Records: &records.Service{Profile: device}}
	login, now := relays.CreateAccount(0), deviceClock.Now()
	identity, err := cert.Generate(rand.Reader, now)
	requireSuccess(err)
	device.Identity, device.DeviceID = identity, profile.GenerateDeviceID()
	requireSuccess(device.CreateStore(t.Context(), t.TempDir(), func(tx *store.Tx) error {
		return moves.Records.InitializeAccount(tx, []store.Mailbox{{Address: login.Address, Password: login.Password}}, nil, uint32(now.Unix()))
	}))
	defer func() { requireSuccess(device.Close()) }()

	deviceClock.Jump(clockError)
	measured := deviceClock.Mark()
	deviceClock.Jump(-clockError)
	change := account.Change{ID: "change", Added: []api.Credentials{profile.GenerateCredentials(relays.Domain(0))}}
	_, err = (&reconciliation{Service: moves, proxy: moves.Records.NewRecordProxy()}).commitChange(t.Context(), change, -clockError, measured)
	requireSuccess(err)

	a, err := moves.Records.ReadAccount()
	requireSuccess(err)
	if skew := a.State.Changes[1].Time.Time().Sub(relays.Clock().Now()).Abs(); skew > time.Hour {
		t.Errorf("the change is dated %v away from the relay's time", skew)
	}
}
