package store

import (
	"encoding/json"
	"errors"
	"time"

	"example.org/vostok/internal/timing"
)

// migrateTimelyContacts keeps the contacts out of an update whom schema version 5 has left out because they
// turned up after its uploads had expired. It needs a device that saw a holder have that update, and
// reached a relay after the expiry. Any other device counts its contacts at its next reconciliation.
func migrateTimelyContacts(tx *Tx) error {
	const evidenceStateName = "release_evidence"
	evidenceState, hasEvidence, evidenceErr := tx.GetState(evidenceStateName)
	progressState, hasProgress, progressErr := tx.GetState("account_progress")
	if err := errors.Join(evidenceErr, progressErr); err != nil || !hasEvidence || !hasProgress {
		return err
	}
	var progress struct {
		ClockOffset          time.Duration `json:"clock_offset"`
		AdoptionContactCount int           `json:"adoption_contact_count"`
	}
	var evidence struct {
		HoldEnd     time.Time `json:"hold_end"`
		IsConfirmed bool      `json:"is_confirmed"`
	}
	var fields map[string]json.RawMessage
	err := errors.Join(json.Unmarshal(progressState.Value, &progress), json.Unmarshal(evidenceState.Value, &evidence), json.Unmarshal(evidenceState.Value, &fields))
	if err != nil || !evidence.IsConfirmed || evidence.HoldEnd.IsZero() {
		return err
	}
	expiry := evidence.HoldEnd.Add(timing.UploadLifetime - progress.ClockOffset)
	reached, err := listRows(tx, decodeColumn[int], "SELECT 1 FROM mailboxes WHERE acknowledged_at > ?", expiry.UnixMilli())
	if err != nil || len(reached) == 0 {
		return err
	}
	if fields["timely_contact_count"], err = json.Marshal(progress.AdoptionContactCount); err != nil {
		return err
	}
	if evidenceState.Value, err = json.Marshal(fields); err != nil {
		return err
	}
	return tx.PutState(evidenceStateName, evidenceState)
}
