package notice

import (
	"reflect"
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
