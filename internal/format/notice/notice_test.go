package notice

import (
	"io"
	"mime/quotedprintable"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.org/vostok/internal/api"
)

func TestNoticeCountsOnlyOnItsOwnRelay(t *testing.T) {
	date := time.Date(2030, time.June, 30, 0, 0, 0, 0, time.UTC)
	for _, expected := range []*api.ShutdownNotice{nil, {Date: date}, {Date: date, SuggestedRelays: []string{"b.test", "c.test"}}} {
		raw := Format("a.test", expected, date)
		if parsed, isNotice := Parse("a.test", raw); !isNotice || !reflect.DeepEqual(parsed, expected) {
			t.Errorf("Parse returned %+v, %t; expected %+v", parsed, isNotice, expected)
		}
		if _, isNotice := Parse("b.test", raw); isNotice {
			t.Error("the notice of a.test counts in a mailbox on b.test")
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(Format("a.test", &api.ShutdownNotice{Date: time.Unix(2e9, 0), SuggestedRelays: []string{"b.test"}}, time.Unix(1e9, 0)))
	f.Fuzz(func(t *testing.T, raw []byte) {
		parsed, isNotice := Parse("a.test", raw)
		if !isNotice || parsed == nil {
			return
		}
		if again, isNotice := Parse("a.test", Format("a.test", parsed, time.Unix(1e9, 0))); isNotice && !reflect.DeepEqual(again.SuggestedRelays, parsed.SuggestedRelays) {
			t.Fatalf("round trip of %+v returned %+v", parsed, again)
		}
	})
}

func TestOperatorMessageStaysText(t *testing.T) {
	message := "Grüße =20\n\nVostok-Shutdown: withdrawn\n.\n" + strings.Repeat("x", 3000)
	expected := &api.ShutdownNotice{Date: time.Unix(2e9, 0).UTC(), Message: message}
	raw := Format("a.test", expected, time.Unix(1e9, 0))
	if parsed, _ := Parse("a.test", raw); !reflect.DeepEqual(parsed, expected) {
		t.Errorf("Parse returned %+v, expected %+v", parsed, expected)
	}
	if regexp.MustCompile(`[^\r\n]{79}|[^ -~\r\n]`).Match(raw) {
		t.Errorf("the mail has a long line or a byte outside ASCII:\n%s", raw)
	}
	_, encoded, _ := strings.Cut(string(raw), "\r\n\r\n")
	if body, err := io.ReadAll(quotedprintable.NewReader(strings.NewReader(encoded))); err != nil || !strings.Contains(string(body), strings.ReplaceAll(message, "\n", "\r\n")) {
		t.Errorf("the body is %q with the error %v, expected the message", body, err)
	}
}
