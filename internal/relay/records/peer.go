package records

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/store"
)

// maxJSONValues bounds a request or response of another relay.
const maxJSONValues = 32 * api.MaxRecordOperations

// callRelay sends operations in the binary encoding, and a greeting as JSON.
func (s *Service) callRelay(ctx context.Context, domain string, exchange api.RecordExchange) (peer.Response, error) {
	if !exchange.IsGreeting {
		return s.options.Peers.Call(ctx, domain, peer.KindRecords, encodeOperations(exchange.Operations))
	}
	body, err := json.Marshal(exchange)
	if err != nil {
		return peer.Response{}, err
	}
	return s.options.Peers.Call(ctx, domain, peer.KindRecords, body)
}

func isBinary(body []byte) bool {
	return len(body) > 0 && (body[0] == binaryVersion || body[0] == knownSequenceVersion)
}

// checkResponse takes the results of a call, and returns api.ErrUnsupported for a server without a record store.
func checkResponse(domain string, response peer.Response, err error) error {
	if foreign, isForeign := errors.AsType[*peer.NoLinkError](err); isForeign && foreign.ProbeStatus < http.StatusInternalServerError {
		return api.ErrUnsupported
	}
	if err == nil && response.Status != peer.StatusOK {
		return fmt.Errorf("relay %s answered with status %#x", domain, response.Status)
	}
	return err
}

// sendExchange has the relay at domain apply the operations, charged to this one.
func (s *Service) sendExchange(ctx context.Context, domain string, exchange api.RecordExchange) ([]api.RecordResult, error) {
	operations := exchange.Operations
	response, err := s.callRelay(ctx, domain, exchange)
	if err := checkResponse(domain, response, err); err != nil {
		return nil, err
	}
	var decoded api.RecordResults
	if isBinary(response.Body) {
		decoded.Results, err = decodeResults(response.Body)
	} else {
		err = api.DecodeJSON(response.Body, maxJSONValues, &decoded)
	}
	if err != nil {
		return nil, fmt.Errorf("decode the response of relay %s: %w", domain, err)
	}
	if len(decoded.Results) != len(operations) {
		return nil, fmt.Errorf("response of relay %s has %d results, expected %d", domain, len(decoded.Results), len(operations))
	}
	replaceInvalidResults(domain, decoded.Results)
	if response.IsRepeat {
		api.ReplaceAmbiguousConflicts(operations, decoded.Results)
	}
	chargeResults(ctx, decoded.Results)
	detachRecords(decoded.Results, len(response.Body))
	return decoded.Results, nil
}

// ServePeer is the peer.Handler for peer.KindRecords. The sender is the authenticating relay.
func (s *Service) ServePeer(ctx context.Context, request peer.Request) peer.Response {
	if request.Length > api.MaxBodySize {
		return peer.Response{Status: peer.StatusTooLarge, Body: fmt.Appendf(nil, "request exceeds %d bytes", api.MaxBodySize)}
	}
	// Records do not wait behind their operator's mail.
	charged := s.newPayer(request.Sender)
	owner := budget.IdentifyPeer("records of " + charged.registeredDomain)
	if request.Length > peer.MaxSmallBytes {
		// The body, its decoded form and the transaction.
		memory, err := s.options.Memory.Reserve(ctx, owner, 3*int64(request.Length))
		if err != nil {
			return peer.Response{Status: peer.StatusUnavailable, Body: []byte(budget.ErrBusy.Error())}
		}
		defer memory.Release()
		request.Body = memory.Reader(request.Body, request.Interrupt)
	}
	var exchange api.RecordExchange
	body, err := request.ReadBody()
	if err == nil && isBinary(body) {
		exchange.Operations, err = decodeOperations(body, s.options.Domain)
	} else if err == nil {
		err = api.DecodeJSON(body, maxJSONValues, &exchange)
	}
	if err == nil {
		err = exchange.Validate()
	}
	if err != nil {
		return peer.Response{Status: peer.StatusMalformed, Body: []byte(err.Error())}
	}
	if exchange.IsGreeting && s.directory != nil {
		s.directory.handleGreeting(request.Sender)
	}
	ctx, meter := s.MeterResults(ctx, owner)
	defer meter.Release()
	// A response that is too large would also fail the other accounts' operations in it.
	meter.maxBytes = peer.MaxResponseBytes - 2*api.MaxRecordOperations*freeRecordBytes
	results, err := s.applyFor(store.WithOwner(ctx, store.Owner("peer:"+request.Sender)), charged, exchange.Operations)
	if err == nil && isBinary(body) {
		peer.ReleaseBuffer(body) // The store has copied the records.
		body = encodeResults(results)
	} else if err == nil {
		body, err = json.Marshal(api.RecordResults{Results: results})
	}
	if err != nil {
		if ctx.Err() == nil {
			s.options.Logger.Error("record request from another relay failed", "error", err)
		}
		return peer.Response{Status: peer.StatusUnavailable, Body: []byte("local error, try again later")}
	}
	return peer.Response{Status: peer.StatusOK, Body: body}
}
