package automove

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.org/vostok/internal/api"
)

// reportTransport answers with the report of the request's host.
type reportTransport map[string]api.OutageReport

func (r reportTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Content-Type", "application/json")
	err := json.NewEncoder(recorder).Encode(r[request.URL.Host])
	return recorder.Result(), err
}

func TestFetchOutageKeepsTheClosingDateOfAShorterOutage(t *testing.T) {
	date, duration := time.Date(2030, 6, 30, 0, 0, 0, 0, time.UTC), api.Duration(time.Hour)
	client := api.NewClient(reportTransport{"one.test": {Duration: duration}, "two.test": {ClosingDate: date}})
	for _, observers := range [][]string{{"one.test", "two.test"}, {"two.test", "one.test"}} {
		if report, _ := FetchOutage(t.Context(), client, observers, "closed.test"); report == nil || report.Duration != duration || !report.ClosingDate.Equal(date) {
			t.Errorf("FetchOutage of %v = %+v, expected the duration %v and the closing date %v", observers, report, duration, date)
		}
	}
}
