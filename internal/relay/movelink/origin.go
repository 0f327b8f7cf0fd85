package movelink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/shutdown"
	"example.org/vostok/internal/relay/store"
)

// PagePath is followed by a token without its domain.
const PagePath = "/m/"

// Redemption is the last use of an account's move link.
type Redemption struct {
	// nextGeneration is 0 if no link was used.
	nextGeneration uint64
	target         address.Address
}

// LoadRedemption returns the zero value if owner has used no link.
func LoadRedemption(reader store.Reader, owner address.Address) (Redemption, error) {
	value, found, err := reader.Get(buildKey(tableRedemptions, owner))
	if err != nil || !found {
		return Redemption{}, err
	}
	row := store.NewDecoder(value, 1)
	return Redemption{row.ReadUint(), address.Address(row.ReadString())}, row.Finish()
}

// Save stores r for owner, unless it is the zero value.
func (r Redemption) Save(tx *store.Tx, owner address.Address) {
	if r.nextGeneration > 0 {
		tx.Set(buildKey(tableRedemptions, owner), store.NewEncoder(1).PutUint(r.nextGeneration).PutString(r.target.String()).Bytes())
	}
}

// errUnavailable is the ErrInvalidToken of an account that may be able to move later: an operator
// lifts a restriction, and a login or a witness brings back an account that a restore has lost.
var errUnavailable = fmt.Errorf("%w", ErrInvalidToken)

// loadForMove is LoadRedemption for an account that may use a move link. It returns ErrInvalidToken for
// one that cannot log in, and for one with linked devices, which decide about its drain themselves.
func (s *Service) loadForMove(reader store.Reader, owner address.Address) (Redemption, error) {
	holder, found, err := s.options.Accounts.Get(reader, owner)
	if err != nil || holder.State == account.Deleted {
		return Redemption{}, cmp.Or(err, ErrInvalidToken)
	} else if !found || holder.Restriction != account.Unrestricted {
		return Redemption{}, errUnavailable
	}
	if devices, err := s.options.Mailboxes.ListDevices(reader, owner); err != nil || len(devices) > 0 {
		return Redemption{}, cmp.Or(err, ErrInvalidToken)
	}
	return LoadRedemption(reader, owner)
}

// FormatAdvice returns one line about the shutdown, or "" if none is announced. hasLink reports whether
// it has the move link of owner. Send it only on a connection on which owner has logged in.
func (s *Service) FormatAdvice(reader store.Reader, owner address.Address) (line string, hasLink bool, _ error) {
	state, err := shutdown.Load(reader)
	if state.Notice == nil {
		return "", false, err
	}
	current, err := s.loadForMove(reader, owner)
	if errors.Is(err, ErrInvalidToken) {
		return notice.FormatLine(state.Notice), false, nil
	} else if err != nil {
		return "", false, err
	}
	targets, hasMoved, err := s.loadProgress(reader, owner)
	link := "https://" + owner.Domain() + PagePath + url.PathEscape(owner.Local()) + "." + s.computeCode(owner, current.nextGeneration, anyRelay, 0)
	return notice.FormatLineWithLink(state.Notice, targets, hasMoved, link), true, err
}

// loadProgress returns the targets of the drain of owner. hasMoved stays true after that has ended.
func (s *Service) loadProgress(reader store.Reader, owner address.Address) (targets []address.Address, hasMoved bool, _ error) {
	holder, _, accountErr := s.options.Accounts.Get(reader, owner)
	targets, targetsErr := s.options.Drains.ListTargets(reader, owner)
	hasMoved, err := s.options.Drains.HasMoved(reader, holder)
	return targets, hasMoved, errors.Join(accountErr, targetsErr, err)
}

// verifyToken returns ErrInvalidToken unless a shutdown is announced, and code is a current one of owner.
func (s *Service) verifyToken(reader store.Reader, owner address.Address, code string) (Redemption, *api.ShutdownNotice, error) {
	state, err := shutdown.Load(reader)
	if state.Notice == nil {
		return Redemption{}, nil, cmp.Or(err, ErrInvalidToken)
	}
	current, err := s.loadForMove(reader, owner)
	if err == nil && !s.verifyCode(code, owner, current.nextGeneration, anyRelay, tokenWeeks) {
		err = ErrInvalidToken
	}
	return current, state.Notice, err
}

// Offer is the content of a move link's page.
type Offer struct {
	Address address.Address
	Notice  *api.ShutdownNotice
	// Token is the value of api.QueryMove. Only Successors may get it.
	Token string
	// ForwardTo has the targets of a running drain.
	ForwardTo []address.Address
	// HasMoved stays true after the drain has ended.
	HasMoved bool
	// IsMinimal is true if the relay accepts no mail, and so forwards none.
	IsMinimal bool
	// Successors are the suggested relays that redeem tokens and take accounts, in a random order
	// that is weighted by their capacity. OtherRelays are those that cannot redeem a token, and
	// UnavailableRelays those that are full or do not answer.
	Successors, OtherRelays, UnavailableRelays []string
}

// GetOffer returns the offer for what follows PagePath, or ErrInvalidToken. It consumes nothing.
func (s *Service) GetOffer(ctx context.Context, localToken string) (offer Offer, _ error) {
	local, code, err := splitToken(localToken)
	if err != nil {
		return offer, err
	}
	offer.Address = address.Address(local + "@" + s.options.Accounts.Domain())
	offer.Token = offer.Address.String() + "." + code
	err = s.options.Store.View(ctx, func(reader store.Reader) (err error) {
		if _, offer.Notice, err = s.verifyToken(reader, offer.Address, code); err != nil {
			return err
		}
		if offer.ForwardTo, offer.HasMoved, err = s.loadProgress(reader, offer.Address); err != nil {
			return err
		}
		offer.IsMinimal, err = account.IsMinimal(reader)
		return err
	})
	if err != nil {
		return Offer{}, err
	}
	s.options.Shutdown.RecordPageView(ctx, offer.Address)
	s.classifySuggestions(ctx, &offer)
	return offer, nil
}

// classifySuggestions asks each suggested relay, since a stock one would accept the token and start no drain.
func (s *Service) classifySuggestions(ctx context.Context, offer *Offer) {
	domains := offer.Notice.SuggestedRelays
	responses, errs := make([]any, len(domains)), make([]error, len(domains))
	var probes sync.WaitGroup
	for index, domain := range domains {
		probes.Go(func() {
			responses[index], errs[index], _ = s.probes.Do(domain, func() (any, error) {
				return s.callRelay(context.WithoutCancel(ctx), domain, request{Operation: operationProbe})
			})
		})
	}
	probes.Wait()
	sortKeys := map[string]float64{}
	for index, domain := range domains {
		switch freeCount := responses[index].(response).FreeAccounts; {
		case errors.Is(errs[index], errUnsupported):
			offer.OtherRelays = append(offer.OtherRelays, domain)
		case errs[index] != nil || freeCount == 0:
			offer.UnavailableRelays = append(offer.UnavailableRelays, domain)
		default:
			offer.Successors, sortKeys[domain] = append(offer.Successors, domain), rand.ExpFloat64()/float64(freeCount)
		}
	}
	slices.SortFunc(offer.Successors, func(a, b string) int { return cmp.Compare(sortKeys[a], sortKeys[b]) })
}

// issueTicket changes nothing, so the link still works if the app never gets its credentials.
func (s *Service) issueTicket(ctx context.Context, successor string, received request) (issued ticket, err error) {
	err = s.options.Store.View(ctx, func(reader store.Reader) error {
		current, announced, err := s.verifyToken(reader, received.Address, received.Code)
		if err != nil || !slices.Contains(announced.SuggestedRelays, successor) {
			return cmp.Or(err, ErrInvalidToken)
		}
		issued = ticket{current.nextGeneration, s.computeCode(received.Address, current.nextGeneration, successor, 0)}
		return nil
	})
	return issued, err
}

// applyTicket ignores the notice: the user was promised the drain when the ticket was issued. A repeat takes
// no commit. A ticket of a later generation than the stored one means that the store was restored.
func (s *Service) applyTicket(ctx context.Context, successor string, received request) error {
	if target, err := address.Parse(received.Target.String()); err != nil || target != received.Target || target.Domain() != successor {
		return ErrInvalidToken
	} else if !s.verifyCode(received.Ticket.Code, received.Address, received.Ticket.Generation, successor, ticketWeeks) {
		return ErrInvalidToken
	}
	next := Redemption{received.Ticket.Generation + 1, received.Target}
	var isNew bool
	checkTicket := func(reader store.Reader) error {
		current, err := s.loadForMove(reader, received.Address)
		if errors.Is(err, errUnavailable) { // A refusal would make the successor delete the ticket.
			return errors.New("the account is restricted or missing")
		} else if err != nil {
			return err
		}
		if isNew = next.nextGeneration > current.nextGeneration; !isNew && current != next {
			return ErrInvalidToken
		}
		return nil
	}
	// A user who has removed this relay does not log in to bring back an account that a restore has lost.
	if err := s.options.Accounts.Recover(ctx, received.Address); err != nil {
		return err
	}
	if err := s.options.Store.View(ctx, checkTicket); err != nil || !isNew {
		return err
	}
	return s.options.Accounts.UpdateForMove(ctx, func(tx *store.Tx) error {
		if err := checkTicket(tx); err != nil || !isNew {
			return err
		}
		next.Save(tx, received.Address)
		tx.OnCommit(func() { crashpoint.Reach("relay.movelink.after-redemption") })
		return s.options.Drains.FollowMoveLink(tx, received.Address, received.Target)
	})
}
