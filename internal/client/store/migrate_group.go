package store

import (
	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/format/cert"
)

// PublicCertificateStatePrefix and a fingerprint name the last certificate that a contact did not hide.
const PublicCertificateStatePrefix = "pinned_certificate "

// migrateGroups keeps the certificates that groups had pinned per contact, and marks the members who have left
// and those whose hidden certificate a group had without a pin.
func migrateGroups(tx *Tx) error {
	if err := tx.executeScript(`INSERT OR IGNORE INTO state (name, format, value)
	SELECT '` + PublicCertificateStatePrefix + `' || (member.value ->> 'fingerprint'), 1, CAST(member.value -> 'pinned_certificate' AS BLOB)
	FROM groups, json_each(CAST(groups.state AS TEXT), '$.members') AS member WHERE member.value ->> 'pinned_certificate' IS NOT NULL`); err != nil {
		return err
	}
	groups, err := tx.ListGroups()
	for _, state := range groups {
		for index, member := range state.Members {
			state.Members[index].HasLeft = member.Removed && member.Origin.Sender == member.Fingerprint
			if err == nil {
				state.Members[index].SharedLocator, err = findUnpinnedLocator(tx, state.ID, member.Fingerprint)
			}
		}
		if err == nil {
			err = tx.PutGroup(state)
		}
	}
	return err
}

// findUnpinnedLocator returns the locator ID of a member who has retired a locator and has no pin in the group groupID, or "".
func findUnpinnedLocator(tx *Tx, groupID string, member cert.Fingerprint) (string, error) {
	encoded, found, err := getRow(tx, decodeColumn[[]byte], `SELECT certificate FROM contacts WHERE fingerprint = ?1
	AND EXISTS (SELECT 1 FROM state WHERE name = ?2 || ?1) AND NOT EXISTS (
		SELECT 1 FROM groups, json_each(CAST(groups.state AS TEXT), '$.members') AS member
		WHERE groups.id = ?3 AND member.value ->> 'fingerprint' = ?1 AND member.value ->> 'pinned_certificate' IS NOT NULL)`,
		member.String(), PublicCertificateStatePrefix, groupID)
	if err != nil || !found {
		return "", err
	}
	certificate, err := cert.ParseTrusted(encoded)
	if err != nil {
		return "", err
	}
	return group.GetLocatorID(certificate), nil
}
