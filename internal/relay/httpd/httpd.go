// Package httpd serves the HTTPS API that package api defines.
//
// [New] returns the handler. It authenticates, decodes and encodes; the
// decisions are those of the outbox, the drain and the mailboxes.
package httpd

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/drain"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/outbox"
	"example.org/vostok/internal/relay/records"
	"example.org/vostok/internal/relay/store"
)

// maxSmallBodySize limits the requests that carry no announcement.
const maxSmallBodySize = 64 << 10

// maxPreallocatedBodySize bounds the memory that a request takes before its body
// has arrived.
const maxPreallocatedBodySize = 128 << 10

// Options are the dependencies and settings of a Handler. All are required.
type Options struct {
	Store     *store.Store
	Gate      *admission.Gate
	Accounts  *account.Service
	Mailboxes *mailbox.Service
	Outbox    *outbox.Service
	Drains    *drain.Service
	Records   *records.Service
	Clock     *clock.Clock
	Logger    *slog.Logger
	// Limits and RecordRelays are reported to clients.
	Limits       api.Limits
	RecordRelays []string
}

// Handler is the http.Handler of every path below api.PathPrefix.
type Handler struct {
	options Options
	mux     *http.ServeMux
}

// endpoint serves one request of the authenticated owner. A nil result means a
// response without a body.
type endpoint func(request *http.Request, owner address.Address) (result any, err error)

// access says who may call an endpoint.
type access int

const (
	accessPublic access = iota
	// accessActive requires the login of an account that is not retired.
	accessActive
	// accessAny also admits a retired account.
	accessAny
)

// New returns the handler.
func New(options Options) *Handler {
	h := &Handler{options: options, mux: http.NewServeMux()}
	for _, route := range []struct {
		pattern string
		access  access
		serve   endpoint
	}{
		{"GET " + api.PathInfo, accessPublic, h.getInfo},
		{"PUT " + api.PathAccount, accessActive, h.putAccount},
		{"PUT " + api.PathDevices + "{id}", accessAny, h.putDevice},
		{"DELETE " + api.PathDevices + "{id}", accessAny, h.deleteDevice},
		{"PUT " + api.PathDrain, accessActive, h.putDrain},
		{"GET " + api.PathDrain, accessAny, h.getDrain},
		{"DELETE " + api.PathDrain, accessActive, h.deleteDrain},
		{"PUT " + api.PathAnnouncements + "{id}", accessActive, h.putAnnouncement},
		{"PATCH " + api.PathAnnouncements + "{id}", accessActive, h.patchAnnouncement},
		{"DELETE " + api.PathAnnouncements + "{id}", accessAny, h.deleteAnnouncement},
		{"GET " + api.PathAnnouncements + "{id}", accessAny, h.getAnnouncement},
		{"GET " + api.PathRecords + "{key}", accessPublic, h.getRecord},
		{"POST " + api.PathRecordExchange, accessAny, h.postRecordExchange},
		{"/", accessPublic, rejectUnknownPath},
	} {
		h.mux.HandleFunc(route.pattern, func(writer http.ResponseWriter, request *http.Request) {
			owner, err := h.authenticate(request, route.access)
			var result any
			if err == nil {
				result, err = route.serve(request, owner)
			}
			h.writeResponse(writer, request, result, err)
		})
	}
	return h
}

func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	h.mux.ServeHTTP(writer, request)
}

// rejectUnknownPath avoids CodeNotFound, which tells a client that the relay
// has lost a resource.
func rejectUnknownPath(request *http.Request, _ address.Address) (any, error) {
	return nil, api.Errorf(api.CodeInvalidRequest, "the API has no %s %.100q", request.Method, request.URL.Path)
}

// authenticate creates the account at its first login, as IMAP and SMTP do.
func (h *Handler) authenticate(request *http.Request, required access) (address.Address, error) {
	if required == accessPublic {
		return "", nil
	}
	user, password, found := request.BasicAuth()
	if !found {
		return "", api.Errorf(api.CodeUnauthorized, "request has no Basic credentials")
	}
	owner, err := address.Parse(user)
	if err != nil {
		return "", api.Errorf(api.CodeUnauthorized, "user name: %v", err)
	}
	ctx := account.WithRemoteAddress(request.Context(), request.RemoteAddr)
	if required == accessActive {
		return owner, h.options.Accounts.Authenticate(ctx, owner, password)
	}
	_, err = h.options.Accounts.Login(ctx, owner, password)
	return owner, err
}

func (h *Handler) writeResponse(writer http.ResponseWriter, request *http.Request, result any, err error) {
	status := http.StatusOK
	if err != nil {
		refusal := h.classifyError(request, err)
		result, status = refusal, refusal.Code.HTTPStatus()
	}
	if status == http.StatusUnauthorized {
		writer.Header().Set("WWW-Authenticate", `Basic realm="vostok"`)
	}
	if result == nil {
		writer.WriteHeader(http.StatusNoContent)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(result) // It fails only if the client is gone.
}

// classifyError returns what the client is told. The cause of an internal error
// goes to the log only.
func (h *Handler) classifyError(request *http.Request, err error) *api.Error {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal
	}
	switch {
	case errors.Is(err, account.ErrRetired):
		return api.Errorf(api.CodeRetired, "%v", err)
	case errors.Is(err, account.ErrSignUpsClosed):
		return api.Errorf(api.CodeForbidden, "%v", err)
	case errors.Is(err, account.ErrLimited):
		return api.Errorf(api.CodeRateLimited, "%v", err)
	case errors.Is(err, account.ErrDenied):
		return api.Errorf(api.CodeUnauthorized, "%v", err)
	case errors.Is(err, mailbox.ErrInvalidDevice):
		return api.Errorf(api.CodeInvalidRequest, "%v", err)
	case request.Context().Err() == nil:
		h.options.Logger.Error("API request failed", "route", request.Pattern, "error", err)
	}
	return api.Errorf(api.CodeUnavailable, "temporary failure; repeat the request later")
}

// decodeBody reads a body of at most limit bytes. An empty body is the
// zero value.
func decodeBody[Body any](request *http.Request, limit int64) (body Body, err error) {
	data, err := readBody(request, limit)
	if err != nil {
		return body, err
	}
	return parseBody[Body](data)
}

func readBody(request *http.Request, limit int64) ([]byte, error) {
	var buffer bytes.Buffer
	if request.ContentLength <= limit {
		buffer.Grow(int(min(max(request.ContentLength, 0), maxPreallocatedBodySize)) + bytes.MinRead)
		if _, err := buffer.ReadFrom(io.LimitReader(request.Body, limit+1)); err != nil {
			return nil, api.Errorf(api.CodeUnavailable, "request body is incomplete")
		}
	}
	if max(request.ContentLength, int64(buffer.Len())) > limit {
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
