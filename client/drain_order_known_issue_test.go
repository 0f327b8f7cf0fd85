package client_test

import (
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

// The relay has no order key for a password that drainorder.IsGeneratedPassword rejects.
func TestKnownIssueMoveIsQueuedAlthoughItsDrainOrderIsIgnored(t *testing.T) {
	f := startMoveFixture(t, 2)
	oldLogin := api.Credentials{Address: address.Address("abcdefghi@" + f.Domain(0)), Password: "MFMWPRRTGWDFNPONEPFGDGSTBYRIMUDP"}
	_, err := f.API().CreateAccount(t.Context(), oldLogin)
	f.requireSuccess(err)
	mover := f.seedUserWithLogin(oldLogin, nil)
	f.Stop(0)
	f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
	f.Restart(0)
	f.Clock().Jump(time.Hour)
	f.WaitUntil("the order has arrived", func() bool { return len(f.FetchMail(oldLogin)) > 0 })
	f.WaitUntilSettled()
	if status, err := f.API().GetDrain(t.Context(), oldLogin); !api.HasCode(err, api.CodeNotFound) {
		t.Fatalf("the drain is %+v with error %v, expected none while the issue is open", status, err)
	}

	mover.requireSync()
	if status, err := f.API().GetDrain(t.Context(), oldLogin); err != nil || status.EndsIn == 0 {
		t.Errorf("after a sync, the drain is %+v with error %v, expected one that has started", status, err)
	}
}
