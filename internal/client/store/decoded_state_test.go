package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecodeSharedDecodesOnlyChangedStates(t *testing.T) {
	s, decodeCount := createStore(t, t.TempDir()), 0
	for _, encoded := range []string{"first", "first", "second", "second", "first"} {
		require.NoError(t, s.View(t.Context(), func(tx *Tx) error {
			decoded, err := DecodeShared(tx, "name", []byte(encoded), func(encoded []byte) (string, error) {
				decodeCount++
				return string(encoded), nil
			})
			require.Equal(t, encoded, decoded)
			return err
		}))
	}
	require.Equal(t, 3, decodeCount)
}
