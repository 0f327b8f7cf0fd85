// Package dsn writes and reads delivery status notifications (RFC 3464).
//
// A relay puts one in the sender's mailbox when submitted mail fails or is
// delayed. They are cleartext, so a client may trust one only as far as it
// trusts the relay of the mailbox in which it arrived.
package dsn

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/mail"
	"net/textproto"
	"strings"
	"time"

	"example.org/vostok/internal/address"
)

// SenderLocalPart is the local part of the From address of a notification.
const SenderLocalPart = "mailer-daemon"

// maxFieldBytes keeps every line under the limit of RFC 5322 section 2.1.1.
const maxFieldBytes = 500

// ErrNotReport is returned by Parse for any other kind of message.
var ErrNotReport = errors.New("message is not a delivery status notification")

// Action says what happened to one recipient (RFC 3464 section 2.3.3).
type Action string

// The actions that a relay reports.
const (
	// Failed means that the relay has stopped trying.
	Failed Action = "failed"
	// Delayed means that the relay keeps trying.
	Delayed Action = "delayed"
)

// Recipient is the status of one recipient.
type Recipient struct {
	Address address.Address
	Action  Action
	// Status is an enhanced status code (RFC 3463), such as "5.1.1".
	Status string
	// Diagnostic is the remote server's reply or the connection error.
	Diagnostic string
}

// Report is the content of one notification.
type Report struct {
	// MessageID is the outer Message-ID of the original message, without
	// angle brackets.
	MessageID  string
	Recipients []Recipient
}

// Format returns the message with which sender's relay notifies sender.
func Format(report Report, sender address.Address, date time.Time) []byte {
	return FormatFrom(sender.Domain(), report, sender, date)
}

// FormatFrom returns the message with which the relay at domain notifies sender.
func FormatFrom(domain string, report Report, sender address.Address, date time.Time) []byte {
	token := rand.Text()
	messageID := SanitizeText(report.MessageID)
	subject := "Delayed Mail (still being retried)"
	var summary, status strings.Builder
	for _, recipient := range report.Recipients {
		if recipient.Action == Failed {
			subject = "Undelivered Mail Returned to Sender"
		}
		diagnostic := SanitizeText(recipient.Diagnostic)
		fmt.Fprintf(&summary, "Delivery to <%s> %s: %s\n", recipient.Address, recipient.Action, diagnostic)
		fmt.Fprintf(&status, "\nFinal-Recipient: rfc822; %s\nAction: %s\nStatus: %s\nDiagnostic-Code: smtp; %s\n",
			recipient.Address, recipient.Action, recipient.Status, diagnostic)
	}
	lines := []string{
		"From: Mail Delivery System <" + SenderLocalPart + "@" + domain + ">",
		"To: <" + sender.String() + ">",
		"Subject: " + subject,
		"Date: " + date.UTC().Format(time.RFC1123Z),
		"Message-ID: <" + token + "@" + domain + ">",
		"Auto-Submitted: auto-replied",
		"MIME-Version: 1.0",
		`Content-Type: multipart/report; report-type=delivery-status; boundary="` + token + `"`,
		"",
		"--" + token, "Content-Type: text/plain; charset=us-ascii", "", summary.String(),
		"--" + token, "Content-Type: message/delivery-status", "", "Reporting-MTA: dns; " + domain, status.String(),
		"--" + token, "Content-Type: text/rfc822-headers", "", "Message-ID: <" + messageID + ">", "",
		"--" + token + "--", "",
	}
	return []byte(strings.ReplaceAll(strings.Join(lines, "\n"), "\n", "\r\n"))
}

// SanitizeText reduces text from a remote party to one bounded line of
// printable ASCII.
func SanitizeText(text string) string {
	return strings.TrimSpace(strings.Map(func(character rune) rune {
		if character < ' ' || character > '~' {
			return ' '
		}
		return character
	}, text[:min(len(text), maxFieldBytes)]))
}

// Parse reads a notification. It omits recipients whose address is malformed.
func Parse(raw []byte) (Report, error) {
	message, err := mail.ReadMessage(bytes.NewReader(raw))
	if err != nil {
		return Report{}, ErrNotReport
	}
	mediaType, parameters, _ := mime.ParseMediaType(message.Header.Get("Content-Type"))
	if mediaType != "multipart/report" || !strings.EqualFold(parameters["report-type"], "delivery-status") {
		return Report{}, ErrNotReport
	}
	var report Report
	parts := multipart.NewReader(message.Body, parameters["boundary"])
	for {
		part, err := parts.NextPart()
		if err == io.EOF { // A wrapped io.EOF means a truncated message.
			return report, nil
		}
		if err != nil {
			return Report{}, fmt.Errorf("read delivery status notification: %w", err)
		}
		fields := textproto.NewReader(bufio.NewReader(part))
		switch partType, _, _ := mime.ParseMediaType(part.Header.Get("Content-Type")); partType {
		case "message/delivery-status":
			report.Recipients = parseRecipients(fields)
		case "text/rfc822-headers", "message/rfc822":
			header, _ := fields.ReadMIMEHeader() // The part may end without an empty line.
			report.MessageID = strings.Trim(header.Get("Message-Id"), "<>")
		}
	}
}

func parseRecipients(fields *textproto.Reader) []Recipient {
	var recipients []Recipient
	for {
		group, err := fields.ReadMIMEHeader()
		if recipient, parseErr := address.Parse(removeType(group.Get("Final-Recipient"))); parseErr == nil {
			recipients = append(recipients, Recipient{
				Address:    recipient,
				Action:     Action(strings.ToLower(group.Get("Action"))),
				Status:     SanitizeText(group.Get("Status")),
				Diagnostic: SanitizeText(removeType(group.Get("Diagnostic-Code"))),
			})
		}
		if err != nil {
			return recipients
		}
	}
}

// removeType returns the text of a "type; text" field value.
func removeType(value string) string {
	_, text, _ := strings.Cut(value, ";")
	return strings.TrimSpace(text)
}
