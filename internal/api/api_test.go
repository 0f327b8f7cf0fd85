package api

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestDurationRejectsOutOfRangeValues(t *testing.T) {
	for _, text := range []string{"-1", "1.5", `"1s"`, "9223372036854775807"} {
		var duration Duration
		if err := json.Unmarshal([]byte(text), &duration); err == nil {
			t.Errorf("%s decoded as %v, expected an error", text, time.Duration(duration))
		}
	}
}

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func newRespondingClient(httpStatus int, body string) *Client {
	return NewClient(transportFunc(func(*http.Request) (*http.Response, error) {
		return &http.Response{StatusCode: httpStatus, Body: io.NopCloser(strings.NewReader(body))}, nil
	}))
}

// A web server's 404 must not look like a relay that lost a resource.
func TestForeignErrorPagesAreNotAPIErrors(t *testing.T) {
	_, err := newRespondingClient(http.StatusNotFound, "<html>").GetInfo(t.Context(), "a.test")
	if !errors.Is(err, ErrUnsupported) || HasCode(err, CodeNotFound) {
		t.Errorf("404 page: error is %v, expected ErrUnsupported", err)
	}
	_, err = newRespondingClient(http.StatusBadGateway, "<html>").GetInfo(t.Context(), "a.test")
	if !HasCode(err, CodeUnavailable) {
		t.Errorf("502 page: error is %v, expected CodeUnavailable", err)
	}
}

func TestErrorEscapesRemoteText(t *testing.T) {
	if text := Errorf(CodeForbidden, "\x1b[2J").Error(); strings.Contains(text, "\x1b") {
		t.Fatalf("error text %q contains an escape character", text)
	}
}

func TestResponseOfAnyRelayHasASmallLimit(t *testing.T) {
	body := `{"record_relays":[` + strings.Repeat(`"",`, maxSmallResponseSize/3) + `""]}`
	if _, err := newRespondingClient(http.StatusOK, body).GetInfo(t.Context(), "a.test"); err == nil || !strings.Contains(err.Error(), "exceeds") {
		t.Errorf("long list: error is %v, expected the size limit", err)
	}
	if _, err := newRespondingClient(http.StatusNotFound, body).GetInfo(t.Context(), "a.test"); !errors.Is(err, ErrUnsupported) {
		t.Errorf("long 404 page: error is %v, expected ErrUnsupported", err)
	}
}
