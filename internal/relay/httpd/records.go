package httpd

import (
	"net/http"
	"strconv"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/records"
)

// RecordAPI serves the signed records.
type RecordAPI struct {
	Records *records.Service
}

// ListRoutes returns the endpoints.
func (h RecordAPI) ListRoutes() []Route {
	return []Route{
		{"GET " + api.PathRecords + "{key}", AccessPublic, h.getRecord},
		{"POST " + api.PathRecordExchange, AccessAny, h.postRecordExchange},
	}
}

func (h RecordAPI) getRecord(request *http.Request, _ address.Address) (any, error) {
	key, err := record.ParseKey(request.PathValue("key"))
	if err != nil {
		return nil, api.Errorf(api.CodeInvalidRequest, "%v", err)
	}
	query := request.URL.Query()
	if !query.Has(api.QueryAfter) {
		stored, err := h.Records.Get(request.Context(), key)
		return api.RecordResult{Record: stored}, err
	}
	knownSequence, err := strconv.ParseUint(query.Get(api.QueryAfter), 10, 64)
	if err != nil {
		return nil, api.Errorf(api.CodeInvalidRequest, "query parameter %s is not a sequence number", api.QueryAfter)
	}
	return h.Records.Wait(request.Context(), key, knownSequence)
}

func (h RecordAPI) postRecordExchange(request *http.Request, owner address.Address) (any, error) {
	operations, err := decodeOperations(request)
	if err != nil {
		return nil, err
	}
	ctx, meter := h.Records.MeterResults(request.Context(), budget.GetOwner(request.Context()))
	ctx.Value(requestMemoryKey{}).(*requestMemory).results = meter
	results, err := h.Records.Exchange(ctx, owner, operations)
	return api.RecordResults{Results: results}, err
}

func decodeOperations(request *http.Request) ([]api.RecordOperation, error) {
	exchange, err := decodeBody[api.RecordExchange](request, api.MaxBodySize)
	if err != nil {
		return nil, err
	}
	if err := exchange.Validate(); err != nil {
		return nil, api.Errorf(api.CodeInvalidRequest, "%v", err)
	}
	return exchange.Operations, nil
}
