package store

// InventoryRequestStateName holds true until a profile with messages from an earlier release has sent
// its siblings an inventory. No digest shows that it has stored a reaction as a text.
const InventoryRequestStateName = "inventory_request"

func migrateInventoryRequest(tx *Tx) error {
	if lastID, err := tx.GetLastMessageID(); err != nil || lastID == 0 {
		return err
	}
	return tx.PutState(InventoryRequestStateName, State{Format: 1, Value: []byte("true")})
}
