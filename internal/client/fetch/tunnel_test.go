package fetch

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"testing"
	"testing/synctest"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
)

// conflictTransport answers each request with a conflict with stored.
type conflictTransport struct{ stored record.Record }

func (c conflictTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	httptrace.ContextClientTrace(request.Context()).GetConn(request.URL.Host)
	recorder := httptest.NewRecorder()
	result := api.RecordResult{Record: &c.stored, Error: api.Errorf(api.CodeConflict, "the stored sequence is %d", c.stored.Sequence)}
	err := json.NewEncoder(recorder).Encode(api.RecordResults{Results: []api.RecordResult{result}})
	return recorder.Result(), err
}

func TestRecordWriteResentAfterSessionFailureReportsNoConflict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tunnels := &Tunnels{Fallback: conflictTransport{record.Record{Sequence: 2}}, IsEligible: func(*http.Request) bool { return true }}
		expectCode := func(expected api.ErrorCode) {
			t.Helper()
			operation := api.RecordOperation{Relay: "relay.test", Write: &record.Record{Sequence: 1}}
			results, err := api.NewClient(tunnels).ExchangeRecords(t.Context(), api.Credentials{Address: "user@relay.test"}, []api.RecordOperation{operation})
			if err != nil || results[0].Error == nil || results[0].Error.Code != expected {
				t.Fatalf("ExchangeRecords returned %+v and error %v, expected code %s", results, err, expected)
			}
		}
		expectCode(api.CodeConflict)
		tunnels.Add(startScriptedSession(t, "XVOSTOK", 1, exchange{`XVOSTOK API "POST"`, ""}))
		expectCode(api.CodeUnavailable)
	})
}
