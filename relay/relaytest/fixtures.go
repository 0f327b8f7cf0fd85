package relaytest

import (
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
)

// NewMail returns a new chat message from an address, encrypted to the key that
// certtest.NewUser derives for that address.
func NewMail(t testing.TB, from address.Address) []byte {
	t.Helper()
	user := certtest.NewUser(t, from)
	message, err := pgpmime.Encrypt(user.Identity, user.Certificate, []*cert.Certificate{user.Certificate},
		pgpmime.Message{From: from, MessageID: pgpmime.NewMessageID(), Date: time.Now(), Text: "test"})
	if err != nil {
		t.Fatal(err)
	}
	return message
}
