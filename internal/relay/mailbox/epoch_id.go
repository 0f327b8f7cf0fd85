package mailbox

import "example.org/vostok/internal/relay/store"

// FirstEpochID is the result of LoadEpochID before any BeginEpoch.
const FirstEpochID = "first"

// LoadEpochID returns a text that only BeginEpoch changes. Unlike [Status.Epoch], it is known
// before the first Load.
func LoadEpochID(reader store.Reader) (string, error) {
	current, err := loadEpoch(reader)
	if current.recoveredAt.IsZero() {
		return FirstEpochID, err
	}
	return current.formatID(), err
}
