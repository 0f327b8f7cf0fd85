package account

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/release"
)

func newStateWithSummary(t *testing.T, undeliveredCount int) *State {
	state, random := newState(t, "a@one.test"), rand.New(rand.NewPCG(1, 2))
	applyChange(t, state, "move", 1, "b@two.test", "a@one.test")
	tags := make([]release.Tag, undeliveredCount)
	for index := range tags {
		tags[index] = release.Tag(random.Uint64N(1 << 40))
	}
	state.PutRelease(Release{Version: state.RequiredVersion(), Summary: &Summary{DeliveredCount: 1, Undelivered: release.NewTagSet(tags)}})
	return state
}

func TestChangesFitTheRecordWhateverTheSizeOfTheSummary(t *testing.T) {
	state := newStateWithSummary(t, record.MaxPlaintextSize/4)
	for range record.MaxPlaintextSize / 10 {
		id, err := NewID(cryptorand.Reader)
		require.NoError(t, err)
		state.PutDrainStart("a@one.test", id, DrainStart{})
	}
	compressed, err := state.MarshalCompressed()
	require.NoError(t, err)
	require.LessOrEqual(t, len(compressed), record.MaxPlaintextSize)
	parsed, err := ParseCompressed(compressed)
	require.NoError(t, err)
	require.Equal(t, state.ListAddresses(), parsed.ListAddresses())
}

func TestOnlyAnOversizedSummaryIsDroppedFromAStoredState(t *testing.T) {
	for undeliveredCount, isKept := range map[int]bool{MaxSummaryTags: true, MaxSummaryTags + 1: false} {
		parsed, err := Parse(encode(t, newStateWithSummary(t, undeliveredCount)))
		require.NoError(t, err)
		require.Equal(t, isKept, parsed.GetRelease().Summary != nil)
	}
}
