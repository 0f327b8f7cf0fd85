package store

import (
	"slices"
	"testing"
)

// Commit dcdf494 wrote the profile. Its user has a sibling, a draining address, a contact on
// relay2.test, and the messages "delivered" and "incoming".
func TestOpenUpgradesSchemaVersion3(t *testing.T) {
	s := openCompressedProfile(t, "testdata/schema-3.db.gz")
	if upgraded, created := describeSchema(t, s), describeSchema(t, createStore(t, t.TempDir())); !slices.Equal(upgraded, created) {
		t.Errorf("the upgraded schema is %q, expected %q", upgraded, created)
	}
	mustUpdate(t, s, func(tx *Tx) error {
		if _, found, err := tx.GetState(InventoryRequestStateName); !found {
			t.Errorf("the profile has no request for an inventory; error %v", err)
		}
		domains, err := listRows(tx, decodeColumn[string], "SELECT domain FROM destinations JOIN attempts USING (domain) WHERE connected_at > submitted_at")
		if !slices.Equal(domains, []string{"relay2.test"}) {
			t.Errorf("the domains that were connected after their attempts are %q, expected relay2.test", domains)
		}
		return err
	})
}
