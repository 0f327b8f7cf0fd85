package announce

import "example.org/vostok/internal/format/cert"

// ListHeld returns those of the contacts with a positive count whom the upload of version in answer holds.
func (b *ContactIndex) ListHeld(answer Answer, version uint32, counts map[cert.Fingerprint]int) (held []cert.Fingerprint) {
	status := answer.findUpload(version)
	for _, contact := range b.eligible {
		if status != nil && counts[contact.Fingerprint] > 0 && contact.hasTarget(func(target Target) bool { return status.Held.Contains(target.getDeliveryTag()) }) {
			held = append(held, contact.Fingerprint)
		}
	}
	return held
}
