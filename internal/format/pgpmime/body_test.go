package pgpmime

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
)

// decryptEntity returns what Bob reads if Alice signs entity.
func (f fixture) decryptEntity(t *testing.T, entity string) (*Received, error) {
	t.Helper()
	packets := f.signAs(t, f.alice, f.bob, append(AppendAutocryptHeader(nil, f.alice.Address, f.alice.Certificate.Bytes()), entity...))
	return Decrypt(f.bob.Identity, f.encryptPackets(t, f.bob, 2, packets), nil)
}

func buildMultipart(subtype string, parts ...string) string {
	return "Content-Type: multipart/" + subtype + "; boundary=" + subtype + "\n\n--" + subtype + "\n" + strings.Join(parts, "\n--"+subtype+"\n") + "\n--" + subtype + "--\n"
}

func TestHTMLIsKeptUnlessPlainTextRepeatsIt(t *testing.T) {
	f := newFixture(t)
	const html = "Content-Type: text/html\n\n<p>"
	for entity, expectedCount := range map[string]int{
		buildMultipart("alternative", "\n ", html):                                   1,
		buildMultipart("mixed", "\nSee below.", html):                                1,
		buildMultipart("mixed", "\ntext", buildMultipart("alternative", "\n", html)): 1,
		buildMultipart("mixed", buildMultipart("alternative", "\ntext", html), html): 1,
		"Chat-Version: 1.0\n" + buildMultipart("alternative", "\nstart [...]", html): 1,
		buildMultipart("alternative", "\ntext", buildMultipart("related", html)):     0,
	} {
		received, err := f.decryptEntity(t, entity)
		if err != nil {
			t.Fatal(err)
		}
		if len(received.Attachments) != expectedCount {
			t.Errorf("%q has %d attachments, expected %d", entity, len(received.Attachments), expectedCount)
		}
	}
}

func TestAttachmentKeepsItsBytesAndItsName(t *testing.T) {
	f := newFixture(t)
	const disposition = "Content-Type: text/csv; charset=windows-1251\nContent-Disposition: attachment; "
	for header, name := range map[string]string{
		disposition + "filename*=iso-8859-1''%DCbersicht.csv":                      "Übersicht.csv",
		disposition + "filename*0*=ISO-8859-1'de'%DCber; filename*1=\"sicht.csv\"": "Übersicht.csv",
		disposition + "filename=\"=?iso-8859-2?Q?=A3=F3d=BC.csv?=\"":               "Łódź.csv",
		disposition + "filename=my table (1).csv; size=4; size=4":                  "my table (1).csv",
		disposition + `filename="a;\"b.csv"`:                                       `a;"b.csv`,
		"Content-Type: text/csv; charset=ANSI_X3.4-1968; name=my table.csv":        "my table.csv",
	} {
		for _, lineEnd := range []string{"\n", "\r\n"} {
			received, err := f.decryptEntity(t, strings.ReplaceAll(buildMultipart("mixed", "\ntext", header+"\n\n\xcf\xf0;1\n"), "\n", lineEnd))
			if err != nil {
				t.Fatal(err)
			}
			if expected := []Attachment{{name, "text/csv", []byte("\xcf\xf0;1" + lineEnd)}}; !reflect.DeepEqual(received.Attachments, expected) {
				t.Errorf("%q gave %q, expected %q", header, received.Attachments, expected)
			}
		}
	}
}

func TestPartHeaderHasTheLimitsOfAnOuterHeader(t *testing.T) {
	_, err := newFixture(t).decryptEntity(t, buildMultipart("mixed", strings.Repeat("a:b\n", maxFieldCount+1)+"\ntext"))
	if err == nil || !strings.Contains(err.Error(), "header exceeds") {
		t.Errorf("Decrypt returned %v, expected the header limit", err)
	}
}

func TestMalformedRecipientKeepsTheIndexesOfTheOthers(t *testing.T) {
	received, err := newFixture(t).decryptEntity(t, "To: \"Doe, A\" <a@relay.test>, <b b@relay.test>, c@relay.test\n\ntext")
	if err != nil {
		t.Fatal(err)
	}
	if expected := []address.Address{"a@relay.test", "", "c@relay.test"}; !slices.Equal(received.To, expected) {
		t.Errorf("To is %q, expected %q", received.To, expected)
	}
}

// buildPaddingFields returns fieldCount header fields of 2,000 bytes.
func buildPaddingFields(fieldCount int) map[string]string {
	fields := make(map[string]string)
	for index := range fieldCount {
		fields[fmt.Sprint("chat-padding-", index)] = strings.Repeat("padding ", 250)
	}
	return fields
}

func TestEncryptWritesNothingThatDecryptRefuses(t *testing.T) {
	f := newFixture(t)
	longID := strings.Repeat("a", 2_200_000) + "@localhost"
	for name, test := range map[string]struct {
		edit      func(*Message)
		isRefused bool
	}{
		"long references": {edit: func(m *Message) { m.InReplyTo, m.Previous = longID, longID }},
		"gossip past the header limit": {edit: func(m *Message) {
			m.Headers = buildPaddingFields(1900)
			m.Gossip = slices.Repeat([]Gossip{{f.bob.Address, f.bob.Certificate}}, 1000)
		}},
		"198 attachments":  {edit: func(m *Message) { m.Attachments = make([]Attachment, 198) }},
		"199 attachments":  {edit: func(m *Message) { m.Attachments = make([]Attachment, 199) }, isRefused: true},
		"oversized header": {edit: func(m *Message) { m.Headers = buildPaddingFields(2100) }, isRefused: true},
	} {
		message := f.message
		test.edit(&message)
		raw, err := Encrypt(f.alice.Identity, f.alice.Certificate, []*cert.Certificate{f.bob.Certificate}, message)
		if (err != nil) != test.isRefused {
			t.Errorf("%s: Encrypt returned %v", name, err)
		} else if _, err := Decrypt(f.bob.Identity, raw, nil); err != nil && !test.isRefused {
			t.Errorf("%s: Decrypt returned %v", name, err)
		}
	}
}

func TestLongMessageIDIsShortenedAndStillMatchesItsReferences(t *testing.T) {
	longID := "<" + strings.Repeat("a", 5000) + "@localhost>"
	received, err := newFixture(t).decryptEntity(t, "Message-ID: "+longID+"\nIn-Reply-To: "+longID+"\n\ntext")
	if err != nil {
		t.Fatal(err)
	}
	if len(received.MessageID) > 900 || received.MessageID != received.InReplyTo {
		t.Errorf("MessageID is %.80q and InReplyTo %.80q, expected one short value", received.MessageID, received.InReplyTo)
	}
}

func TestEmptyMultipartAndExtremeZoneLeaveTheMessageUsable(t *testing.T) {
	empty := "Content-Type: multipart/related; boundary=b\n\n--b--"
	received, err := newFixture(t).decryptEntity(t, "Date: Fri, 08 Jan 2027 12:00:00 +2400\n"+buildMultipart("mixed", "\ntext", empty))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := received.Date.MarshalJSON(); err != nil || received.Text != "text" || received.Attachments != nil {
		t.Errorf("message is %+v, expected only the text; date error %v", received.Message, err)
	}
}
