package engine

import (
	"testing"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
)

func TestSearchFoldsAFinalSigma(t *testing.T) {
	bob := certtest.NewUser(t, "bob@relay2.test")
	d, texts := newOfflineDevice(t, bob), []string{"οδος", "ΟΔΟΣ"}
	for _, text := range texts {
		d.receiveMail(d.buildChat(bob, bob.Certificate, pgpmime.Message{Text: text}))
	}
	for _, text := range texts {
		if matches, err := d.ListMessages(types.MessageQuery{Search: text}); err != nil || len(matches) != 2 {
			t.Errorf("%s has %d matches, expected 2; error %v", text, len(matches), err)
		}
	}
}
