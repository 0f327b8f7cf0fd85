package relay_test

import (
	"testing"

	"example.org/vostok/internal/api"
	"example.org/vostok/relay/relaytest"
)

func TestUploadWithCleartextPacketsIsRefused(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	mover, contact := relays.CreateAccount(0), relays.CreateAccount(0)
	for name, corrupt := range map[string]func(*api.Group){
		"payload":    func(group *api.Group) { group.Payload = []byte("cleartext") },
		"key packet": func(group *api.Group) { group.Recipients[0].KeyPacket = []byte("cleartext") },
	} {
		upload := relaytest.NewAnnouncer(t, mover.Address).BuildUpload(1, 0, contact.Address)
		corrupt(&upload.Groups[0])
		if _, err := relays.API().PutUpload(t.Context(), mover, upload); !api.HasCode(err, api.CodeInvalidRequest) {
			t.Errorf("an invalid %s returned %v, expected invalid_request", name, err)
		}
	}
}
