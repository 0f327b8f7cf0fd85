package engine

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// incidentWindow is how long after a change an incident can void its updates.
const incidentWindow = 30 * 24 * time.Hour

// pollIncidents calls handleIncident if a relay reports another digest of losses and outages than before.
func (c *Client) pollIncidents(ctx context.Context) error {
	a, err := c.Records.ReadAccount()
	if err != nil || len(a.State.ListChangesSince(c.Clock.Now().Add(-incidentWindow))) == 0 {
		return err
	}
	mailboxes, err := profile.Read(c.Profile, (*store.Tx).ListMailboxes)
	for _, mailbox := range mailboxes {
		state, stateErr := profile.Read(c.Profile, func(tx *store.Tx) (store.RelayState, error) { return tx.GetRelayState(mailbox.Address) })
		if stateErr != nil || state.Epoch == "" || !state.FailingSince.IsZero() {
			continue
		}
		requestCtx, cancel := context.WithTimeout(ctx, profile.AccountRequestTimeout)
		report, failure := c.API.GetProgress(requestCtx, profile.GetCredentials(mailbox), api.ProgressRequest{KnownIncidents: state.Incidents})
		if cancel(); failure != nil || report.Incidents == state.Incidents {
			continue
		}
		err = errors.Join(err, c.Store.Update(ctx, func(tx *store.Tx) error {
			tx.NotifyWatcher()
			tx.OnCommit(c.handleIncident)
			state, err := tx.GetRelayState(mailbox.Address)
			state.Incidents = report.Incidents
			return errors.Join(err, tx.PutRelayState(mailbox.Address, state))
		}))
	}
	return err
}
