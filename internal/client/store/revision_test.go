package store

import (
	"slices"
	"strings"
	"testing"
)

// Commit e8142287 wrote the profile. Its user has a sibling, a draining address, the contact Bob, a group,
// and the messages below, of which "queued" was written offline. One more message was deleted.
func TestOpenAppliesRevisionsToSchemaVersion5(t *testing.T) {
	s := openCompressedProfile(t, "testdata/schema-5.db.gz")
	var texts []string
	mustUpdate(t, s, func(tx *Tx) error {
		if schema, err := tx.getSchemaState(); !schema.isCurrent() {
			t.Errorf("the schema is %+v with error %v, expected the current one", schema, err)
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

func TestOpenRefusesANewerRevision(t *testing.T) {
	directory := t.TempDir()
	mustUpdate(t, createStore(t, directory), func(tx *Tx) error {
		return tx.PutState(revisionStateName, State{Format: 999})
	})
	if _, err := Open(directory); err == nil || !strings.Contains(err.Error(), "revision 999") {
		t.Errorf("Open returned %v, expected a refusal", err)
	}
}
