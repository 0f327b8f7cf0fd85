package dsn

import (
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"
)

func buildSampleReport() Report {
	return Report{MessageID: "1@localhost", Recipients: []Recipient{
		{Address: "bob@two.test", Action: Failed, Status: "5.1.1", Diagnostic: "550 5.1.1 no such mailbox"},
		{Address: "carol@three.test", Action: Delayed, Status: "4.4.1", Diagnostic: "451 refused; retrying"},
	}}
}

func TestParseReadsWhatFormatWrites(t *testing.T) {
	expected := buildSampleReport()
	parsed, err := Parse(Format(expected, "alice@one.test", time.Now()))
	if err != nil || !reflect.DeepEqual(parsed, expected) {
		t.Errorf("Parse returned %+v, %v, expected %+v", parsed, err, expected)
	}
}

func TestRemoteTextStaysInItsField(t *testing.T) {
	report := buildSampleReport()
	report.Recipients[0].Diagnostic = "\x1b[2J\r\n\r\nFinal-Recipient: rfc822; forged@two.test\r\n" + strings.Repeat("x", 5000)
	raw := Format(report, "alice@one.test", time.Now())
	parsed, err := Parse(raw)
	if err != nil || len(parsed.Recipients) != 2 {
		t.Errorf("Parse returned %+v, %v, expected 2 recipients", parsed, err)
	}
	for line := range strings.Lines(string(raw)) {
		if len(line) > 1000 || strings.Contains(line, "\x1b") {
			t.Errorf("line is too long or has a control character: %q", line)
		}
	}
}

func TestParseRefusesOtherMail(t *testing.T) {
	for _, raw := range []string{"", "Subject: x\r\n\r\ntext", "Content-Type: multipart/report; report-type=disposition-notification\r\n\r\n"} {
		if _, err := Parse([]byte(raw)); !errors.Is(err, ErrNotReport) {
			t.Errorf("Parse(%q) returned %v, expected ErrNotReport", raw, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(Format(buildSampleReport(), "alice@one.test", time.Now()))
	f.Fuzz(func(t *testing.T, raw []byte) {
		report, _ := Parse(raw)
		for _, recipient := range report.Recipients {
			if recipient.Address == "" || recipient.Diagnostic != SanitizeText(recipient.Diagnostic) {
				t.Fatalf("Parse returned the recipient %+v", recipient)
			}
		}
	})
}
