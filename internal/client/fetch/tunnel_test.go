package fetch

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/watchdog"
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
		tunnels := &Tunnels{Fallback: conflictTransport{record.Record{Sequence: 2}}, SelectRoute: func(*http.Request) Route { return RouteOrdered }}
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

func TestRetriesDoNotKeepASilentSessionOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session, started := startScriptedSession(t, "XVOSTOK", 1), time.Now()
		var err error
		for attempt := 0; attempt < 10 && !errors.Is(err, watchdog.ErrSilent); attempt++ {
			ctx, cancel := context.WithTimeout(t.Context(), watchdog.Timeout*2/5)
			_, _, err = session.callAPI(ctx, RouteAsync, http.MethodPost, "/query", []byte("{}"))
			cancel()
		}
		if elapsed := time.Since(started); !errors.Is(err, watchdog.ErrSilent) || elapsed > watchdog.Timeout+time.Second {
			t.Errorf("the error after %v is %v, expected %v after %v", elapsed, err, watchdog.ErrSilent, watchdog.Timeout)
		}
	})
}

func TestOrderedRequestOvertakesAnAsyncOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := startScriptedSession(t, "XVOSTOK", 1, exchange{`XVOSTOK ASYNC "GET" "/slow"`, ""},
			exchange{`XVOSTOK API "GET" "/fast"`, "* XVOSTOK API 200 {5}\r\n/fast\r\n" + completion + "* XVOSTOK ASYNC t3 200 {5}\r\n/slow\r\nt3 OK done\r\n"})
		var calls sync.WaitGroup
		for _, call := range []struct {
			route  Route
			target string
		}{{RouteAsync, "/slow"}, {RouteOrdered, "/fast"}} {
			calls.Go(func() {
				if status, content, err := session.callAPI(t.Context(), call.route, http.MethodGet, call.target, nil); status != http.StatusOK || string(content) != call.target {
					t.Errorf("%s returned %d, %q and error %v", call.target, status, content, err)
				}
			})
			synctest.Wait()
		}
		calls.Wait()
	})
}
