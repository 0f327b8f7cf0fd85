package engine

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/outgoing"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// The tunnel gives the reply of a relay whose queue for the other address is full, which takes 256 MiB.
func TestMailToSiblingsLeavesOutAnOwnAddressWhoseQueueIsFull(t *testing.T) {
	relays, laptop, _ := startChat(t, 3)
	_, err := laptop.AddAddress(t.Context(), relays.Domain(2))
	require.NoError(t, err)
	laptop.Submitter.Tunnel = func(_ context.Context, _ profile.Address, _, _ string, body []byte) (int, []byte, error) {
		var request api.MessageRequest
		if err := json.Unmarshal(body, &request); err != nil || len(request.Recipients) < 2 {
			return 0, nil, errors.New("no open connection")
		}
		reply, err := json.Marshal(api.MessageResult{Code: 452, Text: "4.3.1 full, " + api.FormatLaggingDomains([]string{relays.Domain(0)})})
		return http.StatusOK, reply, err
	}
	laptop.Submitter.Close()
	mail, err := profile.Read(laptop.Profile, func(tx *store.Tx) (outgoing.Mail, error) {
		return laptop.Outgoing.NewSiblingMail(tx, outgoing.ContactSyncFormat, []byte("[]"), nil)
	})
	require.NoError(t, err)

	count := len(relays.FetchMail(laptop.getFirstLogin()))
	_, _, err = laptop.Outgoing.SubmitMail(t.Context(), mail)
	require.NoError(t, err)
	require.Equal(t, relays.Domain(2), laptop.getFirstLogin().Address.Domain())
	relays.WaitUntil("the other address has the mail", func() bool { return len(relays.FetchMail(laptop.getFirstLogin())) > count })
}
