package relay

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/shutdown"
	"example.org/vostok/internal/relay/store"
)

const (
	adminShutdownPath = "/v1/shutdown"
	adminForwardPath  = "/v1/forward"
)

// ShutdownResult describes a published notice.
type ShutdownResult struct {
	// Notice is nil after a withdrawal.
	Notice *ShutdownNotice `json:"notice"`
	// Warnings are reasons to choose another date or other suggestions.
	Warnings []string `json:"warnings,omitempty"`
}

// SetShutdown publishes a shutdown notice, closes sign-ups and mails the notice
// to every account. A nil notice withdraws the current one in the same way. The relay
// does not stop by itself. A minimal relay accepts only other suggestions and another message.
func (s *Server) SetShutdown(ctx context.Context, shutdown *ShutdownNotice) (result ShutdownResult, err error) {
	status, err := s.GetStatus(ctx)
	if err != nil {
		return result, err
	}
	if status.IsMinimal && shutdown != nil {
		if shutdown, err = s.adoptClosingDate(ctx, *shutdown, status.Shutdown.Date); err != nil {
			return result, err
		}
	}
	keepsDate := shutdown != nil && status.Shutdown != nil && shutdown.Date.Truncate(time.Second).Equal(status.Shutdown.Date)
	if status.IsMinimal && status.Shutdown != nil && !keepsDate {
		return result, fmt.Errorf("this minimal relay has retired its addresses, so its shutdown cannot be withdrawn or postponed; "+
			"to change the suggestions or the message, give the date %s", status.Shutdown.Date.Format(time.RFC3339))
	}
	if shutdown != nil {
		if result, err = s.reviewNotice(ctx, *shutdown, keepsDate); err != nil {
			return result, err
		}
	}
	return result, s.useServices(func(set *services) error {
		defer set.records.GetDirectory().Announce()
		defer set.partners.Announce()
		return set.shutdown.SetNotice(ctx, result.Notice)
	})
}

// adoptClosingDate gives next the date on which this minimal relay has closed, if it has the day of that or the announced date.
func (s *Server) adoptClosingDate(ctx context.Context, next ShutdownNotice, closedAt time.Time) (*ShutdownNotice, error) {
	err := s.useServices(func(*services) error {
		return s.store.View(ctx, func(reader store.Reader) error {
			announced, err := shutdown.GetAnnouncedDate(reader)
			if date := next.Date.Truncate(time.Second); date.Equal(announced) || date.Equal(closedAt.Truncate(day)) {
				next.Date = closedAt
			}
			return err
		})
	})
	return &next, err
}

// SetShutdown calls [Server.SetShutdown] on the relay that runs in directory.
func SetShutdown(ctx context.Context, directory string, shutdown *ShutdownNotice) (ShutdownResult, error) {
	return postAdmin[ShutdownResult](ctx, directory, adminShutdownPath, shutdown)
}

// reviewNotice validates and normalizes a notice. keepsDate is true if its date is the announced one, which may have passed.
func (s *Server) reviewNotice(ctx context.Context, shutdown ShutdownNotice, keepsDate bool) (result ShutdownResult, err error) {
	remaining, drain := shutdown.Date.Sub(s.options.Clock.Now()), s.config.Retention.Drain
	shutdown.Date = shutdown.Date.UTC().Truncate(time.Second)
	if shutdown.Message, err = notice.ParseMessage([]byte(shutdown.Message)); err != nil {
		return result, fmt.Errorf("message: %w", err)
	}
	if len(shutdown.SuggestedRelays) == 0 {
		shutdown.SuggestedRelays = s.config.PartnerRelays
	}
	switch shutdown.SuggestedRelays, err = parseRelays(shutdown.SuggestedRelays); {
	case err != nil:
		return result, fmt.Errorf("suggested relay: %w", err)
	case len(shutdown.SuggestedRelays) > notice.MaxSuggestions:
		return result, fmt.Errorf("notice suggests %d relays, the limit is %d", len(shutdown.SuggestedRelays), notice.MaxSuggestions)
	case slices.Contains(shutdown.SuggestedRelays, s.config.Domain):
		return result, fmt.Errorf("notice suggests %s, the relay that shuts down", s.config.Domain)
	case remaining <= 0 && !keepsDate:
		return result, fmt.Errorf("date %s is not in the future", shutdown.Date.Format(time.RFC3339))
	case remaining > 0 && remaining < time.Duration(drain):
		result.Warnings = append(result.Warnings, fmt.Sprintf(
			"the date leaves %.1f days, less than a full drain of %s: mail to old addresses stops being forwarded early", remaining.Hours()/24, drain))
	}
	if len(shutdown.SuggestedRelays) == 0 {
		result.Warnings = append(result.Warnings, "the notice suggests no relay, so every user has to find one")
	}
	var weighing sync.WaitGroup
	weighing.Go(func() { shutdown.Weights = s.fetchWeights(ctx, shutdown.SuggestedRelays) })
	for _, finding := range checkOtherRelays(ctx, s.options.Network, shutdown.SuggestedRelays, true) {
		result.Warnings = append(result.Warnings, finding.Error())
	}
	weighing.Wait()
	result.Notice = &shutdown
	return result, nil
}

// fetchWeights returns the free accounts of those of domains that advertise any, or nil.
func (s *Server) fetchWeights(ctx context.Context, domains []string) (weights map[string]uint64) {
	var requests []func(context.Context) uint64
	for _, domain := range domains {
		requests = append(requests, func(ctx context.Context) uint64 {
			info, _ := fetchInfo(ctx, s.options.Network, domain) // checkOtherRelays reports a failure.
			return info.FreeAccounts
		})
	}
	for index, weight := range runChecks(ctx, requests) {
		if weight == 0 {
			continue
		}
		if weights == nil {
			weights = map[string]uint64{}
		}
		weights[domains[index]] = weight
	}
	return weights
}

// Forward is an operator's order to drain one address.
type Forward struct {
	Address string `json:"address"`
	// ForwardTo has one to five addresses. If it is empty, the drain stops and
	// the account stays.
	ForwardTo []string `json:"forward_to"`
	// EndsAt is set in a result, unless the drain has stopped.
	EndsAt time.Time `json:"ends_at,omitzero"`
}

// SetForward starts, redirects or stops the drain of an account whose client
// cannot ask for one. It ends with the address's retirement, once the client no longer logs in.
func (s *Server) SetForward(ctx context.Context, forward Forward) (Forward, error) {
	owner, err := address.Parse(forward.Address)
	if err != nil {
		return Forward{}, err
	}
	var targets []address.Address
	for _, text := range forward.ForwardTo {
		target, err := address.Parse(text)
		if err != nil {
			return Forward{}, err
		}
		if target == owner {
			return Forward{}, fmt.Errorf("%s cannot forward to itself", owner)
		}
		targets = append(targets, target)
	}
	var status api.DrainStatus
	err = s.useServices(func(set *services) (err error) {
		for _, involved := range append([]address.Address{owner}, targets...) {
			if err := set.accounts.Recover(ctx, involved); err != nil {
				return fmt.Errorf("%s: %w", involved, err)
			}
		}
		status, err = set.drains.Override(ctx, owner, targets)
		return err
	})
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return Forward{}, fmt.Errorf("%s: %s", owner, refusal.Message)
	} else if errors.Is(err, account.ErrRetired) {
		return Forward{}, fmt.Errorf("%s: %s", owner, strings.TrimPrefix(err.Error(), account.ErrDenied.Error()+": "))
	}
	result := Forward{Address: owner.String(), ForwardTo: []string{}}
	for _, target := range status.ForwardTo {
		result.ForwardTo = append(result.ForwardTo, target.String())
		result.EndsAt = s.computeDrainEnd(status)
	}
	return result, err
}

// computeDrainEnd returns the end of a drain, or the relay's closing date if that is earlier.
func (s *Server) computeDrainEnd(status api.DrainStatus) time.Time {
	return clock.Earliest(s.options.Clock.Now().Add(time.Duration(status.EndsIn)), status.ClosingDate).UTC().Round(time.Second)
}

// SetForward calls [Server.SetForward] on the relay that runs in directory.
func SetForward(ctx context.Context, directory string, forward Forward) (Forward, error) {
	return postAdmin[Forward](ctx, directory, adminForwardPath, forward)
}

func (s *Server) handleShutdown(mux *http.ServeMux) {
	handleAdminPost(mux, adminShutdownPath, s.SetShutdown)
	handleAdminPost(mux, adminForwardPath, s.SetForward)
	s.handleAccounts(mux)
}
