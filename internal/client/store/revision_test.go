package store

import (
	"slices"
	"testing"
)

// Commit e8142287 wrote the profile. Its user has a sibling, a draining address, the contact Bob, a group,
// and the messages below, of which "queued" was written offline. One more message was deleted.
func TestOpenAppliesRevisionsToSchemaVersion5(t *testing.T) {
	s := openCompressedProfile(t, "testdata/schema-5.db.gz")
	var texts []string
	mustUpdate(t, s, func(tx *Tx) error {
		if version, err := tx.getSchemaVersion(); version != schemaVersion {
			t.Errorf("the schema version is %d with error %v, expected %d", version, err, schemaVersion)
		}
		return tx.ScanMessages(MessageFilter{OldestFirst: true}, func(message Message) error {
			texts = append(texts, message.Text)
			return nil
		})
	})
	if expected := []string{"delivered", "incoming", "to the group", "with a file", "queued"}; !slices.Equal(texts, expected) {
		t.Errorf("the messages are %q, expected %q", texts, expected)
	}
	if upgraded, created := describeSchema(t, s), describeSchema(t, createStore(t, t.TempDir())); !slices.Equal(upgraded, created) {
		t.Errorf("the upgraded schema is %q, expected %q", upgraded, created)
	}
}
