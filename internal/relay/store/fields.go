package store

import "example.org/vostok/internal/address"

// MoveTo continues the row in buffer, which must be empty.
func (e *Encoder) MoveTo(buffer []byte) *Encoder {
	e.buffer = append(buffer, e.buffer...)
	return e
}

// PutAddresses appends a list of addresses.
func (e *Encoder) PutAddresses(addresses []address.Address) *Encoder {
	e.PutUint(uint64(len(addresses)))
	for _, entry := range addresses {
		e.PutString(string(entry))
	}
	return e
}

// ReadAddresses reads a field written by PutAddresses.
func (d *Decoder) ReadAddresses() []address.Address {
	addresses := make([]address.Address, d.ReadCount())
	for index := range addresses {
		addresses[index] = address.Address(d.ReadString())
	}
	return addresses
}

// AddUint adds delta to a row written by [Tx.SetUint].
func (tx *Tx) AddUint(key []byte, delta int64) error {
	value, err := GetUint(tx, key)
	if err == nil {
		tx.SetUint(key, uint64(int64(value)+delta))
	}
	return err
}
