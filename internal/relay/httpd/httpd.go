// Package httpd serves the HTTPS API that package api defines.
//
// [New] returns the handler. It authenticates, decodes and encodes; the
// decisions are those of the holder, the drain and the mailboxes.
package httpd

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// maxSmallBodySize limits the requests that carry no announcement.
const maxSmallBodySize = 64 << 10

const (
	// A response of more than maxUnchargedResponseBytes takes a reservation.
	maxUnchargedResponseBytes = 16 << 10
	// A client that is refused for overload is told to return after a random time
	// between busyRetryDelay and twice that, so that the excess does not return at once.
	busyRetryDelay = 5 * time.Second
)

// Options are the dependencies and settings of a Handler. Only Memory is optional.
type Options struct {
	Store     *store.Store
	Gate      *admission.Gate
	Memory    *budget.Budget
	Accounts  *account.Service
	Mailboxes *mailbox.Service
	Clock     *clock.Clock
	Logger    *slog.Logger
	// Limits, RecordRelays and PartnerRelays are reported to clients.
	Limits        api.Limits
	RecordRelays  RecordRelayDirectory
	PartnerRelays []string
	// IdentityKey is the result of identity.Load.
	IdentityKey ed25519.PrivateKey
	// IssueMovedAccount is [movelink.Service.IssueAccount].
	IssueMovedAccount func(ctx context.Context, seed, token string) (_ account.Account, password string, _ error)
	// Routes are served beside those of the account and its devices.
	Routes []Route
}

// RecordRelayDirectory is the part of records.Directory that suggests relays.
type RecordRelayDirectory interface {
	Suggest() []string
	SuggestForSignUp(accountCount uint64) []string
}

// Handler is the http.Handler of every path below api.PathPrefix.
type Handler struct {
	options Options
	mux     *http.ServeMux
	// deferredCount counts the calls of deferUpdate in progress.
	deferredCount atomic.Int32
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
		{"PUT " + api.PathAccount, AccessPublic, h.putAccount},
		{"PUT " + api.PathDevices + "{id}", AccessAny, h.putDevice},
		{"DELETE " + api.PathDevices + "{id}", AccessAny, h.deleteDevice},
		{"/", AccessPublic, rejectUnknownPath},
	}, options.Routes...) {
		h.mux.HandleFunc(route.Pattern, func(writer http.ResponseWriter, request *http.Request) {
			h.serveRoute(route, writer, request)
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
	return nil, api.Errorf(api.CodeInvalidRequest, "the API has no %s %.100q; if your client is older than this relay, upgrade it on all your devices", request.Method, request.URL.Path)
}

type holderKey struct{}

// ServeTunneled answers a request that holder has sent on a connection of another
// protocol, on which it has logged in.
func (h *Handler) ServeTunneled(request *http.Request, holder account.Account) (status int, body []byte) {
	response := bufferedResponse{header: http.Header{}, status: http.StatusOK}
	h.mux.ServeHTTP(&response, request.WithContext(context.WithValue(request.Context(), holderKey{}, holder)))
	return response.status, response.Bytes()
}

type bufferedResponse struct {
	bytes.Buffer
	header http.Header
	status int
}

func (r *bufferedResponse) Header() http.Header    { return r.header }
func (r *bufferedResponse) WriteHeader(status int) { r.status = status }

func (h *Handler) serveRoute(route Route, writer http.ResponseWriter, request *http.Request) {
	ctx, owner, err := h.authenticate(request, route.Access, h.options.Accounts.Login)
	var body []byte
	if err == nil {
		body, err = h.runRoute(ctx, route, request, owner)
	}
	var output io.Writer = writer
	if err == nil && len(body) > maxUnchargedResponseBytes {
		var reservation *budget.Reservation
		if reservation, err = h.options.Memory.TryReserve(budget.GetOwner(ctx), int64(len(body))); err == nil {
			defer reservation.Release()
			output = reservation.Writer(writer, func() { abortConnection(ctx) })
		}
	}
	switch buffered, isTunneled := writer.(*bufferedResponse); {
	case err != nil:
		writeRefusal(writer, h.classifyError(request, err))
	case body == nil:
		writer.WriteHeader(http.StatusNoContent)
	case isTunneled:
		buffered.Buffer = *bytes.NewBuffer(body) // Copying it in parts would allocate over twice its size.
	default:
		writer.Header().Set("Content-Type", "application/json")
		_, _ = output.Write(body) // It fails only if the client is gone.
	}
}

// runRoute returns the encoded result, or nil for none. The route's reservations cover the encoding.
func (h *Handler) runRoute(ctx context.Context, route Route, request *http.Request, owner address.Address) ([]byte, error) {
	memory := &requestMemory{budget: h.options.Memory, gate: h.options.Gate}
	defer func() {
		memory.reservation.Release()
		memory.values.Release()
		memory.results.Release()
	}()
	result, err := route.Serve(request.WithContext(context.WithValue(ctx, requestMemoryKey{}, memory)), owner)
	if err != nil || result == nil {
		return nil, err
	}
	return json.Marshal(result)
}

// loginFunc has the contract of [account.Service.Login].
type loginFunc func(ctx context.Context, owner address.Address, password string) (account.Account, error)

// authenticate creates the account at its first login, as IMAP and SMTP do. The
// context that it returns is charged for the account.
func (h *Handler) authenticate(request *http.Request, required Access, logIn loginFunc) (ctx context.Context, owner address.Address, err error) {
	if ctx = request.Context(); required == AccessPublic {
		return ctx, "", nil
	}
	holder, isTunneled := ctx.Value(holderKey{}).(account.Account)
	if !isTunneled {
		user, password, found := request.BasicAuth()
		if !found {
			return nil, "", api.Errorf(api.CodeUnauthorized, "request has no Basic credentials")
		}
		if owner, err = address.Parse(user); err != nil {
			return nil, "", api.Errorf(api.CodeUnauthorized, "user name: %v", err)
		}
		if request.URL.RawQuery != "" {
			ctx = admission.WithInvitation(ctx, request.URL.Query().Get(api.QueryInvitation))
		}
		if holder, err = logIn(ctx, owner, password); err != nil {
			return nil, "", err
		}
		ctx = h.options.Gate.ChargeAccount(ctx, holder)
	}
	if required == AccessActive && holder.State != account.Active {
		return nil, "", account.ErrRetired
	}
	return ctx, holder.Address, nil
}

func writeRefusal(writer http.ResponseWriter, refusal *api.Error) {
	if refusal.Code == api.CodeUnauthorized {
		writer.Header().Set("WWW-Authenticate", `Basic realm="vostok"`)
	}
	if refusal.RetryAfter > 0 {
		writer.Header().Set("Retry-After", strconv.FormatFloat(math.Ceil(time.Duration(refusal.RetryAfter).Seconds()), 'f', 0, 64))
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(refusal.Code.HTTPStatus())
	_ = json.NewEncoder(writer).Encode(refusal) // It fails only if the client is gone.
}

// NewBusyRefusal returns the error that tells a client when to return to an
// overloaded relay.
func NewBusyRefusal(reason string) *api.Error {
	return &api.Error{Code: api.CodeRateLimited, Message: reason, RetryAfter: api.Duration(busyRetryDelay + rand.N(busyRetryDelay))}
}

// classifyError returns what the client is told. The cause of an internal error
// goes to the log only.
func (h *Handler) classifyError(request *http.Request, err error) *api.Error {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal
	}
	if limit, isLimit := errors.AsType[*admission.LimitError](err); isLimit {
		return &api.Error{Code: api.CodeRateLimited, Message: limit.Error(), RetryAfter: api.Duration(limit.RetryAfter + time.Millisecond)}
	}
	switch {
	case errors.Is(err, budget.ErrBusy):
		return NewBusyRefusal(budget.ErrBusy.Error())
	case errors.Is(err, queue.ErrLimited):
		return NewBusyRefusal(err.Error())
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
