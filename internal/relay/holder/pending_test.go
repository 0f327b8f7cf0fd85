package holder

import (
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

func TestPendingNamesTheDomainsOfTheRemainingRecipients(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const deferring, dead, reachable = "user@" + fixtureDomain, "user@relay3.test", "user@relay4.test"
		f.synchronize(func() { f.waitCauses = map[address.Address]api.DeliveryCause{deferring: api.CauseMailboxFull} })
		f.setDown(func(domain string) bool { return domain == "relay3.test" })
		upload := f.buildUpload(0, 3, time.Minute)
		for index, recipient := range []address.Address{deferring, dead, reachable} {
			upload.Groups[0].Recipients[index].Address = recipient
		}
		_, err := f.holder.Put(t.Context(), formatOwner(0), upload)
		require.NoError(f.t, err)
		for ; f.countDeliveries() == 0; time.Sleep(10 * time.Millisecond) {
			if stats, pending := f.holder.GetStats(), f.holder.GetPending(); stats.Held+pending.ActiveCount != 1 {
				t.Fatalf("before its delivery, the upload is neither held nor active: %+v, %+v", stats, pending)
			}
		}
		time.Sleep(20 * time.Minute)
		for f.holder.GetPending().ActiveCount > 0 { // The deferred recipient is being retried.
			time.Sleep(time.Second)
		}
		expected := Pending{Domains: []string{"relay3.test"}, DecliningDomains: []string{fixtureDomain}}
		if actual := f.holder.GetPending(); !reflect.DeepEqual(actual, expected) {
			t.Errorf("GetPending = %+v, expected %+v", actual, expected)
		}
	})
}
