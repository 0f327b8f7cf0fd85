package cert

import (
	"bytes"
	"slices"
)

// userIDCandidate is a User ID with its newest certification and revocation. Either may be nil.
type userIDCandidate struct {
	text                      []byte
	certification, revocation *signature
}

// userIDCandidates collects the User IDs of one certificate.
type userIDCandidates []*userIDCandidate

// getCandidate returns the element for text, which it adds if necessary.
func (c *userIDCandidates) getCandidate(text []byte) *userIDCandidate {
	index := slices.IndexFunc(*c, func(candidate *userIDCandidate) bool { return bytes.Equal(candidate.text, text) })
	if index < 0 {
		index, *c = len(*c), append(*c, &userIDCandidate{text: text})
	}
	return (*c)[index]
}

// selectBest returns nil if every User ID is revoked. Among the others it prefers one with an
// address, then the primary one (RFC 9580, section 5.2.3.27), and then the newest.
func (c userIDCandidates) selectBest() (best *userIDCandidate) {
	for _, candidate := range c {
		if selectNewer(candidate.revocation, candidate.certification) == candidate.revocation {
			continue
		}
		if best == nil || candidate.getRank() > best.getRank() ||
			candidate.getRank() == best.getRank() && candidate.certification.CreationTime.After(best.certification.CreationTime) {
			best = candidate
		}
	}
	return best
}

func (c *userIDCandidate) getRank() (rank int) {
	if bytes.ContainsRune(c.text, '@') {
		rank = 2
	}
	if isPrimary := c.certification.IsPrimaryId; isPrimary != nil && *isPrimary {
		rank++
	}
	return rank
}
