package notice

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"fmt"
	"mime/quotedprintable"
	"net/mail"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

const (
	// MaxSuggestions limits the suggested relays of a notice.
	MaxSuggestions = 20

	dateLayout = "2 January 2006"

	// shutdownField holds the date in RFC 3339 form, or withdrawnValue.
	shutdownField  = "Vostok-Shutdown"
	withdrawnValue = "withdrawn"
	// suggestionField occurs once per suggested relay.
	suggestionField = "Vostok-Suggested-Relay"
)

// Sender returns the address that the relay at domain sends notices from.
func Sender(domain string) address.Address { return address.Address("postmaster@" + domain) }

// FormatText returns the text, with LF line ends, that announces a shutdown of
// the relay at domain, or withdraws the announcement if shutdown is nil.
func FormatText(domain string, shutdown *api.ShutdownNotice) string {
	if shutdown == nil {
		return "The shutdown of " + domain + " has been withdrawn. You can keep your address."
	}
	lines := []string{
		"The relay " + domain + " shuts down on " + shutdown.Date.UTC().Format(dateLayout) + " (UTC).",
		"After that, your address there receives no mail.",
		"",
		"Move to another relay soon, so that your contacts learn your new address.",
		"In Delta Chat, add a relay in the advanced settings, and keep this one until it closes.",
		"If this text is an encrypted chat message, you can also remove this relay: it then forwards your mail.",
		"In Vostok, run: vostok move",
	}
	return appendDetails(lines, domain, shutdown)
}

// FormatReminder is FormatText for a notice that was sent before.
func FormatReminder(domain string, shutdown *api.ShutdownNotice) string {
	return "This is a reminder.\n\n" + FormatText(domain, shutdown)
}

// FormatClosed is FormatText for a relay that has stopped accepting mail.
func FormatClosed(domain string, shutdown *api.ShutdownNotice) string {
	return appendDetails([]string{
		"The relay " + domain + " has shut down. Your address there can neither send nor receive mail.",
		"",
		"Your chats and contacts stay. Move to another relay, and your app tells your contacts the new address.",
		"In Delta Chat, add a relay in the advanced settings, and then remove this one.",
		"In Vostok, run: vostok move",
	}, domain, shutdown)
}

func appendDetails(lines []string, domain string, shutdown *api.ShutdownNotice) string {
	if len(shutdown.SuggestedRelays) > 0 {
		lines = append(lines, "", "Suggested relays:")
	}
	for _, suggested := range shutdown.SuggestedRelays {
		lines = append(lines, "https://"+suggested)
	}
	if shutdown.Message != "" {
		lines = append(lines, "", QuoteMessage(domain, shutdown.Message))
	}
	return strings.Join(lines, "\n")
}

// FormatLine returns the notice as one line of a protocol reply.
func FormatLine(shutdown *api.ShutdownNotice) string {
	line := "this relay's closing date is " + shutdown.Date.UTC().Format(time.DateOnly) + "; add another relay in your app"
	if len(shutdown.SuggestedRelays) > 0 {
		line += ", such as " + strings.Join(shutdown.SuggestedRelays[:min(len(shutdown.SuggestedRelays), 3)], " or ")
	}
	return line
}

// FormatLineWithLink is FormatLine for an account with a move link. forwardTo has the targets of its drain,
// and hasMoved stays true after that has ended. A space follows the link, because Delta Chat appends a colon to the line.
func FormatLineWithLink(shutdown *api.ShutdownNotice, forwardTo []address.Address, hasMoved bool, link string) string {
	line := "this relay's closing date is " + shutdown.Date.UTC().Format(time.DateOnly)
	if len(forwardTo) > 0 {
		return line + "; it forwards your mail to " + forwardTo[0].String() + ", so you can remove it; open " + link + " only if that address is wrong"
	} else if hasMoved {
		return line + "; you have moved, so remove it; open " + link + " only if your app has no other relay"
	}
	return line + "; open your private link " + link + " to move to another relay"
}

// FormatConfirmation returns the text that confirms the subscription of owner. shutdown may be nil.
func FormatConfirmation(owner address.Address, shutdown *api.ShutdownNotice) string {
	text := "Your address " + owner.String() + " is subscribed."
	if shutdown != nil {
		return text + "\n\n" + FormatText(owner.Domain(), shutdown)
	}
	return text + " Nobody reads your replies."
}

// FormatChannelIntroduction returns the first text in the channel of a subscriber of the relay at domain.
func FormatChannelIntroduction(domain string) string {
	return "If " + domain + " is going to shut down, it will tell you here. Keep this channel: if you remove the relay, your app then tells it where to forward your mail."
}

// FormatChallenge returns the text whose read receipt, or any reply to which, subscribes owner.
func FormatChallenge(owner address.Address) string {
	return "Your address " + owner.String() + " is not subscribed yet. If no confirmation follows, send any reply."
}

// FormatMissingAddress returns the text for a contact of the relay at domain who has no address there.
func FormatMissingAddress(domain string) string {
	return "You have no address on " + domain + ", so nothing is subscribed yet. Once you add that relay, this chat confirms the subscription."
}

// Format returns the mail with the text of [FormatText].
func Format(domain string, shutdown *api.ShutdownNotice, now time.Time) []byte {
	if shutdown != nil && now.After(shutdown.Date) {
		return FormatMail(domain, shutdown, now, FormatClosed(domain, shutdown))
	}
	return FormatMail(domain, shutdown, now, FormatText(domain, shutdown))
}

// FormatMail returns the mail with the header of shutdown, and text as its body.
func FormatMail(domain string, shutdown *api.ShutdownNotice, now time.Time, text string) []byte {
	subject := domain + " stays open"
	fields := []string{shutdownField + ": " + withdrawnValue}
	if shutdown != nil {
		subject = domain + " shuts down on " + shutdown.Date.UTC().Format(dateLayout)
		fields = []string{shutdownField + ": " + shutdown.Date.UTC().Format(time.RFC3339)}
		for _, suggested := range shutdown.SuggestedRelays {
			fields = append(fields, suggestionField+": "+suggested)
		}
		if shutdown.Message != "" {
			fields = append(fields, formatMessageField(shutdown.Message))
		}
	}
	var output bytes.Buffer
	fmt.Fprintf(&output, "From: \"%s\" <%s>\r\nTo: \"hidden-recipients\": ;\r\nSubject: %s\r\n", domain, Sender(domain), subject)
	fmt.Fprintf(&output, "Date: %s\r\nMessage-ID: <%s@%s>\r\n", now.UTC().Format(time.RFC1123Z), rand.Text(), domain)
	fmt.Fprintf(&output, "%s\r\nMIME-Version: 1.0\r\nContent-Type: text/plain; charset=utf-8\r\n", strings.Join(fields, "\r\n"))
	output.WriteString("Content-Transfer-Encoding: quoted-printable\r\n\r\n")
	body := quotedprintable.NewWriter(&output)
	_, _ = body.Write([]byte(text + "\n")) // A buffer does not fail.
	_ = body.Close()
	return output.Bytes()
}

// Parse reads a mail from a mailbox on the relay at domain. isNotice is false
// for any other mail, and shutdown is nil for a withdrawal. Call it only for mail
// that is not encrypted: anyone can put these fields on encrypted mail.
func Parse(domain string, raw []byte) (shutdown *api.ShutdownNotice, isNotice bool) {
	message, err := mail.ReadMessage(bytes.NewReader(raw))
	if err != nil {
		return nil, false
	}
	if from, err := mail.ParseAddress(message.Header.Get("From")); err != nil || from.Address != Sender(domain).String() {
		return nil, false
	}
	if message.Header.Get(shutdownField) == withdrawnValue {
		return nil, true
	}
	date, err := time.Parse(time.RFC3339, message.Header.Get(shutdownField))
	if err != nil {
		return nil, false
	}
	shutdown = &api.ShutdownNotice{Date: date.UTC(), Message: parseMessageField(message.Header.Get(messageField))}
	for _, text := range message.Header[suggestionField] {
		if suggested, err := address.ParseDomain(text); err == nil && len(shutdown.SuggestedRelays) < MaxSuggestions {
			shutdown.SuggestedRelays = append(shutdown.SuggestedRelays, suggested)
		}
	}
	return shutdown, true
}

// FormatDamage returns the mail that the relay at domain serves instead of a message
// whose body is damaged. sender is empty for mail from the relay itself.
func FormatDamage(domain, messageID string, sender address.Address, receivedAt time.Time) []byte {
	return formatReport(domain, messageID, receivedAt, fmt.Sprintf("The disk of %s has damaged a message from %s.\r\nIt arrived on %s. Ask the sender to send it again.",
		domain, cmp.Or(sender, Sender(domain)), receivedAt.UTC().Format(time.RFC1123Z)))
}

// FormatUpgradeRequest returns the mail for an account whose client is too old. It has the header of
// [FormatDamage], because that is the only mail of the relay whose text such a client displays.
func FormatUpgradeRequest(domain, messageID string, now time.Time) []byte {
	return formatReport(domain, messageID, now, "A vostok client of this account is older than its relay, and no longer notices lost mail.\r\n"+
		"Upgrade vostok on all your devices. No message was damaged.")
}

func formatReport(domain, messageID string, date time.Time, text string) []byte {
	return fmt.Appendf(nil, "From: \"%s\" <%s>\r\nTo: \"hidden-recipients\": ;\r\nSubject: A message was damaged\r\n"+
		"Date: %s\r\nMessage-ID: <%s>\r\nMIME-Version: 1.0\r\nContent-Type: text/plain; charset=utf-8\r\n\r\n%s\r\n",
		domain, Sender(domain), date.UTC().Format(time.RFC1123Z), messageID, text)
}
