package store

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/timing"
)

func TestUpgradeKeepsContactsOutOfAnExpiredUpdate(t *testing.T) {
	holdEnd := time.Date(2026, time.March, 1, 0, 0, 0, 0, time.UTC)
	for name, test := range map[string]struct {
		isConfirmed   bool
		lastContact   time.Duration
		progress      string
		expectedCount *int
	}{
		"mover":                    {true, timing.UploadLifetime + time.Hour, `{}`, new(0)},
		"sibling":                  {true, timing.UploadLifetime + time.Hour, `{"adoption_contact_count": 3}`, new(3)},
		"offline since the expiry": {true, timing.UploadLifetime - time.Hour, `{}`, nil},
		"no holder":                {false, timing.UploadLifetime + time.Hour, `{}`, nil},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			previous, err := newStore(directory, databaseFileName)
			require.NoError(t, err)
			mustUpdate(t, previous, func(tx *Tx) error {
				require.NoError(t, tx.executeScript(baseSchema))
				for _, migrate := range slices.Concat(migrations[:5]...) {
					require.NoError(t, migrate(tx))
				}
				evidence := fmt.Sprintf(`{"version": 7, "hold_end": %q, "is_confirmed": %t}`, holdEnd.Format(time.RFC3339), test.isConfirmed)
				require.NoError(t, tx.PutState("release_evidence", State{Value: []byte(evidence)}))
				require.NoError(t, tx.PutState("account_progress", State{Value: []byte(test.progress)}))
				require.NoError(t, tx.PublishAccount([]byte("certificate"), []Mailbox{{Address: "user@relay.test", Password: "password"}}))
				require.NoError(t, tx.SetAcknowledgedCursor("user@relay.test", Cursor{}, holdEnd.Add(test.lastContact)))
				return tx.executeScript("PRAGMA user_version = 5")
			})
			require.NoError(t, previous.Close())
			mustUpdate(t, openStore(t, directory), func(tx *Tx) error {
				var evidence struct {
					Version            int  `json:"version"`
					TimelyContactCount *int `json:"timely_contact_count"`
				}
				state, _, err := tx.GetState("release_evidence")
				require.NoError(t, json.Unmarshal(state.Value, &evidence))
				require.Equal(t, 7, evidence.Version)
				require.Equal(t, test.expectedCount, evidence.TimelyContactCount)
				return err
			})
		})
	}
}
