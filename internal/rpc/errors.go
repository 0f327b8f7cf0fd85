package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"reflect"
	"slices"

	"github.com/creachadair/jrpc2"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/jsonform"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/client/submit"
	"example.org/vostok/internal/client/watchdog"
	"example.org/vostok/internal/network"
)

var (
	errParse          = errors.New("parse error")
	errInvalidRequest = errors.New("invalid request")
	errMethodNotFound = errors.New("no such method")
)

// errorKind is a class of errors with a stable code and name.
type errorKind struct {
	code    jrpc2.Code
	name    string
	matches func(error) bool
	// description is empty for an error of package client, whose comment replaces it.
	description string
}

// errorKinds is searched in order. A code or a name is never changed or reused.
var errorKinds = []errorKind{
	{jrpc2.ParseError, "parse_error", matchError(errParse), "The line is not JSON in UTF-8."},
	{jrpc2.InvalidRequest, "invalid_request", matchError(errInvalidRequest), "The line is not a request or a batch of at most 1,000, or an ID is in use."},
	{jrpc2.MethodNotFound, "method_not_found", matchError(errMethodNotFound), "No method has that name."},
	{jrpc2.InvalidParams, "invalid_argument", matchError(client.ErrInvalidArgument, store.ErrNotExport), ""},

	{100, "no_profile", matchError(client.ErrNoProfile), ""},
	{101, "profile_exists", matchError(client.ErrProfileExists), ""},
	{102, "already_running", matchError(client.ErrAlreadyRunning), ""},
	{103, "device_removed", matchError(client.ErrDeviceRemoved), ""},
	{104, "device_not_found", matchError(client.ErrDeviceNotFound), ""},
	{105, "not_backup", matchError(client.ErrNotBackup), ""},
	{106, "wrong_passphrase", matchError(client.ErrWrongPassphrase), ""},
	{107, "contact_not_found", matchError(client.ErrContactNotFound), ""},
	{108, "ambiguous_contact", matchError(client.ErrAmbiguousContact), ""},
	{109, "contact_blocked", matchError(client.ErrContactBlocked), ""},
	{110, "group_not_found", matchError(client.ErrGroupNotFound), ""},
	{111, "ambiguous_group", matchError(client.ErrAmbiguousGroup), ""},
	{112, "not_member", matchError(client.ErrNotMember), ""},
	{113, "message_not_found", matchError(client.ErrMessageNotFound), ""},
	{114, "attachment_not_found", matchError(client.ErrAttachmentNotFound), ""},
	{115, "not_own_message", matchError(client.ErrNotOwnMessage), ""},
	{116, "not_draining", matchError(client.ErrNotDraining), ""},
	{117, "no_suggestion", matchError(client.ErrNoSuggestion), ""},
	{118, "event_log_disabled", matchError(client.ErrEventLogDisabled), ""},
	{119, "event_not_found", matchError(client.ErrEventNotFound), ""},

	{2, "line_too_long", matchError(errLineTooLong), "The line has more than 48 MiB."},
	{3, "too_many_waits", matchError(errTooManyWaits), "16 calls of run, wait_for_events and wait_until_served are in progress."},
	{jrpc2.Cancelled, "cancelled", matchError(context.Canceled), "cancel_request, close or the end of the input has ended the call."},
	{4, "storage_failure", matchError(store.ErrDatabase), "The profile cannot be read or written, for example on a full disk."},
	{5, "relay_refusal", isRelayRefusal, "A relay has refused the request."},
	{7, "relay_key_changed", matchError(network.ErrKeyChanged), "A relay with a self-signed certificate has another key. See trust_relay_key."},
	{6, "network_failure", isNetworkFailure, "A relay cannot be reached, or does not answer in time."},
	{1, "failure", func(error) bool { return true }, "Any other failure. A later release may give it a code of its own."},
}

// matchError returns a predicate for the errors that wrap one of targets.
func matchError(targets ...error) func(error) bool {
	return func(err error) bool {
		return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
	}
}

func hasType[Target error](err error) bool {
	_, found := errors.AsType[Target](err)
	return found
}

func isRelayRefusal(err error) bool {
	return hasType[*api.Error](err) || matchError(fetch.ErrLoginRefused, submit.ErrRefused, submit.ErrDeferred)(err)
}

func isNetworkFailure(err error) bool {
	return hasType[*network.ConnectError](err) || hasType[*net.OpError](err) || matchError(context.DeadlineExceeded, watchdog.ErrSilent)(err)
}

// encodeError returns the error object for err. result is what the method has returned with it, or nil.
func encodeError(err error, result any) *jrpc2.Error {
	var kind errorKind
	for _, kind = range errorKinds {
		if kind.matches(err) {
			break
		}
	}
	data := struct {
		Name          string          `json:"name"`
		PartialResult json.RawMessage `json:"partial_result,omitempty"`
	}{Name: kind.name}
	if result != nil && !reflect.ValueOf(result).IsZero() {
		data.PartialResult, _ = jsonform.Encode(result) // The error matters more.
	}
	return (&jrpc2.Error{Code: kind.code, Message: err.Error()}).WithData(data)
}
