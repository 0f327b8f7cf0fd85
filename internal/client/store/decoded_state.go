package store

import "bytes"

// decodedState is the result of DecodeShared for encoded.
type decodedState struct {
	encoded []byte
	value   any
}

// DecodeShared returns decode(encoded) for the state called name, and calls decode only if encoded differs from
// that of the previous call. Callers share encoded and the result, and must modify neither.
func DecodeShared[Value any](tx *Tx, name string, encoded []byte, decode func([]byte) (Value, error)) (Value, error) {
	if last, found := tx.store.decodedStates[name]; found && bytes.Equal(last.encoded, encoded) {
		return last.value.(Value), nil
	}
	value, err := decode(encoded)
	if err == nil {
		if tx.store.decodedStates == nil {
			tx.store.decodedStates = make(map[string]decodedState)
		}
		tx.store.decodedStates[name] = decodedState{encoded, value}
	}
	return value, err
}
