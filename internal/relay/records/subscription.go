package records

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/store"
)

const (
	// subscriberTimeout is how long a relay keeps its subscriptions without a poll.
	subscriberTimeout = time.Hour
	// subscriptionBytes and subscriberBytes estimate their memory.
	subscriptionBytes, subscriberBytes = 128, 1024
	// maxPollKeys limits the keys of a poll and of its response, so that both share a link.
	maxPollKeys = 1900
)

var pollCount = counter.New("record_polls", "Requests for the changes of the records that a relay has subscribed to.")

// changePoll is a request for changes, or its response.
type changePoll struct {
	// cursor is that of the last response. Any other ends all subscriptions of the sender, so neither a
	// lost response nor a restart of either side can hide a change. In a response, 0 refuses subscriptions.
	cursor uint64
	// isReset says, in a response, that the earlier subscriptions have ended.
	isReset bool
	// keys are no longer subscribed to: in a request they are unneeded, and in a response written.
	keys []record.Key
}

func (p changePoll) encode() []byte {
	encoder := store.NewEncoder(binaryVersion).PutUint(p.cursor).PutUint(selectFlag(p.isReset, 1)).PutUint(uint64(len(p.keys)))
	for _, key := range p.keys {
		encoder.PutBytes(key[:])
	}
	return encoder.Bytes()
}

func decodePoll(body []byte) (changePoll, error) {
	decoder := store.NewDecoder(body, binaryVersion)
	poll := changePoll{cursor: decoder.ReadUint(), isReset: decoder.ReadUint() != 0}
	for index := range min(decoder.ReadCount(), maxPollKeys) {
		key := decoder.ReadSharedBytes()
		if len(key) != len(record.Key{}) {
			return changePoll{}, fmt.Errorf("keys[%d] has %d bytes, expected %d", index, len(key), len(record.Key{}))
		}
		poll.keys = append(poll.keys, record.Key(key))
	}
	return poll, decoder.Finish()
}

// subscriptions tells each relay which of the records that it has looked up were written since.
// It is in memory only, and safe for concurrent use.
type subscriptions struct {
	mutex    sync.Mutex
	bySender map[string]*subscriber
	byKey    map[record.Key][]*subscriber
	// operatorBytes has the memory of each registered domain, which may use as much as remains of freeBytes.
	operatorBytes map[string]int64
	freeBytes     int64
	sweptAt       time.Time
}

type subscriber struct {
	operator string
	cursor   uint64
	polledAt time.Time
	keys     map[record.Key]struct{}
	// written has the keys for the next response. They are still charged.
	written []record.Key
}

func newSubscriptions(limitBytes int64) *subscriptions {
	return &subscriptions{
		bySender: map[string]*subscriber{}, byKey: map[record.Key][]*subscriber{}, operatorBytes: map[string]int64{}, freeBytes: limitBytes,
	}
}

// charge reports whether operator may use byteCount more. A negative byteCount is a refund.
func (s *subscriptions) charge(operator string, byteCount int64) bool {
	if byteCount > 0 && s.operatorBytes[operator]+byteCount > s.freeBytes-byteCount {
		return false
	}
	s.freeBytes -= byteCount
	if s.operatorBytes[operator] += byteCount; s.operatorBytes[operator] == 0 {
		delete(s.operatorBytes, operator)
	}
	return true
}

// subscribe reports whether a poll of sender will name the next write of key. It must precede the read.
func (s *subscriptions) subscribe(sender string, key record.Key) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.bySender[sender]
	if current == nil {
		return false
	}
	if _, isSubscribed := current.keys[key]; isSubscribed {
		return true
	}
	if !s.charge(current.operator, subscriptionBytes) {
		return false
	}
	current.keys[key], s.byKey[key] = struct{}{}, append(s.byKey[key], current)
	return true
}

func (s *subscriptions) unsubscribe(current *subscriber, key record.Key) {
	if _, isSubscribed := current.keys[key]; !isSubscribed {
		return
	}
	delete(current.keys, key)
	s.charge(current.operator, -subscriptionBytes)
	if s.byKey[key] = slices.DeleteFunc(s.byKey[key], func(other *subscriber) bool { return other == current }); len(s.byKey[key]) == 0 {
		delete(s.byKey, key)
	}
}

func (s *subscriptions) removeSubscriber(sender string) {
	if current := s.bySender[sender]; current != nil {
		for key := range current.keys {
			s.unsubscribe(current, key)
		}
		s.charge(current.operator, -subscriberBytes-int64(len(current.written))*subscriptionBytes)
		delete(s.bySender, sender)
	}
}

// recordWrite ends the subscriptions to key. It must follow the commit.
func (s *subscriptions) recordWrite(key record.Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, current := range s.byKey[key] {
		delete(current.keys, key)
		current.written = append(current.written, key)
	}
	delete(s.byKey, key)
}

func (s *subscriptions) answerPoll(sender string, request changePoll, now time.Time) (response changePoll) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Sub(s.sweptAt) >= subscriberTimeout/4 {
		s.sweptAt = now
		for name, other := range s.bySender {
			if now.Sub(other.polledAt) >= subscriberTimeout {
				s.removeSubscriber(name)
			}
		}
	}
	current := s.bySender[sender]
	if response.isReset = current == nil || current.cursor != request.cursor; response.isReset {
		s.removeSubscriber(sender)
		if current = (&subscriber{operator: address.GetRegisteredDomain(sender), keys: map[record.Key]struct{}{}}); !s.charge(current.operator, subscriberBytes) {
			return response
		}
		s.bySender[sender] = current
	}
	for _, key := range request.keys {
		s.unsubscribe(current, key)
	}
	count := min(len(current.written), maxPollKeys)
	response.keys, current.written = current.written[:count], slices.Clone(current.written[count:])
	s.charge(current.operator, -int64(count)*subscriptionBytes)
	// A poll without an effect keeps the cursor, so that the loss of its response ends nothing.
	if response.isReset || len(request.keys)+count > 0 {
		current.cursor = rand.Uint64() | 1
	}
	response.cursor, current.polledAt = current.cursor, now
	return response
}

// answerPoll reads the store, which fails on a node that another has replaced as the leader.
func (s *Service) answerPoll(ctx context.Context, sender string, request changePoll) (changePoll, error) {
	pollCount.Add(1)
	if err := s.options.Store.View(ctx, func(store.Reader) error { return nil }); err != nil {
		return changePoll{}, err
	}
	return s.subscriptions.answerPoll(sender, request, s.options.ExpiryClock.Now()), nil
}

// ServePoll is the peer.Handler for peer.KindRecordChanges.
func (s *Service) ServePoll(ctx context.Context, request peer.Request) peer.Response {
	const maxPollBytes = 32 + maxPollKeys*(1+len(record.Key{}))
	if request.Length > maxPollBytes {
		return peer.Response{Status: peer.StatusTooLarge, Body: fmt.Appendf(nil, "request exceeds %d bytes", maxPollBytes)}
	}
	body, readErr := request.ReadBody()
	poll, err := decodePoll(body)
	if err = errors.Join(readErr, err); err != nil {
		return peer.Response{Status: peer.StatusMalformed, Body: []byte(err.Error())}
	}
	if poll, err = s.answerPoll(ctx, request.Sender, poll); err != nil {
		return peer.Response{Status: peer.StatusUnavailable, Body: []byte("local error, try again later")}
	}
	return peer.Response{Status: peer.StatusOK, Body: poll.encode()}
}

// sendPoll treats a relay that does not know the request like one that refuses subscriptions.
func (s *Service) sendPoll(ctx context.Context, domain string, request changePoll) (changePoll, error) {
	if domain == s.options.Domain {
		return s.answerPoll(ctx, domain, request)
	}
	return callWithinTimeout(ctx, s, domain, func(ctx context.Context) (changePoll, error) {
		response, err := s.options.Peers.Call(ctx, domain, peer.KindRecordChanges, request.encode())
		if err == nil && response.Status == peer.StatusUnsupported {
			return changePoll{isReset: true}, nil
		}
		if err := checkResponse(domain, response, err); err != nil {
			return changePoll{}, err
		}
		return decodePoll(response.Body)
	})
}
