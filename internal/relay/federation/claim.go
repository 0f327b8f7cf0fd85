package federation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
)

// handleClaimRequest returns an empty body unless the relay has a claim with another ID than that in request.
func (r *Receiver) handleClaimRequest(ctx context.Context, request peer.Request) ([]byte, error) {
	const maxIDBytes = 20
	if request.Length > maxIDBytes {
		return nil, &requestError{peer.StatusMalformed, fmt.Sprintf("the ID of the known claim exceeds %d bytes", maxIDBytes)}
	}
	knownID, err := request.ReadBody()
	if err != nil {
		return nil, errIncomplete
	} else if !r.options.IsClosing() {
		return nil, nil
	}
	claim := r.options.GetClaim(ctx)
	if claim == nil {
		return nil, &requestError{peer.StatusUnavailable, "the first scan of the accounts has not ended"}
	} else if strconv.FormatInt(claim.ID, 10) == string(knownID) {
		return nil, nil
	}
	return json.Marshal(claim)
}

// fetchClaim returns nil if the destination of batch has no claim other than batch.ClaimID.
func (t *Transport) fetchClaim(ctx context.Context, batch queue.Batch) (*api.ForwardClaim, error) {
	current, err := t.getRoute(ctx, batch.Domain)
	if err != nil {
		return nil, err
	}
	body, err := t.callPeer(ctx, current.host, peer.KindForwardClaim, peer.Payload{Head: strconv.AppendInt(nil, batch.ClaimID, 10)})
	if errors.Is(err, errUnsupported) {
		return nil, nil
	} else if err != nil || len(body) == 0 {
		return nil, err
	}
	var claim api.ForwardClaim
	if json.Unmarshal(body, &claim) != nil || claim.Age < 0 || len(claim.Exceptions) > api.MaxExceptionBytes {
		return nil, fmt.Errorf("the response is not a claim with at most %d bytes of exceptions", api.MaxExceptionBytes)
	}
	return &claim, nil
}
