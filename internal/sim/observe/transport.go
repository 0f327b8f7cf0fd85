package observe

import (
	"fmt"
	"io"
	"net/http"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/sim/history"
)

// largeUploadSampling lists the recipients of one in so many uploads with more than
// smallUploadSize. The statistical tests need no more.
const largeUploadSampling, smallUploadSize = 8, 200

// WrapTransport returns a transport that records the order of the recipients of each upload.
func (r *Recorder) WrapTransport(next http.RoundTripper) http.RoundTripper {
	return &transport{next, r}
}

type transport struct {
	next     http.RoundTripper
	recorder *Recorder
}

func (t *transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPut && request.URL.Path == api.PathUploads {
		if t.recorder.OnUpload != nil {
			t.recorder.OnUpload()
		}
		if err := t.recordUpload(request); err != nil {
			return nil, fmt.Errorf("inspect upload: %w", err)
		}
	}
	return t.next.RoundTrip(request)
}

// CloseIdleConnections forwards to the wrapped transport.
func (t *transport) CloseIdleConnections() {
	(&http.Client{Transport: t.next}).CloseIdleConnections()
}

// recordUpload records only the first upload of a process, because a standby or a
// repetition may have the same order, which would count one sample twice.
func (t *transport) recordUpload(request *http.Request) error {
	if t.recorder.hasUploaded.Swap(true) {
		return nil
	}
	reader, err := request.GetBody()
	if err != nil {
		return err
	}
	defer reader.Close()
	body, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	events, err := listRecipients(body)
	id := history.Digest(body)
	if len(events) > smallUploadSize && id%largeUploadSampling != 0 {
		return err
	}
	for _, event := range events {
		event.Kind, event.Message = history.RecipientListed, id
		t.recorder.Record(event)
	}
	return err
}

// listRecipients returns List and Count for each recipient of an upload, in its order.
func listRecipients(body []byte) (events []history.Event, err error) {
	var upload api.Upload
	err = api.DecodeBody(body, &upload)
	for index, group := range upload.Groups {
		for _, recipient := range group.Recipients {
			events = append(events, history.Event{List: history.Digest(recipient.Address), Count: uint32(index)})
		}
	}
	return events, err
}
