package address

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlainAddressesAreThoseThatNormalizationKeeps(t *testing.T) {
	plainCount := 0
	var visit func(text string)
	visit = func(text string) {
		if isPlain(text) {
			normalized, err := normalizeAddress(text)
			require.NoError(t, err)
			require.Equal(t, Address(text), normalized)
			plainCount++
		}
		if len(text) < 7 {
			for _, character := range "aA.@- [" {
				visit(text + string(character))
			}
		}
	}
	visit("")
	for length := range 70 {
		visit(strings.Repeat("a", length) + "@b.test")
		visit("a@" + strings.Repeat("b", length))
		visit(strings.Repeat("a", length) + "@b")
	}
	require.Positive(t, plainCount)
	require.True(t, isPlain("x7k2m9q4w@relay-1.example.org"))
}
