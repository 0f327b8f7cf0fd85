package stock

import (
	"bytes"
	"io"
	"net"
	"net/mail"
	netsmtp "net/smtp"
	"sync"

	"github.com/emersion/go-smtp"
	"golang.org/x/time/rate"

	"example.org/vostok/internal/format/pgpmime"
)

// The rate limit of a stock relay, in messages per sender.
const (
	messagesPerSecond = 1
	burstSize         = 10
)

// submissionFilter has the rules of filtermail for submitted mail. Postfix consults it before it
// answers, and it hands accepted mail back on another port.
type submissionFilter struct {
	reinjectPort int
	limiters     sync.Map
}

// serveFilter returns the port of a new filter.
func (r *Relay) serveFilter(reinjectPort int) (int, error) {
	listener, err := net.Listen("tcp", formatLoopback(0))
	if err != nil {
		return 0, err
	}
	filter := &submissionFilter{reinjectPort: reinjectPort}
	r.filter = smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) { return &filterSession{submissionFilter: filter}, nil }))
	r.filter.EnableSMTPUTF8 = true
	go r.filter.Serve(listener) //nolint:errcheck // It ends at Close.
	return listener.Addr().(*net.TCPAddr).Port, nil
}

type filterSession struct {
	*submissionFilter
	sender     string
	recipients []string
}

func (s *filterSession) Reset()        { s.recipients = nil }
func (s *filterSession) Logout() error { return nil }

func (s *filterSession) Mail(sender string, _ *smtp.MailOptions) error {
	s.sender = sender
	if limiter, _ := s.limiters.LoadOrStore(sender, rate.NewLimiter(messagesPerSecond, burstSize)); !limiter.(*rate.Limiter).Allow() {
		return &smtp.SMTPError{Code: 450, Message: "too much mail from this sender"}
	}
	return nil
}

func (s *filterSession) Rcpt(recipient string, _ *smtp.RcptOptions) error {
	s.recipients = append(s.recipients, recipient)
	return nil
}

func (s *filterSession) Data(content io.Reader) error {
	raw, err := io.ReadAll(content)
	if err != nil {
		return err
	}
	message, err := mail.ReadMessage(bytes.NewReader(raw))
	if err != nil {
		return err
	}
	if senders, err := message.Header.AddressList("From"); err != nil || len(senders) != 1 || senders[0].Address != s.sender {
		return &smtp.SMTPError{Code: 554, Message: "From differs from the envelope sender"}
	}
	if pgpmime.CheckEncrypted(raw) != nil {
		return &smtp.SMTPError{Code: 523, Message: "encryption needed"}
	}
	return netsmtp.SendMail(formatLoopback(s.reinjectPort), nil, s.sender, s.recipients, raw)
}
