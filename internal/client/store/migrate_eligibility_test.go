package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUpgradeApprovesNoContactWhoOnlyWroteAfterARetirement(t *testing.T) {
	for name, test := range map[string]struct {
		retiresLocator bool
		devices        string
		expected       []string
	}{
		"plain move":      {false, "{}, {}", nil},
		"single device":   {true, "{}", []string{"deleted", "removed member", "later member"}},
		"several devices": {true, "{}, {}", []string{"deleted", "removed member", "later member", "stranger"}},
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
				account := fmt.Sprintf(`{"changes": [{"time": 1}, {"time": 100, "retires_locator": %t}], "devices": [%s]}`, test.retiresLocator, test.devices)
				require.NoError(t, tx.PutState("account", State{Value: []byte(account)}))
				return tx.executeScript(`
INSERT INTO contacts (fingerprint, deleted_at, name_revision, described_at, last_seen, name, addresses, former_addresses, version, blocked, certificate)
SELECT *, 200, '', '', '', 0, 0, x'' FROM (VALUES ('deleted', 50, 1, 0), ('stranger', 0, 0, 0), ('imported', 0, 1, 0), ('reimported', 50, 1, 201),
	('answered', 50, 0, 0), ('group member', 50, 0, 0), ('earlier writer', 50, 0, 0), ('without mail', 0, 0, 0),
	('member with closed deliveries', 50, 0, 0), ('removed member', 50, 0, 0), ('later member', 50, 0, 0));
INSERT INTO messages (contact, outgoing, stored_at, message_id, state, failure, from_address, sent_at, text)
SELECT fingerprint, 0, 150, 'late', '', '', '', 0, '' FROM contacts WHERE fingerprint != 'without mail';
INSERT INTO messages (contact, outgoing, stored_at, message_id, state, failure, from_address, sent_at, text)
SELECT *, 'other', '', '', '', 0, '' FROM (VALUES ('deleted', 1, 40), ('answered', 1, 160), ('earlier writer', 0, 60), ('', 1, 160));
INSERT INTO deliveries (message, contact) SELECT id, 'group member' FROM messages WHERE contact = '';
UPDATE messages SET group_id = 'group' WHERE contact = '';
INSERT INTO groups VALUES ('group', CAST('{"members": [{"fingerprint": "member with closed deliveries", "changed_at": 0},
	{"fingerprint": "removed member", "changed_at": 0, "removed": true}, {"fingerprint": "later member", "changed_at": 1}]}' AS BLOB));
PRAGMA user_version = 5`)
			})
			require.NoError(t, previous.Close())
			mustUpdate(t, openStore(t, directory), func(tx *Tx) error {
				unapproved, err := listRows(tx, decodeColumn[string], "SELECT fingerprint FROM contacts WHERE approved_at = 0")
				require.ElementsMatch(t, test.expected, unapproved)
				return err
			})
		})
	}
}
