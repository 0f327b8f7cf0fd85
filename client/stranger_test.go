package client_test

import (
	"testing"

	"example.org/vostok/client"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgpmime"
)

func TestDeletedMessageMakesNoStrangerEligible(t *testing.T) {
	f := startMoveFixture(t, 3)
	user, stranger := f.createUser(0), f.createStaleContact("stranger@relay3.test")
	recipient := f.parseCertificate(user.ExportContact())
	text := pgpmime.Message{From: stranger.Address, To: recipient.RelayList().Addresses, MessageID: pgpmime.NewMessageID(), Date: f.Clock().Now(), Text: "text"}
	deletion := text
	deletion.MessageID, deletion.Headers = pgpmime.NewMessageID(), map[string]string{"chat-delete": text.MessageID}
	for _, message := range []pgpmime.Message{text, deletion} {
		mail, err := pgpmime.Encrypt(stranger.Identity, stranger.Certificate, []*cert.Certificate{recipient}, message)
		f.requireSuccess(err)
		f.requireSuccess(f.SubmitMail(stranger.login, mail, message.To...))
	}
	f.requireUpdateCount(user, stranger, 0)
	if messages, err := user.ListMessages(client.MessageQuery{}); err != nil || len(messages) > 0 {
		t.Fatalf("ListMessages returned %d messages and the error %v, expected neither", len(messages), err)
	}
	_, err := user.Move(t.Context(), f.Domain(1), client.MoveOptions{Now: true})
	f.requireSuccess(err)
	f.WaitUntilSettled()
	if count := len(f.FetchMail(stranger.login)); count != 0 {
		t.Errorf("the stranger has %d updates, expected 0", count)
	}
}
