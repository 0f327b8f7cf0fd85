package observe

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/sim/history"
)

// largeUploadSampling lists the recipients of one in so many uploads with
// several chunks. The statistical tests need no more.
const largeUploadSampling = 8

// WrapTransport returns a transport that calls record with the state of an
// announcement, or the outcome of a record write, from each API response, before
// the client sees the response.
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
	if request.URL.Path == api.PathRecordExchange {
		return t.exchangeRecords(request)
	}
	id, isAnnouncement := strings.CutPrefix(request.URL.Path, api.PathAnnouncements)
	if !isAnnouncement {
		return t.next.RoundTrip(request)
	}
	// The relay computes release_in after this time, so the release time errs
	// on the early side and latencies from it on the long side.
	requested := t.now()
	event := history.Event{At: requested, Message: history.Digest(id), Mailbox: history.Digest(request.URL.Hostname())}
	if api.ID(id).IsRedirect() {
		event.Flags = history.Redirection
	}
	if request.Method == http.MethodPut {
		if err := t.recordUpload(request, event); err != nil {
			return nil, err
		}
	}
	response, body, err := t.fetchResponse(request)
	if err != nil || response.StatusCode >= http.StatusInternalServerError {
		event.Kind, event.At = history.AnnouncementFailed, t.now()
		t.record(event)
		return response, err
	}
	status := parseStatus(body)
	event.Version, event.Count = status.Version, uint32(status.ChunkCount)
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

func (t *transport) fetchResponse(request *http.Request) (*http.Response, []byte, error) {
	response, err := t.next.RoundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	body, err := io.ReadAll(response.Body)
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return nil, nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, body, nil
}

// recordUpload records an upload before it is sent, since its reply may be lost.
func (t *transport) recordUpload(request *http.Request, event history.Event) error {
	var upload api.Announcement
	if err := decodeRequest(request, &upload); err != nil {
		return fmt.Errorf("inspect upload: %w", err)
	}
	event.Kind = history.AnnouncementOffered
	t.record(event)
	chunks := upload.Recipients.Chunks
	if len(chunks) > 1 && event.Message%largeUploadSampling != 0 {
		return nil
	}
	for index, chunk := range chunks {
		for _, recipient := range chunk.Recipients {
			event.Kind, event.Count, event.List = history.RecipientListed, uint32(index), history.Digest(recipient.Address.String())
			t.record(event)
		}
	}
	return nil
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
