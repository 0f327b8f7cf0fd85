package move

import (
	"context"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
)

// recheckInterval is the protocol time between the requests of a recheck.
const recheckInterval = 30 * time.Second

// performWithRechecks performs step, but abandons it once the relay of one of
// step.Rechecks answers again.
func (e *passExecutor) performWithRechecks(ctx context.Context, step announce.Step) (announce.Result, error) {
	stepCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	reports := make(chan announce.Report, len(step.Rechecks))
	var rechecks sync.WaitGroup
	for _, recheck := range step.Rechecks {
		rechecks.Go(func() {
			if status, err := e.client.waitForStatus(stepCtx, recheck); err == nil {
				reports <- announce.Report{ID: recheck.ID, Status: status}
				cancel()
			}
		})
	}
	result, err := e.performStep(stepCtx, step)
	cancel()
	rechecks.Wait()
	if len(reports) > 0 && ctx.Err() == nil {
		return announce.Result{Recovered: <-reports}, nil
	}
	return result, err
}

// waitForStatus repeats a status request until it succeeds or ctx ends.
func (c *Service) waitForStatus(ctx context.Context, recheck announce.Recheck) (api.AnnouncementStatus, error) {
	for {
		if err := c.Clock.Sleep(ctx, recheckInterval); err != nil {
			return api.AnnouncementStatus{}, err
		}
		requestCtx, cancel := context.WithTimeout(ctx, c.Clock.ShortenTimeout(profile.AccountRequestTimeout))
		status, err := c.API.GetAnnouncement(requestCtx, recheck.Login, recheck.ID, api.DetailNone)
		cancel()
		if err == nil {
			return status, nil
		}
	}
}
