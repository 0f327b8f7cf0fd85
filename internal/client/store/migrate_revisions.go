package store

// migrateRevisions applies the steps that were added within schema version 5. A profile of that
// version stores how many of them it has had: none if commit e8142287 wrote it.
func migrateRevisions(tx *Tx) error {
	const stateName = "schema_revision"
	state, _, err := tx.GetState(stateName)
	if err != nil {
		return err
	}
	for index, migrate := range []func(*Tx) error{migrateSearchIndex, migrateMovedRows, migrateEvents} {
		if index < state.Format {
			continue
		}
		if err := migrate(tx); err != nil {
			return err
		}
	}
	return tx.DeleteState(stateName)
}
