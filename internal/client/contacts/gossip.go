package contacts

import (
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/locator"
)

// hasRetiredLocator reports whether the holder has replaced the key of their locator,
// which they do to hide their new addresses from somebody.
func hasRetiredLocator(previous, current *cert.Certificate) bool {
	previousLocator, err := locator.Parse(previous.Locator())
	if err != nil {
		return false
	}
	currentLocator, err := locator.Parse(current.Locator())
	return err != nil || currentLocator.Key != previousLocator.Key
}

// keepPublicCertificate keeps previous for SelectGossip, if current is the first certificate that its holder hides.
// With the same locator, previous is hidden too: an earlier release signed no flag.
func keepPublicCertificate(tx *store.Tx, previous, current *cert.Certificate) error {
	if previous.ForbidsGossip() || !hasRetiredLocator(previous, current) {
		return nil
	}
	name := store.PublicCertificateStatePrefix + previous.Fingerprint().String()
	if _, found, err := tx.GetState(name); err != nil || found {
		return err
	}
	return profile.SaveJSONState(tx, name, previous.Bytes())
}

// SelectGossip returns the certificate that the members of a group may see. That is current, unless its
// holder hides it. It is then the last one from before that, or nil if the device never had one.
func SelectGossip(tx *store.Tx, current *cert.Certificate) (*cert.Certificate, error) {
	public, err := profile.LoadJSONState[[]byte](tx, store.PublicCertificateStatePrefix+current.Fingerprint().String())
	switch {
	case err != nil || public == nil && current.ForbidsGossip():
		return nil, err
	case public == nil:
		return current, nil
	}
	return cert.ParseTrusted(public)
}
