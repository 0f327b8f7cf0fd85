package drains

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/drainorder"
)

// maxBusyCount is how often a request is repeated for a busy relay before it goes by mail.
const maxBusyCount = 3

// outcome is the reply to the request of an obligation.
type outcome struct {
	Obligation
	reply ledger.DrainReply
}

// requestDrains sends the requests concurrently. The replies that arrive during one transaction share the next.
func (c *Service) requestDrains(ctx context.Context, a *announce.Account, due []Obligation) error {
	isVostokRelay := make([]bool, len(due))
	err := c.Store.View(context.WithoutCancel(ctx), func(tx *store.Tx) (err error) {
		for index := 0; index < len(due) && err == nil; index++ {
			isVostokRelay[index], err = records.IsVostokRelay(tx, a, due[index].Login.Address)
		}
		return err
	})
	if err != nil {
		return err
	}
	var isWriteStarted atomic.Bool
	written := make(chan struct{})
	writeLocator := func() {
		if !isWriteStarted.Swap(true) {
			_, err := c.Records.ReconcileLocator(ctx, false)
			c.LogFailure(ctx, "write locator record", err)
			close(written)
		}
		<-written
	}
	outcomes := make(chan outcome, len(due))
	for index, obligation := range due {
		go func() { outcomes <- c.requestDrain(ctx, a, obligation, isVostokRelay[index], writeLocator) }()
	}
	for remainingCount := len(due); remainingCount > 0; {
		batch := []outcome{<-outcomes}
		for len(outcomes) > 0 {
			batch = append(batch, <-outcomes)
		}
		remainingCount -= len(batch)
		err = errors.Join(err, c.Records.UpdateAccount(ctx, func(tx *store.Tx, a *announce.Account, now time.Time) (err error) {
			for _, answered := range batch {
				err = errors.Join(err, answered.apply(tx, a, now))
			}
			return err
		}))
	}
	return err
}

func (c *Service) requestDrain(ctx context.Context, a *announce.Account, obligation Obligation, isVostokRelay bool, writeLocator func()) outcome {
	obligation.Goal.LacksOrderKey = isVostokRelay && !drainorder.IsGeneratedPassword(obligation.Login.Password)
	var reply ledger.DrainReply
	if obligation.Goal.State == ledger.AddressDraining && obligation.Drain.MayEndByFailure() {
		offsets := make(map[string]time.Duration)
		c.Records.SelectClockOffset(ctx, a, offsets)
		reply.IsDeviceOnline = len(offsets) > 0
	}
	// A redirected drain bypasses the list that contacts know. They find their mail absent there, and
	// repeat it unless their lookup returns the new list.
	if len(obligation.Goal.Request.ForwardTo) > 0 && !slices.Contains(a.State.GetLastListChange().Removed, obligation.Login.Address) {
		writeLocator()
	}
	// The relay may hold the upload of an earlier change, and the requests about that must not wait for this commit.
	if len(a.State.Changes) > 2 {
		ctx = profile.WithAsyncRoute(ctx)
	}
	crashpoint.Reach("client.drain.before-request")
	// A relay that is merely busy says when to return. An order would add to its load.
	for busyCount := 0; ; busyCount++ {
		if reply.Status, reply.Err = c.sendRequest(ctx, obligation); reply.Err == nil && obligation.Drain.HasTimedOut() {
			reply.Phase, reply.Err = c.fetchPhase(ctx, obligation)
		}
		refusal, isRefusal := errors.AsType[*api.Error](reply.Err)
		if !isRefusal || refusal.RetryAfter == 0 || busyCount == maxBusyCount || clock.System().Sleep(ctx, min(time.Duration(refusal.RetryAfter), profile.AccountRequestTimeout)) != nil {
			break
		}
	}
	crashpoint.Reach("client.drain.after-request")
	if errors.Is(reply.Err, api.ErrUnsupported) && isVostokRelay && obligation.Goal.State == ledger.AddressDraining && !obligation.Drain.IsFetchOnly {
		reply.Err = move.ErrNoRelay
	}
	if obligation.Drain.NeedsOrder(obligation.Goal, reply.Err) {
		err := c.mailDrainOrder(ctx, a, obligation)
		c.LogFailure(ctx, "mail drain order", err)
		reply.IsOrdered = err == nil
	}
	return outcome{obligation, reply}
}

func (o outcome) apply(tx *store.Tx, a *announce.Account, now time.Time) error {
	owner, isRetirement := o.Login.Address, o.Goal.State == ledger.AddressRetired
	if isRetirement && !a.Progress.Drains[owner].NeedsRetirement() {
		return nil // The address was forgotten, or has become a current one.
	}
	editDrain(a, owner, func(drain *ledger.Drain) { drain.ApplyReply(o.Goal, o.reply, now) })
	if isRetirement && !a.Progress.Drains[owner].NeedsRetirement() {
		tx.NotifyWatcher() // The last fetch has waited for the answer.
	}
	if isRetirement && o.reply.Err == nil && a.Progress.Drains[owner].Ended { // The relay may have accepted mail until now.
		return tx.AddClosingMailbox(owner, o.Login.Password)
	}
	return nil
}

// fetchPhase asks a relay that has given its proof about the drain, without naming any target.
func (c *Service) fetchPhase(ctx context.Context, obligation Obligation) (ledger.DrainPhase, error) {
	ctx, cancel := context.WithTimeout(ctx, profile.AccountRequestTimeout)
	defer cancel()
	switch _, err := c.API.GetDrain(ctx, obligation.Login); {
	case api.HasCode(err, api.CodeRetired):
		return ledger.DrainFinished, nil
	case api.HasCode(err, api.CodeNotFound):
		return ledger.DrainAbsent, nil
	default:
		return ledger.DrainRunning, err
	}
}

func (c *Service) sendRequest(ctx context.Context, obligation Obligation) (api.DrainStatus, error) {
	if obligation.Drain.IsFetchOnly && obligation.Goal.State == ledger.AddressDraining {
		return api.DrainStatus{}, api.ErrUnsupported
	}
	ctx, cancel := context.WithTimeout(ctx, obligation.RequestTimeout)
	defer cancel()
	switch obligation.Goal.State {
	case ledger.AddressActive:
		return api.DrainStatus{}, c.API.DeleteDrain(ctx, obligation.Login, obligation.Goal.Request.Version)
	case ledger.AddressRetired:
		if obligation.Goal.LacksOrderKey {
			return api.DrainStatus{}, c.verifyWithoutOrderKey(ctx, obligation)
		}
		return c.Moves.PostRetirement(ctx, obligation.Login, obligation.Goal.Request.Version)
	default:
		return c.API.PutDrain(ctx, obligation.Login, obligation.Goal.Request)
	}
}

// verifyWithoutOrderKey replaces the posted order of an address with a chosen password. Only a pin
// allows a proof then. Without one, the device goes on only with a drain that no relay has confirmed.
func (c *Service) verifyWithoutOrderKey(ctx context.Context, obligation Obligation) error {
	a, err := c.Records.ReadAccount()
	if err != nil {
		return err
	}
	_, isPinned := a.State.RelayPins[obligation.Login.Address.Domain()]
	err = c.VerifyLogin(ctx, obligation.Login)
	if drain := obligation.Drain; !drain.HasTimedOut() || !isPinned && drain.HasAnswered() || errors.Is(err, move.ErrOtherServer) {
		return api.Errorf(api.CodeNotFound, "the server cannot prove that it has the account")
	}
	return err
}
