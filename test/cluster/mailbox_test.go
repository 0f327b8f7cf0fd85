package cluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/relay/relaytest"
)

// buildMail returns a message of about size bytes that has the form of an encrypted one.
func buildMail(from address.Address, size int) []byte {
	var packets []byte
	for _, packet := range []struct{ tag, version, length int }{{1, 3, 94}, {18, 1, size * 57 / 78}} {
		body := make([]byte, packet.length)
		_, _ = rand.Read(body) // crypto/rand.Read never fails.
		body[0] = byte(packet.version)
		packets = append(append(packets, 0xc0|byte(packet.tag), 0xff, byte(len(body)>>24), byte(len(body)>>16), byte(len(body)>>8), byte(len(body))), body...)
	}
	var message bytes.Buffer
	fmt.Fprintf(&message, "From: <%s>\r\nTo: hidden-recipients:;\r\nSubject: [...]\r\nMessage-ID: <%s@localhost>\r\nMIME-Version: 1.0\r\n", from, rand.Text())
	message.WriteString("Content-Type: multipart/encrypted; protocol=\"application/pgp-encrypted\"; boundary=\"b\"\r\n\r\n" +
		"--b\r\nContent-Type: application/pgp-encrypted\r\n\r\nVersion: 1\r\n\r\n" +
		"--b\r\nContent-Type: application/octet-stream\r\n\r\n-----BEGIN PGP MESSAGE-----\r\n\r\n")
	for line := range slices.Chunk(packets, 57) {
		message.WriteString(base64.StdEncoding.EncodeToString(line) + "\r\n")
	}
	message.WriteString("-----END PGP MESSAGE-----\r\n\r\n--b--\r\n")
	return message.Bytes()
}

// testMailbox is an account with the mail that it has sent to itself.
type testMailbox struct {
	Login    api.Credentials
	Messages [][]byte
}

func (w *workload) fillMailbox(box *testMailbox, count, size int) {
	for range count {
		message := buildMail(box.Login.Address, size)
		w.retry(func(ctx context.Context) error {
			return relaytest.SubmitMail(ctx, w.network, box.Login, message, box.Login.Address)
		})
		box.Messages = append(box.Messages, message)
	}
}

// countMissing returns the number of box's messages that a fetch does not return.
func (w *workload) countMissing(box *testMailbox) (count int, err error) {
	fetched, err := relaytest.FetchMail(w.t.Context(), w.network, box.Login)
	for _, message := range box.Messages {
		if !slices.ContainsFunc(fetched, func(raw []byte) bool { return extractCiphertext(raw) == extractCiphertext(message) }) {
			count++
		}
	}
	return count, err
}

func (w *workload) waitUntilComplete(box *testMailbox) {
	w.t.Helper()
	waitUntil(w.t, func() error {
		count, err := w.countMissing(box)
		if err == nil && count > 0 {
			err = fmt.Errorf("%s lacks %d of %d messages", box.Login.Address, count, len(box.Messages))
		}
		return err
	})
}
