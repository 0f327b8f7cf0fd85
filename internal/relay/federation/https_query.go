package federation

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/peer"
)

const (
	// PathQuery takes a POST with a query of the native protocol from a relay without a link. The IDs authorize it.
	PathQuery = "/mxquery"
	// fieldDeliveryIDs has, in a request to PathMXDeliv, the ID of each recipient in hexadecimal, separated by commas.
	fieldDeliveryIDs = "X-Mail-Delivery-Ids"
)

// ServeQuery serves a POST to PathQuery.
func (r *Receiver) ServeQuery(writer http.ResponseWriter, request *http.Request) {
	controller := http.NewResponseController(writer)
	result, err := r.handleHTTPSQuery(request, func() { _ = controller.SetReadDeadline(time.Now()) })
	if err == nil {
		writer.Header().Set("Content-Type", "application/octet-stream")
		_, _ = writer.Write(result) // The sender repeats a request that has failed.
	} else if refusal := r.classifyError(request.Context(), err); refusal.status == peer.StatusUnavailable {
		http.Error(writer, refusal.text, http.StatusServiceUnavailable)
	} else {
		http.Error(writer, refusal.text, http.StatusBadRequest)
	}
}

// handleHTTPSQuery charges the client's address, because the sender is not known.
func (r *Receiver) handleHTTPSQuery(request *http.Request, interrupt func()) ([]byte, error) {
	if request.ContentLength < 0 || request.ContentLength > maxQueryBytes {
		return nil, &requestError{peer.StatusTooLarge, fmt.Sprintf("a query needs a Content-Length of at most %d", maxQueryBytes)}
	}
	ctx := request.Context()
	owner := budget.GetOwner(ctx)
	memory, err := r.options.Memory.Reserve(ctx, owner, 2*request.ContentLength)
	if err != nil {
		return nil, err
	}
	defer memory.Release()
	return r.answerQuery(ctx, owner, peer.Request{Length: int(request.ContentLength), Body: memory.Reader(request.Body, interrupt), Interrupt: interrupt})
}

// postQuery returns the body of a successful response.
func (t *Transport) postQuery(ctx context.Context, host string, query []byte) ([]byte, error) {
	getBody := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(query)), nil }
	request := &http.Request{Method: http.MethodPost, Header: http.Header{}, ContentLength: int64(len(query)), Body: io.NopCloser(bytes.NewReader(query)), GetBody: getBody}
	switch status, body, err := t.sendHTTPRequest(ctx, host, PathQuery, request); {
	case err != nil || status == http.StatusOK:
		return body, err
	case status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests:
		return nil, fmt.Errorf("POST %s: HTTP status %d: %w", PathQuery, status, errNativeRefusal)
	default:
		return nil, fmt.Errorf("POST %s: HTTP status %d", PathQuery, status)
	}
}

// fetchLineage returns nil if the relay at host answers no query about domain, as an earlier release does not.
func (t *Transport) fetchLineage(ctx context.Context, host, domain string) api.Lineage {
	body, err := t.postQuery(ctx, host, encodeQueries(domain, 0, nil))
	if err != nil {
		return nil
	}
	result, _ := decodeQueryResult(body, nil) // It is empty after an error.
	return result.Lineage
}

func formatDeliveryIDs(ids []api.DeliveryID) string {
	texts := make([]string, len(ids))
	for index, id := range ids {
		texts[index] = id.String()
	}
	return strings.Join(texts, ",")
}

// parseDeliveryIDs returns nil unless value has recipientCount IDs.
func parseDeliveryIDs(value string, recipientCount int) (ids []api.DeliveryID) {
	if strings.Count(value, ",")+1 != recipientCount {
		return nil
	}
	for text := range strings.SplitSeq(value, ",") {
		id, err := api.ParseDeliveryID(text)
		if err != nil {
			return nil
		}
		ids = append(ids, id)
	}
	return ids
}
