package address

import (
	"io"
	"mime"
	"net/mail"
)

// NewHeaderParser returns a parser for address fields whose display names are in any
// character set. It converts only those that net/mail knows.
func NewHeaderParser() *mail.AddressParser {
	return &mail.AddressParser{WordDecoder: &mime.WordDecoder{CharsetReader: func(_ string, input io.Reader) (io.Reader, error) { return input, nil }}}
}
