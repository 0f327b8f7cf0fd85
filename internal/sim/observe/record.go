package observe

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/locator"
	"example.org/vostok/internal/sim/history"
)

// exchangeRecords records the outcome of each write in a record exchange.
func (t *transport) exchangeRecords(request *http.Request) (*http.Response, error) {
	var exchange api.RecordExchange
	if err := decodeRequest(request, &exchange); err != nil {
		return nil, fmt.Errorf("inspect record exchange: %w", err)
	}
	requested := t.now()
	response, body, err := t.fetchResponse(request)
	var answer api.RecordResults
	isAnswered := err == nil && json.Unmarshal(body, &answer) == nil && len(answer.Results) == len(exchange.Operations)
	for index, operation := range exchange.Operations {
		if operation.Write == nil {
			continue
		}
		event := history.Event{
			Kind: history.RecordFailed, At: t.now(), Reference: requested,
			Mailbox: history.Digest(operation.Relay), List: history.Digest(request.URL.Hostname()),
		}
		if operation.IfSequence == nil {
			event.Flags, event.Version = history.Locator, locator.GetVersion(*operation.Write)
		}
		switch {
		case !isAnswered:
		case answer.Results[index].Error == nil:
			event.Kind = history.RecordWritten
		case answer.Results[index].Error.Code == api.CodeConflict:
			event.Kind = history.RecordConflicted
		}
		t.record(event)
	}
	return response, err
}

// decodeRequest parses the JSON body of request without consuming it.
func decodeRequest(request *http.Request, value any) error {
	body, err := request.GetBody()
	if err != nil {
		return err
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	return api.DecodeBody(data, value)
}
