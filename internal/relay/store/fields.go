package store

// MoveTo continues the row in buffer, which must be empty.
func (e *Encoder) MoveTo(buffer []byte) *Encoder {
	e.buffer = append(buffer, e.buffer...)
	return e
}

// AddUint adds delta to a row written by [Tx.SetUint].
func (tx *Tx) AddUint(key []byte, delta int64) error {
	value, err := GetUint(tx, key)
	if err == nil {
		tx.SetUint(key, uint64(int64(value)+delta))
	}
	return err
}
