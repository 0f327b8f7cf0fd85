package records

import (
	"testing"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert/certtest"
)

// Anyone can read a record by its key, so a shared key would show one host all the others.
func TestFallbackRecordHasAKeyPerHost(t *testing.T) {
	service := &Service{Profile: &profile.Profile{Identity: certtest.NewUser(t, "user@relay.test").Identity, Clock: clock.System()}}
	proxy := service.NewRecordProxy()
	proxy.isFallback = true
	round := recordSync{proxy: proxy, keys: service.deriveAccountRecord()}
	operations := []api.RecordOperation{{Relay: "first.test", IfSequence: new(uint64)}, {Relay: "second.test", IfSequence: new(uint64)}}
	if err := round.attachWrites(operations, &account.State{}); err != nil {
		t.Fatal(err)
	}
	for _, operation := range operations {
		keys := round.getKeys("first.test")
		if _, err := operation.Write.Open(keys.signer.Key(), keys.encryptionKey); (err == nil) != (operation.Relay == "first.test") {
			t.Errorf("opening the record of %s with the keys of first.test returned %v", operation.Relay, err)
		}
	}
}
