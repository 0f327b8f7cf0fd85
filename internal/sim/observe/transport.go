package observe

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/sim/history"
)

// WrapTransport returns a transport that calls record with the state of an
// announcement from each API response, before the client sees the response.
// record sets User and Device. now returns the time for history.Event.At.
func WrapTransport(next http.RoundTripper, now func() time.Duration, record func(history.Event)) http.RoundTripper {
	return &transport{next, now, record}
}

type transport struct {
	next   http.RoundTripper
	now    func() time.Duration
	record func(history.Event)
}

func (t *transport) RoundTrip(request *http.Request) (*http.Response, error) {
	id, isAnnouncement := strings.CutPrefix(request.URL.Path, api.PathAnnouncements)
	// A redirect is a slice of a chunk that was counted at its release.
	if !isAnnouncement || api.ID(id).IsRedirect() {
		return t.next.RoundTrip(request)
	}
	// The relay computes release_in after this time, so the release time errs
	// on the early side and latencies from it on the long side.
	requested := t.now()
	response, err := t.next.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(response.Body)
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))

	status := parseStatus(body)
	event := history.Event{
		At: requested, Message: history.Digest(id), Mailbox: history.Digest(request.URL.Hostname()),
		Version: status.Version, Count: uint32(status.ChunkCount),
	}
	switch status.State {
	case api.StateHeld:
		event.Kind, event.Reference = history.AnnouncementUploaded, requested+time.Duration(status.ReleaseIn)
	case api.StateReleased, api.StateDone:
		event.Kind = history.AnnouncementReleased
	case api.StateCancelled:
		event.Kind = history.AnnouncementCancelled
	default:
		return response, nil
	}
	t.record(event)
	return response, nil
}

// CloseIdleConnections forwards to the wrapped transport.
func (t *transport) CloseIdleConnections() {
	(&http.Client{Transport: t.next}).CloseIdleConnections()
}

// parseStatus returns the status in a response or in a conflict error, and the
// zero value for any other body.
func parseStatus(body []byte) api.AnnouncementStatus {
	var response struct {
		api.AnnouncementStatus
		Conflict *api.AnnouncementStatus `json:"announcement"`
	}
	if json.Unmarshal(body, &response) != nil {
		return api.AnnouncementStatus{}
	}
	if response.Conflict != nil {
		return *response.Conflict
	}
	return response.AnnouncementStatus
}
