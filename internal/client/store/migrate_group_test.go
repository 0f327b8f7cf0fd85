package store

import (
	"errors"
	"testing"

	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/format/cert/certtest"
)

func TestGroupMigrationKeepsPinsAndDepartures(t *testing.T) {
	const state = `{"id":"g","members":[{"fingerprint":"A","changed_at":5,"pinned_certificate":"AQI="},{"fingerprint":"B","changed_at":6,"removed":true,"origin":{"sender":"B"}},` +
		`{"fingerprint":"C","changed_at":7,"removed":true,"origin":{"sender":"A"},"pinned_certificate":"AwQ="}]}`
	mustUpdate(t, createStore(t, t.TempDir()), func(tx *Tx) error {
		_, err := tx.execute("INSERT INTO groups (id, state) VALUES ('g', ?)", []byte(state))
		if err := errors.Join(err, tx.PutState(PublicCertificateStatePrefix+"C", State{Format: 1, Value: []byte(`"BQY="`)}), migrateGroups(tx)); err != nil {
			return err
		}
		for fingerprint, expected := range map[string]string{"A": `"AQI="`, "B": "", "C": `"BQY="`} {
			if actual, _, err := tx.GetState(PublicCertificateStatePrefix + fingerprint); err != nil || string(actual.Value) != expected {
				t.Errorf("the certificate of %s is %s, expected %s; error %v", fingerprint, actual.Value, expected, err)
			}
		}
		migrated, _, err := tx.GetGroup("g")
		if err == nil && (len(migrated.Members) != 3 || !migrated.Members[1].HasLeft || migrated.Members[2].HasLeft || migrated.Members[2].ChangedAt != 7) {
			t.Errorf("group = %+v, expected that only B has left", migrated)
		}
		return err
	})
}

func TestGroupMigrationSharesOnlyUnpinnedLocators(t *testing.T) {
	certificate := certtest.NewUser(t, "alice@relay1.test").Certificate
	mover := certificate.Fingerprint()
	mustUpdate(t, createStore(t, t.TempDir()), func(tx *Tx) error {
		err := tx.PutContact(Contact{Fingerprint: mover, Certificate: certificate.Bytes()})
		for id, pin := range map[string]string{"pinned": `,"pinned_certificate":"AQI="`, "unpinned": ""} {
			_, insertErr := tx.execute("INSERT INTO groups (id, state) VALUES (?, ?)", id, []byte(`{"id":"`+id+`","members":[{"fingerprint":"`+mover.String()+`"`+pin+`}]}`))
			err = errors.Join(err, insertErr)
		}
		if err := errors.Join(err, migrateGroups(tx)); err != nil {
			return err
		}
		for id, expected := range map[string]string{"pinned": "", "unpinned": group.GetLocatorID(certificate)} {
			if migrated, _, err := tx.GetGroup(id); err != nil || migrated.Members[0].SharedLocator != expected {
				t.Errorf("group = %+v, expected the shared locator %q; error %v", migrated, expected, err)
			}
		}
		return nil
	})
}
