package group

import (
	"encoding/hex"

	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/locator"
)

// GetLocatorID returns a text that is not empty, and that changes when the holder of certificate retires their locator.
func GetLocatorID(certificate *cert.Certificate) string {
	parsed, err := locator.Parse(certificate.Locator())
	if err != nil {
		return "none"
	}
	return hex.EncodeToString(parsed.Key[:8])
}
