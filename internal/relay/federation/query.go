package federation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/ratelimit"
	"example.org/vostok/internal/relay/store"
)

const (
	queryVersion = 1
	// maxQueryBytes fits api.MaxDeliveryIDs queries with the longest local parts.
	maxQueryBytes = api.MaxDeliveryIDs*(address.MaxLength+2*api.DeliveryIDSize) + 1<<10
	// An operator may ask about queryBurst IDs at once, and as many per queryPeriod.
	// That exceeds the rate of a stream, whose updates may each need a query after an outage.
	queryBurst, queryPeriod = 4 * api.MaxDeliveryIDs, 250 * time.Millisecond
)

// wireAnswers lists the answers that a destination can give. Their indexes are wire format.
var wireAnswers = []api.DeliveryAnswer{
	{Status: api.DeliveryAbsent}, {Status: api.DeliveryStored}, {Status: api.DeliveryFetched},
	{Status: api.DeliveryWait, Cause: api.CauseNoMailbox}, {Status: api.DeliveryWait, Cause: api.CauseMailboxFull}, {Status: api.DeliveryRetryAfter},
	{Status: api.DeliveryWait, Cause: api.CauseDiskFull},
}

var (
	sentQueryCount     = counter.New("queries_sent", "Delivery IDs that the relay has asked other relays about.")
	answeredQueryCount = counter.New("queries_answered", "Delivery IDs that the relay has looked up for other relays.")

	errQueriesBusy = &requestError{peer.StatusUnavailable, "too busy for queries, try again later"}
)

// QueryResult is a relay's response to queries.
type QueryResult struct {
	// Answers is as in api.DeliveryReport.
	Answers [][]api.DeliveryAnswer
	// Lineage is nil if its running epoch is the known one.
	Lineage api.Lineage
}

// QueryDeliveries asks the relay of domain, which has all addresses of queries, on a link or else by HTTPS.
func (t *Transport) QueryDeliveries(ctx context.Context, domain string, knownEpoch api.Epoch, queries []api.DeliveryQuery) (QueryResult, error) {
	current, err := t.getRoute(ctx, domain)
	if err != nil {
		return QueryResult{}, err
	}
	idCount := countIDs(queries)
	if err := t.queryPacer.waitForTurn(ctx, domain, idCount); err != nil {
		return QueryResult{}, err
	}
	sentQueryCount.Add(idCount)
	query, hasLink := encodeQueries(domain, knownEpoch, queries), current.protocol != protocolMXDeliv
	var body []byte
	if hasLink {
		body, err = t.callPeer(ctx, current.host, peer.KindQuery, peer.Payload{Head: query})
		noLink, isNoLink := errors.AsType[*peer.NoLinkError](err)
		hasLink = !errors.Is(err, errUnsupported) && (!isNoLink || !noLink.IsVostok)
	}
	if !hasLink {
		body, err = t.postQuery(ctx, current.host, query)
	}
	if err != nil {
		return QueryResult{}, err
	}
	return decodeQueryResult(body, queries)
}

// queryPacer keeps the queries to each relay within the rate that it allows, since each refusal costs a holder
// a round and a further lease. It uses half of the burst, which leaves the other half for unequal delays.
type queryPacer struct {
	clock *clock.Clock
	rate  *ratelimit.Limiter[string] // by domain
}

func newQueryPacer(timeSource *clock.Clock) queryPacer {
	return queryPacer{timeSource, ratelimit.New[string](timeSource, queryBurst/2, queryPeriod/2)}
}

// waitForTurn returns an error for which IsBusy is true if ctx ends first.
func (p queryPacer) waitForTurn(ctx context.Context, domain string, idCount int) error {
	if delay := p.rate.Borrow(domain, idCount); delay > 0 && p.clock.Sleep(ctx, delay) != nil {
		p.rate.Take(domain, -idCount)
		return fmt.Errorf("the query has expired while it waited for the rate limit: %w", errNativeRefusal)
	}
	return nil
}

// IsBusy reports whether err is the answer of a running relay that has declined a request for now.
func IsBusy(err error) bool { return errors.Is(err, errNativeRefusal) }

func countIDs(queries []api.DeliveryQuery) (idCount int) {
	for _, query := range queries {
		idCount += len(query.IDs)
	}
	return idCount
}

func (r *Receiver) handleQuery(ctx context.Context, request peer.Request) ([]byte, error) {
	return r.answerQuery(ctx, budget.IdentifyPeer(address.GetRegisteredDomain(request.Sender)), request)
}

// answerQuery charges owner.
func (r *Receiver) answerQuery(ctx context.Context, owner budget.Owner, request peer.Request) ([]byte, error) {
	if request.Length > maxQueryBytes {
		return nil, &requestError{peer.StatusTooLarge, fmt.Sprintf("a query has at most %d bytes", maxQueryBytes)}
	}
	body, err := request.ReadBody()
	if err != nil {
		return nil, errIncomplete
	}
	domain, knownEpoch, queries, err := decodeQueries(body)
	if err != nil {
		return nil, wrapMalformed(err)
	} else if domain != r.options.Domain {
		return nil, r.newForeignDomainError()
	}
	idCount := countIDs(queries)
	if !r.queryRate.Allow(owner.String(), idCount) {
		return nil, errQueriesBusy
	}
	answers, err := r.options.FindDeliveries(budget.WithOwner(ctx, owner), queries)
	if err != nil {
		return nil, err
	}
	r.applyBlock(request.Sender, queries, answers)
	answeredQueryCount.Add(idCount)
	return encodeQueryResult(answers, r.options.Store.GetLineage(), knownEpoch), nil
}

func encodeQueries(domain string, knownEpoch api.Epoch, queries []api.DeliveryQuery) []byte {
	fields := store.NewEncoder(queryVersion).PutString(domain).PutUint(uint64(knownEpoch)).PutUint(uint64(len(queries)))
	var packed []byte
	for _, query := range queries {
		packed = packed[:0]
		for _, id := range query.IDs {
			packed = append(packed, id[:]...)
		}
		fields.PutString(query.Address.Local()).PutBytes(packed)
	}
	return fields.Bytes()
}

// decodeQueries does not validate addresses: a malformed one matches no account.
func decodeQueries(body []byte) (domain string, knownEpoch api.Epoch, queries []api.DeliveryQuery, _ error) {
	fields := store.NewDecoder(body, queryVersion)
	domain, knownEpoch = fields.ReadString(), api.Epoch(fields.ReadUint())
	idCount, queryCount := 0, fields.ReadCount()
	ids := make([]api.DeliveryID, 0, min(len(body)/api.DeliveryIDSize, queryCount, api.MaxDeliveryIDs))
	queries = slices.Grow(queries, cap(ids))
	for index := range queryCount {
		local, packed := fields.ReadSharedBytes(), fields.ReadSharedBytes()
		if idCount += len(packed) / api.DeliveryIDSize; idCount > api.MaxDeliveryIDs || len(local)+len(domain) >= address.MaxLength {
			return "", 0, nil, fmt.Errorf("request has more than %d IDs, or an address that is too long", api.MaxDeliveryIDs)
		} else if len(packed) == 0 || len(packed)%api.DeliveryIDSize != 0 {
			return "", 0, nil, fmt.Errorf("query %d has %d bytes of IDs, expected a positive multiple of %d", index, len(packed), api.DeliveryIDSize)
		}
		firstIndex := len(ids)
		for id := range slices.Chunk(packed, api.DeliveryIDSize) {
			ids = append(ids, api.DeliveryID(id))
		}
		queries = append(queries, api.DeliveryQuery{Address: address.Address(string(local) + "@" + domain), IDs: slices.Clip(ids[firstIndex:])})
	}
	if err := fields.Finish(); err != nil {
		return "", 0, nil, fmt.Errorf("malformed query: %w", err)
	}
	return domain, knownEpoch, queries, nil
}

// encodeQueryResult writes one position, since all answers are from one view.
func encodeQueryResult(answers [][]api.DeliveryAnswer, lineage api.Lineage, knownEpoch api.Epoch) []byte {
	var position api.Position
	codes := make([]byte, 0, len(answers))
	for _, list := range answers {
		for index := range list {
			answer, code := &list[index], 0
			if answer.Position.Epoch != 0 {
				position = answer.Position
			}
			for code < len(wireAnswers)-1 && (wireAnswers[code].Status != answer.Status || wireAnswers[code].Cause != answer.Cause) {
				code++
			}
			codes = append(codes, byte(code))
		}
	}
	return putLineage(putPosition(store.NewEncoder(queryVersion), position), lineage, knownEpoch).PutBytes(codes).Bytes()
}

func decodeQueryResult(body []byte, queries []api.DeliveryQuery) (QueryResult, error) {
	fields := store.NewDecoder(body, queryVersion)
	position := readPosition(fields)
	result := QueryResult{Answers: api.AllocateAnswers(queries), Lineage: readLineage(fields)}
	codes := fields.ReadSharedBytes()
	if err := fields.Finish(); err != nil {
		return QueryResult{}, fmt.Errorf("malformed response: %w", err)
	} else if len(codes) != countIDs(queries) || slices.ContainsFunc(codes, func(code byte) bool { return int(code) >= len(wireAnswers) }) {
		return QueryResult{}, fmt.Errorf("response has %d answers, expected %d known ones", len(codes), countIDs(queries))
	}
	for index, query := range queries {
		for idIndex, code := range codes[:len(query.IDs)] {
			answer := &result.Answers[index][idIndex]
			if *answer = wireAnswers[code]; answer.Status == api.DeliveryStored {
				answer.Position = position
			}
		}
		codes = codes[len(query.IDs):]
	}
	return result, nil
}
