package cert

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"example.org/vostok/internal/address"
)

// A certificate retains the newest maxRevokedUserIDs revocations of at most maxRevokedUserIDSize bytes,
// which keeps it within MaxSize.
const maxRevokedUserIDs, maxRevokedUserIDSize = 8, 4 << 10

// SplitUserID returns the parts of "Name <address>" or of a bare address.
func SplitUserID(userID string) (name string, _ address.Address, _ error) {
	name, email, hasName := strings.Cut(userID, "<")
	if !hasName {
		name, email = "", name
	}
	parsed, err := address.Parse(strings.TrimSuffix(strings.TrimSpace(email), ">"))
	return name, parsed, err
}

// HasRevokedAddress reports whether the holder has revoked a User ID with mailbox, and UserID has another address.
func (c *Certificate) HasRevokedAddress(mailbox address.Address) bool {
	hasAddress := func(candidate userIDCandidate) bool {
		_, parsed, err := SplitUserID(string(candidate.text))
		return err == nil && parsed == mailbox
	}
	return slices.ContainsFunc(c.revokedUserIDs, hasAddress) && !hasAddress(userIDCandidate{text: c.userID})
}

// userIDCandidate is a User ID with its newest certification and revocation. One of them may be nil.
type userIDCandidate struct {
	text                      []byte
	certification, revocation *signature
}

func (c *userIDCandidate) isRevoked() bool {
	return selectNewer(c.revocation, c.certification) == c.revocation
}

func (c *userIDCandidate) getRank() (rank int) {
	if _, _, err := SplitUserID(string(c.text)); err == nil {
		rank = 2
	}
	if isPrimary := c.certification.IsPrimaryId; isPrimary != nil && *isPrimary {
		rank++
	}
	return rank
}

// userIDCandidates collects the User IDs of one certificate.
type userIDCandidates []userIDCandidate

// addCandidate merges added into the element with the same text, or appends it.
func (c *userIDCandidates) addCandidate(added userIDCandidate) {
	index := slices.IndexFunc(*c, func(candidate userIDCandidate) bool { return bytes.Equal(candidate.text, added.text) })
	if index >= 0 {
		known := &(*c)[index]
		known.certification, known.revocation = selectNewer(known.certification, added.certification), selectNewer(known.revocation, added.revocation)
	} else if added.certification != nil || added.revocation != nil {
		*c = append(*c, added)
	}
}

// selectBest returns the zero value if every User ID is revoked. Among the others it prefers one with an
// address, then the primary one (RFC 9580, section 5.2.3.27), and then the newest.
func (c userIDCandidates) selectBest() (best userIDCandidate) {
	for _, candidate := range c {
		if !candidate.isRevoked() && (best.certification == nil ||
			cmp.Or(cmp.Compare(candidate.getRank(), best.getRank()), candidate.certification.CreationTime.Compare(best.certification.CreationTime)) > 0) {
			best = candidate
		}
	}
	return best
}

// setUserIDs retains current, and the revocations among candidates.
func (c *components) setUserIDs(candidates userIDCandidates, current userIDCandidate) {
	c.userID, c.certification, c.revokedUserIDs = current.text, current.certification, nil
	for _, candidate := range candidates {
		if candidate.isRevoked() && len(candidate.text)+len(candidate.revocation.body) <= maxRevokedUserIDSize {
			c.revokedUserIDs = append(c.revokedUserIDs, userIDCandidate{text: candidate.text, revocation: candidate.revocation})
		}
	}
	slices.SortFunc(c.revokedUserIDs, func(left, right userIDCandidate) int {
		return cmp.Or(right.revocation.CreationTime.Compare(left.revocation.CreationTime), bytes.Compare(left.text, right.text))
	})
	c.revokedUserIDs = c.revokedUserIDs[:min(len(c.revokedUserIDs), maxRevokedUserIDs)]
}

// mergeUserIDs keeps the newest certification that neither side has revoked, since it has the key's current expiry.
func (c *components) mergeUserIDs(incoming *components) {
	var candidates userIDCandidates
	for _, parts := range []*components{c, incoming} {
		candidates.addCandidate(userIDCandidate{text: parts.userID, certification: parts.certification})
		for _, revoked := range parts.revokedUserIDs {
			candidates.addCandidate(revoked)
		}
	}
	var newest userIDCandidate
	for _, candidate := range candidates {
		if !candidate.isRevoked() && selectNewer(newest.certification, candidate.certification) != newest.certification {
			newest = candidate
		}
	}
	c.setUserIDs(candidates, newest)
}
