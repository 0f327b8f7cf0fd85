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
	// These estimate memory. When a large relay dies, every other subscribes to most of its accounts, so a subscription is only a pointer.
	topicBytes, subscriptionBytes, subscriberBytes = 128, 12, 1024
	// The subscriptions of removed subscribers are collected once they are one in sweepRatio, since that visits all topics.
	sweepRatio = 8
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
	byKey    map[record.Key]*topic
	// operatorBytes has the memory of each registered domain, which may use as much as remains of freeBytes.
	operatorBytes map[string]int64
	freeBytes     int64
	sweptAt       time.Time
	// count is the number of subscriptions, and removedCount of those whose subscriber is removed.
	count, removedCount int
}

// topic is the next write of a key.
type topic struct {
	key record.Key
	// payer is the operator of the first subscriber.
	payer       string
	subscribers []*subscriber
	// count includes the subscriptions that the write has moved to subscriber.written.
	count int
}

type subscriber struct {
	operator string
	cursor   uint64
	polledAt time.Time
	// count is the number of its subscriptions, including written.
	count     int
	isRemoved bool
	// written has the topics for the next response.
	written []*topic
}

func newSubscriptions(limitBytes int64) *subscriptions {
	return &subscriptions{bySender: map[string]*subscriber{}, byKey: map[record.Key]*topic{}, operatorBytes: map[string]int64{}, freeBytes: limitBytes}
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
	current, target := s.bySender[sender], s.byKey[key]
	switch {
	case current == nil:
		return false
	case target == nil && s.charge(current.operator, topicBytes+subscriptionBytes):
		target = &topic{key: key, payer: current.operator}
		s.byKey[key] = target
	case target != nil && slices.Contains(target.subscribers, current):
		return true
	case target == nil || !s.charge(current.operator, subscriptionBytes):
		return false
	}
	target.subscribers = append(target.subscribers, current)
	target.count, current.count, s.count = target.count+1, current.count+1, s.count+1
	return true
}

// releaseSubscription refunds a subscription that the caller takes out of its list.
func (s *subscriptions) releaseSubscription(current *subscriber, target *topic) {
	target.count, current.count, s.count = target.count-1, current.count-1, s.count-1
	if s.charge(current.operator, -subscriptionBytes); current.isRemoved {
		if s.removedCount--; current.count == 0 {
			s.charge(current.operator, -subscriberBytes)
		}
	}
	if target.count == 0 {
		if s.charge(target.payer, -topicBytes); s.byKey[target.key] == target {
			delete(s.byKey, target.key)
		}
	}
}

// unsubscribe ends the subscriptions to target whose subscriber is selected.
func (s *subscriptions) unsubscribe(target *topic, isSelected func(*subscriber) bool) {
	target.subscribers = slices.DeleteFunc(target.subscribers, func(current *subscriber) bool {
		if !isSelected(current) {
			return false
		}
		s.releaseSubscription(current, target)
		return true
	})
	if len(target.subscribers) < cap(target.subscribers)/4 {
		target.subscribers = slices.Clone(target.subscribers)
	}
}

// takeWritten ends the first count subscriptions of current.written, and returns their keys.
func (s *subscriptions) takeWritten(current *subscriber, count int) (keys []record.Key) {
	for _, target := range current.written[:count] {
		keys = append(keys, target.key)
		s.releaseSubscription(current, target)
	}
	current.written = slices.Clone(current.written[count:])
	return keys
}

func (s *subscriptions) removeSubscriber(sender string) {
	current := s.bySender[sender]
	if current == nil {
		return
	}
	s.takeWritten(current, len(current.written))
	delete(s.bySender, sender)
	if current.isRemoved, s.removedCount = true, s.removedCount+current.count; current.count == 0 {
		s.charge(current.operator, -subscriberBytes)
	} else if s.removedCount*sweepRatio >= s.count {
		s.collectRemoved()
	}
}

func (s *subscriptions) collectRemoved() {
	for _, target := range s.byKey {
		if s.removedCount == 0 {
			return
		}
		s.unsubscribe(target, func(other *subscriber) bool { return other.isRemoved })
	}
}

// recordWrite ends the subscriptions to key. It must follow the commit.
func (s *subscriptions) recordWrite(key record.Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := s.byKey[key]
	if target == nil {
		return
	}
	for _, current := range target.subscribers {
		if current.isRemoved {
			s.releaseSubscription(current, target)
		} else {
			current.written = append(current.written, target)
		}
	}
	target.subscribers = nil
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
		s.collectRemoved()
	}
	current := s.bySender[sender]
	if response.isReset = current == nil || current.cursor != request.cursor; response.isReset {
		s.removeSubscriber(sender)
		if current = (&subscriber{operator: address.GetRegisteredDomain(sender)}); !s.charge(current.operator, subscriberBytes) {
			return response
		}
		s.bySender[sender] = current
	}
	for _, key := range request.keys {
		if target := s.byKey[key]; target != nil {
			s.unsubscribe(target, func(other *subscriber) bool { return other == current })
		}
	}
	response.keys = s.takeWritten(current, min(len(current.written), maxPollKeys))
	// A poll without an effect keeps the cursor, so that the loss of its response ends nothing.
	if response.isReset || len(request.keys)+len(response.keys) > 0 {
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
