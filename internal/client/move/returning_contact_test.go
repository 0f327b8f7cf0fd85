package move_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/simtest"
)

func TestSiblingSendsTheUpdateToADeletedContactWhoWrites(t *testing.T) {
	simtest.RunText(t, network+"user alice old devices=2 offline\ncontacts alice carol\n", simtest.Options{Script: func(w *simtest.World) {
		err := w.UseClient("alice.0", func(_ context.Context, profile *client.Client) error {
			contact, err := profile.FindContact("carol")
			return errors.Join(err, profile.DeleteContact(contact.Fingerprint))
		})
		if err != nil {
			t.Error(err)
		}
		runSteps(t, w, "move alice.0 new")
		time.Sleep(16 * time.Minute)
		runSteps(t, w, "sync alice.0", "send carol alice")
		time.Sleep(time.Minute)
		runSteps(t, w, "sync alice.1", "sync alice.1")
		time.Sleep(20 * time.Minute)
		runSteps(t, w, "sync carol")
		requireContactDomain(t, w, "carol", "new")
	}})
}
