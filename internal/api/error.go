package api

import (
	"errors"
	"fmt"
	"net/http"
	"time"
)

// ErrorCode classifies an [Error].
type ErrorCode string

// The error codes. [ErrorCode.HTTPStatus] gives the status of each.
const (
	// CodeInvalidRequest means that the request is malformed.
	CodeInvalidRequest ErrorCode = "invalid_request"
	// CodeUnauthorized means that the credentials are missing or wrong.
	CodeUnauthorized ErrorCode = "unauthorized"
	// CodeForbidden means that the relay refuses by policy, such as closed sign-ups.
	CodeForbidden ErrorCode = "forbidden"
	// CodeNotFound means that the resource does not exist.
	CodeNotFound ErrorCode = "not_found"
	// CodeConflict means that a precondition failed and nothing was changed.
	CodeConflict ErrorCode = "conflict"
	// CodeRetired means that the drain of the address has ended.
	CodeRetired ErrorCode = "retired"
	// CodeTooLarge means that the body exceeds MaxBodySize.
	CodeTooLarge ErrorCode = "too_large"
	// CodeRateLimited means that the request can be repeated later.
	CodeRateLimited ErrorCode = "rate_limited"
	// CodeUnavailable means that the relay failed; the request may have had its effect.
	CodeUnavailable ErrorCode = "unavailable"
)

// HTTPStatus returns the status of a response that carries the code.
func (c ErrorCode) HTTPStatus() int {
	switch c {
	case CodeInvalidRequest:
		return http.StatusBadRequest
	case CodeUnauthorized:
		return http.StatusUnauthorized
	case CodeForbidden:
		return http.StatusForbidden
	case CodeNotFound:
		return http.StatusNotFound
	case CodeConflict:
		return http.StatusConflict
	case CodeRetired:
		return http.StatusGone
	case CodeTooLarge:
		return http.StatusRequestEntityTooLarge
	case CodeRateLimited:
		return http.StatusTooManyRequests
	default:
		return http.StatusServiceUnavailable
	}
}

// Error is the body of every response with a status of 400 or above.
type Error struct {
	Code    ErrorCode `json:"code"`
	Message string    `json:"message"`
	// RetryAfter, unless 0, is when to repeat a request that got CodeRateLimited. The
	// relay is working, so the refusal is no reason to give it up.
	RetryAfter Duration `json:"retry_after,omitempty"`
}

// Errorf returns an Error with a formatted message.
func Errorf(code ErrorCode, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Error quotes both fields, because they may come from a remote party.
func (e *Error) Error() string {
	return fmt.Sprintf("%q (code %q)", e.Message, e.Code)
}

// HasCode reports whether err wraps an [Error] with the given code.
func HasCode(err error, code ErrorCode) bool {
	apiError, ok := errors.AsType[*Error](err)
	return ok && apiError.Code == code
}

// ErrUnsupported means that the server answered, but not as a Vostok relay.
var ErrUnsupported = errors.New("server does not implement the Vostok API")

// DatedError wraps [ErrUnsupported] for a response with a Date header (RFC 9110, section 6.6.1).
type DatedError struct {
	Err  error
	Date time.Time
}

func (e *DatedError) Error() string { return e.Err.Error() }

func (e *DatedError) Unwrap() error { return e.Err }
