package vcard

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/knownissue"
)

// REV is optional, and some address books write Unix seconds there.
func TestKnownIssueUnixTimeInREVRejectsTheCard(t *testing.T) {
	clean := string(Format(newCard(t)))
	require.Contains(t, clean, "REV:20260304T050607Z")
	cards, cardErrors, err := Parse(strings.NewReader(strings.Replace(clean, "REV:20260304T050607Z", "REV:1714558210", 1)))
	require.NoError(t, err)
	knownissue.ExpectFailure(t, len(cards) == 1, "Parse returned %d cards and the errors %v, expected 1 card", len(cards), cardErrors)
}
