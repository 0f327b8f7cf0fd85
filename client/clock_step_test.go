package client_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
)

func TestClockThatIsSetDuringAMoveShiftsNeitherVersionNorRelease(t *testing.T) {
	for name, path := range map[string]string{"sign-up": api.PathAccount, "failing upload": api.PathAnnouncements} {
		t.Run(name, func(t *testing.T) {
			f := startMoveFixture(t, 2)
			deviceClock := clock.System()
			f.deviceClock = deviceClock
			mover := f.createUser(0)
			f.deviceClock = nil
			contact := f.createContactOf(mover, 0)
			var hasStepped atomic.Bool
			mover.setIntercept(func(request *http.Request, next http.RoundTripper) (*http.Response, error) {
				if strings.HasPrefix(request.URL.Path, path) && !hasStepped.Swap(true) {
					if deviceClock.Jump(10 * 365 * 24 * time.Hour); path == api.PathAnnouncements {
						return nil, errInjected
					}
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
