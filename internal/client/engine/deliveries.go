package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/outgoing"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/query"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
)

// surveyBackoff spaces the surveys after the start of an outage. Its maximum is their interval otherwise.
var surveyBackoff = clock.Backoff{Initial: 5 * time.Second, Max: 10 * time.Minute}

// The durations are in real time.
const (
	// minRealQueryInterval keeps Run from querying without pause under a time scale, which sockets do not follow.
	minRealQueryInterval = 200 * time.Millisecond
	// confirmationTimeout exceeds the time in which a relay finds that a silent domain is down.
	confirmationTimeout    = 4 * time.Second
	firstConfirmationDelay = 25 * time.Millisecond
	// resendQueryTimeout exceeds the time that a relay may take to answer a query.
	resendQueryTimeout = 10 * time.Second
)

// surveyDeliveries reads the state of every watched domain, and makes the queries that are due.
func (c *Client) surveyDeliveries(ctx context.Context, options outgoing.QueryOptions) (_ ledger.Domains, err error) {
	if options.Domains, err = profile.Read(c.Profile, move.ListDomains); err != nil {
		return nil, err
	}
	options.IsSurvey = true
	return c.Outgoing.QueryDeliveries(ctx, options)
}

// ConfirmDeliveries is the method of package client.
func (c *Client) ConfirmDeliveries(ctx context.Context, messages []types.Message) ([]types.Message, error) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	defer c.HTTPTransport.CloseIdleConnections()
	messages = slices.Clone(messages)
	for delay, canAsk := firstConfirmationDelay, true; ; delay *= 2 {
		var unconfirmed []int64
		for index, previous := range messages {
			if current, err := c.GetMessage(previous.ID); err == nil {
				if messages[index] = current; current.Delivery == types.DeliveryUnconfirmed {
					unconfirmed = append(unconfirmed, current.ID)
				}
			} else if !errors.Is(err, chat.ErrMessageNotFound) {
				return messages, err
			}
		}
		if len(unconfirmed) == 0 || !canAsk || clock.System().Sleep(ctx, delay) != nil {
			return messages, nil
		}
		_, err := c.Outgoing.QueryDeliveries(ctx, outgoing.QueryOptions{IsForced: true, IsUnverified: true, Messages: unconfirmed})
		if canAsk = err == nil; !errors.Is(err, query.ErrStockRelay) {
			c.LogFailure(ctx, "query deliveries", err)
		}
	}
}

// resendAfterChanges queries the deliveries whose inputs have changed, such as the recipient's addresses, and
// submits those that are absent. It leaves that to Run, if that is connected, and timers to Run and Sync.
func (c *Client) resendAfterChanges(ctx context.Context) error {
	for range c.followedMailboxes.Range {
		return nil
	}
	messages, err := profile.Read(c.Profile, (*store.Tx).ListMessagesAwaitingQuery)
	if err != nil || len(messages) == 0 {
		return err
	}
	queryCtx, cancel := context.WithTimeout(ctx, resendQueryTimeout)
	defer cancel()
	if _, err := c.Outgoing.QueryDeliveries(queryCtx, outgoing.QueryOptions{Messages: messages}); err != nil {
		return err
	}
	_, err = c.Outgoing.Reconcile(ctx)
	return err
}

// submitMessages is the step of Run that decides, reads the waiting mail, and submits.
func (c *Client) submitMessages(ctx context.Context) (time.Time, error) {
	if err := errors.Join(c.Outgoing.Review(ctx), c.Chat.RepeatEarlyEdits(ctx)); err != nil {
		return time.Time{}, err
	}
	if hasWork, err := profile.Read(c.Profile, (*store.Tx).HasOutgoingWork); err != nil || !hasWork {
		return time.Time{}, err
	}
	// Each send wakes this step, and has read the mail for it.
	if c.sendCount.Load() == 0 || !c.hasJustRefreshed() {
		if err := c.readBeforeSending(ctx); err != nil {
			return time.Time{}, err
		}
	}
	return c.Outgoing.Reconcile(ctx)
}

// queryScheduler is the step of Run that asks about deliveries. It is not safe for concurrent use.
type queryScheduler struct {
	client                *Client
	lastRunAt, nextSurvey time.Time
	// surveyCount is the number of surveys since an outage has started.
	surveyCount int
	// isDown has the domains and the user's addresses that were last seen to fail.
	isDown map[string]bool
}

func (c *Client) newQueryScheduler() *queryScheduler {
	return &queryScheduler{client: c, surveyCount: 1 << 10, isDown: make(map[string]bool)}
}

// reconcile waits for a current mailbox to be read, which calls requestSurvey.
func (s *queryScheduler) reconcile(ctx context.Context) (time.Time, error) {
	c := s.client
	ownRelays, err := profile.Read(c.Profile, (*store.Tx).LoadOwnRelays)
	if err != nil || !slices.ContainsFunc(ownRelays.ListRoutes(""), func(route profile.Address) bool {
		_, isFollowed := c.followedMailboxes.Load(route)
		return isFollowed
	}) {
		return time.Time{}, err
	}
	start := c.Clock.Now()
	isForced := c.needsSurvey.Swap(false) || start.Before(s.lastRunAt)
	var domains ledger.Domains
	if s.lastRunAt = start; isForced || !s.nextSurvey.After(start) {
		if err := c.retryStockRelays(ctx, ownRelays); err != nil {
			return time.Time{}, err
		}
		if domains, err = c.surveyDeliveries(ctx, outgoing.QueryOptions{IsForced: isForced}); err == nil {
			s.nextSurvey, s.surveyCount = c.Clock.Now().Add(surveyBackoff.Delay(s.surveyCount)), s.surveyCount+1
		} else if isForced {
			c.needsSurvey.Store(true)
		}
	} else {
		domains, err = c.Outgoing.QueryDeliveries(ctx, outgoing.QueryOptions{})
	}
	if err != nil {
		return time.Time{}, err
	}
	for name, domain := range domains {
		s.recordState(name, domain.State == api.DomainDown || domain.State == api.DomainForeign && len(domain.Lineage) > 0)
	}
	for _, relay := range ownRelays.Relays {
		s.recordState(relay.Address.String(), relay.IsCurrent && relay.IsFailing())
	}
	next, err := profile.Read(c.Profile, (*store.Tx).GetNextReviewTime)
	earliest := c.Clock.Now().Add(time.Duration(float64(minRealQueryInterval) * c.Clock.Scale()))
	return slices.MaxFunc([]time.Time{clock.Earliest(next, s.nextSurvey), earliest}, time.Time.Compare), errors.Join(err, c.Chat.RepeatEarlyEdits(ctx))
}

// retryStockRelays ends the failure of each relay that is not known to answer queries, if Run is connected to its
// mailbox. No survey could show that it works again.
func (c *Client) retryStockRelays(ctx context.Context, ownRelays ledger.OwnRelays) error {
	if !ownRelays.HasFailingRoute() {
		return nil
	}
	own, err := profile.Read(c.Profile, profile.GetOwnCertificate)
	for _, route := range ownRelays.ListRoutes("") {
		if _, isFollowed := c.followedMailboxes.Load(route); err == nil && isFollowed && !own.IsFlagged(route) {
			err = c.RecordRelayResult(ctx, route, nil)
		}
	}
	return err
}

// recordState restarts the backoff of the surveys when an outage starts.
func (s *queryScheduler) recordState(name string, isDown bool) {
	if isDown && !s.isDown[name] {
		s.surveyCount, s.nextSurvey = 1, clock.Earliest(s.nextSurvey, s.client.Clock.Now().Add(surveyBackoff.Initial))
	}
	s.isDown[name] = isDown
}

// requestSurvey makes Run ask about all domains and all unconfirmed deliveries.
func (c *Client) requestSurvey(ctx context.Context) error {
	c.needsSurvey.Store(true)
	return c.Store.Update(ctx, func(tx *store.Tx) error {
		tx.Notify(store.TopicQuery)
		return nil
	})
}
