package store

// SelectVersion returns the version with which to decode a row that may have any
// from oldest to newest: its own, or newest, so that [NewDecoder] refuses it.
func SelectVersion(value []byte, oldest, newest byte) byte {
	if len(value) > 0 && oldest <= value[0] && value[0] <= newest {
		return value[0]
	}
	return newest
}

// NewFieldDecoder starts reading fields that are a part of a row, and so have no
// version of their own.
func NewFieldDecoder(fields []byte) *Decoder { return &Decoder{remaining: fields} }
