package outgoing

import (
	"errors"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/store"
)

// applyReplacements reopens the chat that one of the user's relays has stored for its other users, once that
// relay has failed for ledger.DeathThreshold and another kind of mail server answers for its domain. To the
// reporting relay, which may have no mark there, that domain looks like a stock relay.
func (m *Monitor) applyReplacements(tx *store.Tx, report api.ProgressReport) error {
	facts, err := tx.LoadFacts()
	if err != nil {
		return err
	}
	now := m.service.Clock.Now()
	for _, relay := range facts.Relays {
		domain := relay.Address.Domain()
		if !report.Destinations[domain].IsForeign || !relay.IsFailing() || now.Sub(relay.FailingSince) < ledger.DeathThreshold {
			continue
		}
		attempts, err := tx.ListConfirmedAttempts(relay.Address, domain)
		err = errors.Join(err, editAttempts(tx, attempts, func(attempt *ledger.Attempt) {
			// Only a ticket shows that the relay was not a stock relay all along.
			if attempt.Ticket != "" && relay.FailingSince.Sub(attempt.SubmittedAt) < ledger.ReopenWindow {
				attempt.SetOutcome(ledger.OutcomeLost, "", now)
			}
		}))
		if err != nil {
			return err
		}
	}
	return nil
}
