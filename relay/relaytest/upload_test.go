package relaytest

import (
	"testing"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/release"
)

// A standby queries the destination before it sends, as any holder does after a failed attempt.
func TestQueryDoesNotFindARevisedVersionByTheEarlierCopy(t *testing.T) {
	relays := Start(t, 2, Options{})
	mover, contact := relays.CreateAccount(0), relays.CreateAccount(1)
	releaseUpload := func(upload api.Upload) {
		t.Helper()
		_, err := relays.API().PutUpload(t.Context(), mover, upload)
		relays.requireNoError(err)
		relays.WaitUntil("the holder has released the upload", func() bool {
			relays.Clock().Jump(10 * time.Second)
			return relays.GetStatus(0).IsSettled()
		})
	}
	announcer := NewAnnouncer(t, mover.Address)
	first := announcer.BuildUpload(certtest.InitialVersion, 0, contact.Address)
	releaseUpload(first)

	second := ReviseUpload(first, release.Release{Reference: release.Reference{Version: first.Version + 1}})
	second.Groups[0].Payload, second.IsStandby = announcer.BuildPayload(second.Version), true
	releaseUpload(second)
	if messageCount := len(relays.FetchMail(contact)); messageCount != 2 {
		t.Errorf("the contact has %d updates, expected one of each of the 2 versions", messageCount)
	}
}
