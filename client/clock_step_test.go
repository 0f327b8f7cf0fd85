package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
)

func TestClockThatIsSetDuringAMoveShiftsNeitherVersionNorRelease(t *testing.T) {
	for name, isClockReadable := range map[string]bool{"relays tell the time": true, "only the sign-up does": false} {
		t.Run(name, func(t *testing.T) {
			f := startMoveFixture(t, 2)
			deviceClock := clock.System()
			f.deviceClock = deviceClock
			mover := f.createUser(0)
			f.deviceClock = nil
			contact := f.createContactOf(mover, 0)
			var hasStepped atomic.Bool
			mover.setIntercept(func(request *http.Request, next http.RoundTripper) (*http.Response, error) {
				if request.URL.Path == api.PathInfo && !isClockReadable && hasStepped.Load() {
					return nil, errInjected
				}
				if request.URL.Path == api.PathAccount && !hasStepped.Swap(true) {
					deviceClock.Jump(10 * 365 * 24 * time.Hour)
				}
				return next.RoundTrip(request)
			})
			moved := f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
			if skew := time.Unix(int64(moved.Version), 0).Sub(f.Clock().Now()).Abs(); skew > time.Hour {
				t.Errorf("the version is %v away from the relays' time", skew)
			}
			if remaining := mover.requireStatus().ReleaseAt.Sub(deviceClock.Now()); remaining < 5*time.Minute || remaining > 12*time.Minute {
				t.Errorf("the release is in %v, expected about 12 minutes", remaining)
			}
			f.releaseAll()
			contact.requireList(mover, moved, 1)
		})
	}
}

func TestClockIsMeasuredOnOtherRelaysWhileTheFirstHangs(t *testing.T) {
	f := startMoveFixture(t, 5)
	mover := f.createUser(0)
	f.createContactOf(mover, 0)
	mover.refusePath(api.PathUploads) // The device's clock then decides the hold.
	_, err := mover.Move(t.Context(), f.Domain(1), client.MoveOptions{})
	f.requireSuccess(err)
	var answerCount atomic.Int32
	mover.setIntercept(func(request *http.Request, next http.RoundTripper) (*http.Response, error) {
		if request.URL.Path != api.PathInfo {
			return next.RoundTrip(request)
		}
		if request.URL.Hostname() == f.Domain(1) {
			<-request.Context().Done()
			return nil, request.Context().Err()
		}
		response, err := next.RoundTrip(request)
		if err == nil {
			answerCount.Add(1)
		}
		return response, err
	})
	if err := mover.Sync(t.Context()); err != nil || answerCount.Load() == 0 {
		t.Errorf("%d record relays told the time, expected at least 1; error %v", answerCount.Load(), err)
	}
}

func TestUnconfirmedClockDatesNoChangeFarAhead(t *testing.T) {
	for clockError, isAccepted := range map[time.Duration]bool{time.Hour: true, 365 * 24 * time.Hour: false} {
		t.Run(clockError.String(), func(t *testing.T) {
			f := startMoveFixture(t, 3)
			f.deviceClock = clock.System()
			mover := f.createUser(0)
			added := f.requireQueued(mover.AddAddress(t.Context(), f.Domain(1)))
			f.deviceClock.Jump(clockError)
			mover.refusePath(api.PathPrefix)
			if _, err := mover.RemoveAddress(t.Context(), added.Address.String()); (err == nil) != isAccepted {
				t.Fatalf("the removal without a network returned %v, expected success: %t", err, isAccepted)
			}
			if isAccepted {
				return
			}
			mover.setIntercept(nil)
			removed := f.requireQueued(mover.RemoveAddress(t.Context(), added.Address.String()))
			if skew := time.Unix(int64(removed.Version), 0).Sub(f.Clock().Now()).Abs(); skew > time.Hour {
				t.Errorf("the version is %v away from the relays' time", skew)
			}
		})
	}
}
