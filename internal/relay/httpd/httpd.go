// Package httpd serves the HTTPS API that package api defines.
//
// [New] returns the handler. It authenticates, decodes and encodes; the
// decisions are those of the outbox, the drain and the mailboxes.
package httpd

import (
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/mailbox"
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
	Clock     *clock.Clock
	Logger    *slog.Logger
	// Limits and RecordRelays are reported to clients.
	Limits       api.Limits
	RecordRelays []string
	// Routes are served beside those of the account and its devices.
	Routes []Route
}

// Handler is the http.Handler of every path below api.PathPrefix.
type Handler struct {
	options Options
	mux     *http.ServeMux
}

// Route is one endpoint of the API.
type Route struct {
	// Pattern is as for http.ServeMux.
	Pattern string
	Access  Access
	// Serve answers one request of the authenticated owner. The result is encoded
	// as JSON, and nil means a response without a body. The client sees the text
	// of an [*api.Error].
	Serve func(request *http.Request, owner address.Address) (result any, err error)
}

// Access says who may call a Route.
type Access int

const (
	// AccessPublic requires no login.
	AccessPublic Access = iota
	// AccessActive requires the login of an account that is not retired.
	AccessActive
	// AccessAny also admits a retired account.
	AccessAny
)

// New returns the handler.
func New(options Options) *Handler {
	h := &Handler{options: options, mux: http.NewServeMux()}
	for _, route := range append([]Route{
		{"GET " + api.PathInfo, AccessPublic, h.getInfo},
		{"PUT " + api.PathAccount, AccessActive, h.putAccount},
		{"PUT " + api.PathDevices + "{id}", AccessAny, h.putDevice},
		{"DELETE " + api.PathDevices + "{id}", AccessAny, h.deleteDevice},
		{"/", AccessPublic, rejectUnknownPath},
	}, options.Routes...) {
		h.mux.HandleFunc(route.Pattern, func(writer http.ResponseWriter, request *http.Request) {
			owner, err := h.authenticate(request, route.Access)
			var result any
			if err == nil {
				result, err = route.Serve(request, owner)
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
func (h *Handler) authenticate(request *http.Request, required Access) (address.Address, error) {
	if required == AccessPublic {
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
	if required == AccessActive {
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
