package movelink

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/singleflight"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/schedule"
	"example.org/vostok/internal/relay/shutdown"
	"example.org/vostok/internal/relay/store"
)

// Package shutdown has the lower numbers of the range.
const (
	tableRedemptions = store.TableShutdown + 13 + iota // local part -> Redemption
	tableArrivals                                      // local part -> arrival
	tableTimers
)

const (
	// callTimeout is in real time.
	callTimeout     = 10 * time.Second
	maxRequestBytes = 2 << 10
)

// Drains is the part of the drain service that the service uses.
type Drains interface {
	FollowMoveLink(tx *store.Tx, owner, target address.Address) error
	ListTargets(reader store.Reader, owner address.Address) ([]address.Address, error)
	HasMoved(reader store.Reader, holder account.Account) (bool, error)
}

// Options are the dependencies of a Service. All are required.
type Options struct {
	Store     *store.Store
	Accounts  *account.Service
	Mailboxes *mailbox.Service
	Drains    Drains
	Shutdown  *shutdown.Service
	Gate      *admission.Gate
	Peers     peer.Caller
	// Clock dates tokens and tickets. ExpiryClock runs the timers.
	Clock, ExpiryClock *clock.Clock
	Logger             *slog.Logger
	// Secret authenticates tokens and tickets. Each node, backup and minimal relay must have the same.
	Secret []byte
}

// Service has both roles, and is safe for concurrent use.
type Service struct {
	options Options
	timers  *schedule.Schedule
	probes  singleflight.Group
}

// New returns the service. Call it before the first transaction.
func New(options Options) *Service {
	s := &Service{options: options}
	s.timers = schedule.New(options.Store, options.ExpiryClock, options.Logger, tableTimers, s.scheduleNextAttempt)
	s.timers.SetBatchSize(concurrentRedemptions)
	s.timers.SetPrefetch(s.redeemTicket)
	options.Accounts.OnStateChange(func(tx *store.Tx, owner address.Address) {
		if holder, _, _ := options.Accounts.Get(tx, owner); holder.State == account.Deleted { // The caller has just read the row.
			tx.Delete(buildKey(tableRedemptions, owner))
			tx.Delete(buildKey(tableArrivals, owner))
		}
	})
	return s
}

// Run redeems the tickets of this relay's new accounts until ctx is done.
func (s *Service) Run(ctx context.Context) error {
	return s.timers.Run(store.WithOwner(ctx, "task:move-links"))
}

func buildKey(table store.Table, owner address.Address) store.Key {
	return store.NewKey(table).AppendString(owner.Local())
}

// operation selects what a request does.
type operation string

const (
	// operationProbe asks a successor for response.FreeAccounts.
	operationProbe operation = "probe"
	// operationCheck asks the origin for response.Ticket.
	operationCheck operation = "check"
	// operationRedeem asks the origin to drain Address to Target.
	operationRedeem operation = "redeem"
)

// request is the body of peer.KindMoveLink.
type request struct {
	Operation operation `json:"operation"`
	// Address is the account on the origin.
	Address address.Address `json:"address,omitempty"`
	// Code is the secret part of a token.
	Code   string          `json:"code,omitempty"`
	Ticket ticket          `json:"ticket,omitzero"`
	Target address.Address `json:"target,omitempty"`
}

type response struct {
	// IsRefused is final. Any status but peer.StatusOK is temporary.
	IsRefused    bool   `json:"is_refused,omitempty"`
	Ticket       ticket `json:"ticket,omitzero"`
	FreeAccounts uint64 `json:"free_accounts,omitempty"`
}

// errUnsupported means that a relay answers, but not to peer.KindMoveLink.
var errUnsupported = errors.New("the relay has no move links")

// ServePeer is the peer.Handler for peer.KindMoveLink.
func (s *Service) ServePeer(ctx context.Context, received peer.Request) peer.Response {
	if received.Length > maxRequestBytes {
		return peer.Response{Status: peer.StatusTooLarge, Body: fmt.Appendf(nil, "request exceeds %d bytes", maxRequestBytes)}
	}
	var decoded request
	if body, err := received.ReadBody(); err != nil || json.Unmarshal(body, &decoded) != nil {
		return peer.Response{Status: peer.StatusMalformed, Body: []byte("the body is no request for a move link")}
	}
	var result response
	var err error
	switch decoded.Operation {
	case operationProbe:
		var capacity admission.Capacity
		capacity, err = s.options.Gate.GetCapacity(ctx)
		result.FreeAccounts = capacity.FreeAccounts
	case operationCheck:
		result.Ticket, err = s.issueTicket(ctx, received.Sender, decoded)
	case operationRedeem:
		err = s.applyTicket(ctx, received.Sender, decoded)
	default:
		return peer.Response{Status: peer.StatusMalformed, Body: fmt.Appendf(nil, "unknown operation %.20q", decoded.Operation)}
	}
	if result.IsRefused = errors.Is(err, ErrInvalidToken); err != nil && !result.IsRefused {
		s.options.Logger.Debug("request for a move link failed", "error", err)
		return peer.Response{Status: peer.StatusUnavailable, Body: []byte("temporary failure; repeat the request later")}
	}
	body, _ := json.Marshal(result) // It has only strings, numbers and Booleans.
	return peer.Response{Status: peer.StatusOK, Body: body}
}

// callRelay returns ErrInvalidToken for a refusal.
func (s *Service) callRelay(ctx context.Context, domain string, sent request) (result response, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	body, _ := json.Marshal(sent) // It has only strings and numbers.
	received, err := s.options.Peers.Call(ctx, domain, peer.KindMoveLink, body)
	_, hasNoLink := errors.AsType[*peer.NoLinkError](err)
	switch {
	case hasNoLink || err == nil && received.Status == peer.StatusUnsupported:
		return result, errUnsupported
	case err != nil:
		return result, err
	case received.Status != peer.StatusOK:
		return result, fmt.Errorf("%s answers %.200q", domain, received.Body)
	}
	if err := json.Unmarshal(received.Body, &result); err != nil || !result.IsRefused {
		return result, err
	}
	return result, ErrInvalidToken
}
