package httpd

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/records"
)

func parseID(request *http.Request) (api.ID, error) {
	id, err := api.ParseID(request.PathValue("id"))
	if err != nil {
		return "", api.Errorf(api.CodeInvalidRequest, "%v", err)
	}
	return id, nil
}

func decodeIDAndBody[Body any](request *http.Request, limit int64) (id api.ID, body Body, err error) {
	if id, err = parseID(request); err == nil {
		body, err = decodeBody[Body](request, limit)
	}
	return id, body, err
}

func parseVersion(request *http.Request, parameter string) (uint32, error) {
	text := request.URL.Query().Get(parameter)
	version, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, api.Errorf(api.CodeInvalidRequest, "query parameter %s is %.40q, expected a 32-bit number", parameter, text)
	}
	return uint32(version), nil
}

// decodeBody reads a body of at most limit bytes. An empty body is the
// zero value.
func decodeBody[Body any](request *http.Request, limit int64) (body Body, err error) {
	data, err := readBody(request, limit, func(capacity int) []byte { return make([]byte, 0, capacity) })
	if err != nil {
		return body, err
	}
	return parseBodyInTurn[Body](request.Context(), data)
}

// parseBodyInTurn lets the owners of large bodies take turns for the processors.
func parseBodyInTurn[Body any](ctx context.Context, data []byte) (body Body, err error) {
	const maxUnqueuedBytes = 4 << 10
	if len(data) > maxUnqueuedBytes {
		memory := ctx.Value(requestMemoryKey{}).(*requestMemory)
		release, err := memory.gate.AdmitComputation(ctx)
		if err != nil {
			return body, err
		}
		defer release()
		if valueCount := api.CountBodyValues(data); valueCount > maxUnchargedValues && valueCount <= api.MaxBodyValues {
			if memory.values, err = memory.budget.TryReserve(budget.GetOwner(ctx), int64(valueCount)*valueBytes); err != nil {
				return body, err
			}
		}
	}
	return parseBody[Body](data)
}

// A request is charged for its body, the decoded form and the transaction.
const bodyCopyCount = 4

// Beyond maxUnchargedValues, it is also charged valueBytes for each JSON value.
const maxUnchargedValues, valueBytes = 2048, 192

// requestMemory has the reservation for the body of one request.
type requestMemory struct {
	budget              *budget.Budget
	gate                *admission.Gate
	reservation, values *budget.Reservation
	results             *records.ResultMeter
}

// reserveCopies charges the request of ctx for a body of byteCount bytes, until its route has returned.
func reserveCopies(ctx context.Context, byteCount int64) (_ *budget.Reservation, err error) {
	memory := ctx.Value(requestMemoryKey{}).(*requestMemory)
	memory.reservation, err = memory.budget.ReserveWithin(ctx, admission.MaxRequestWait, budget.GetOwner(ctx), bodyCopyCount*byteCount)
	return memory.reservation, err
}

type requestMemoryKey struct{}

// readBody charges the body to the request's owner until the route has returned.
func readBody(request *http.Request, limit int64, allocate func(capacity int) []byte) (data []byte, err error) {
	ctx, size := request.Context(), request.ContentLength
	if size == 0 {
		return nil, nil
	} else if size < 0 {
		size = limit
	}
	buffer := &bytes.Buffer{}
	if size <= limit {
		reservation, err := reserveCopies(ctx, size)
		if err != nil {
			return nil, err
		}
		buffer = bytes.NewBuffer(allocate(int(max(request.ContentLength, 0)) + bytes.MinRead))
		_, err = buffer.ReadFrom(io.LimitReader(reservation.Reader(request.Body, func() { interruptBody(request) }), limit+1))
		if errors.Is(err, budget.ErrStalled) {
			return nil, NewBusyRefusal("the request body is too slow for the relay's load; try again later")
		} else if err != nil {
			return nil, api.Errorf(api.CodeUnavailable, "request body is incomplete")
		}
	}
	if max(size, int64(buffer.Len())) > limit {
		return nil, api.Errorf(api.CodeTooLarge, "request body exceeds %d bytes", limit)
	}
	return buffer.Bytes(), nil
}

func parseBody[Body any](data []byte) (body Body, err error) {
	if len(data) == 0 {
		return body, nil
	}
	if err := api.DecodeBody(data, &body); err != nil {
		return body, api.Errorf(api.CodeInvalidRequest, "request body: %.300v", err.Error())
	}
	return body, nil
}
