package notice

import (
	"bytes"
	"io"
	"net/mail"
	"strings"
)

// ParseDamage is [Parse] for the mail of [FormatDamage]. text is its body, on one line.
func ParseDamage(domain string, raw []byte) (text string, isDamage bool) {
	const maxTextBytes = 1000
	message, err := mail.ReadMessage(bytes.NewReader(raw))
	if err != nil || message.Header.Get("Subject") != "A message was damaged" {
		return "", false
	}
	if from, err := mail.ParseAddress(message.Header.Get("From")); err != nil || from.Address != Sender(domain).String() {
		return "", false
	}
	body, _ := io.ReadAll(io.LimitReader(message.Body, maxTextBytes)) // It is in memory.
	return strings.Join(strings.Fields(string(body)), " "), true
}
