package store

// PublicCertificateStatePrefix and a fingerprint name the last certificate that a contact did not hide.
const PublicCertificateStatePrefix = "pinned_certificate "

// migrateGroups keeps the certificates that groups had pinned per contact, and marks the members who have left.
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
		}
		if err == nil {
			err = tx.PutGroup(state)
		}
	}
	return err
}
