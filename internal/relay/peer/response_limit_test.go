package peer

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeResponseToASmallKindFailsOnlyItsRequest(t *testing.T) {
	f := newFixture(t)
	f.services[second].Handle(KindMoveLink, func(context.Context, Request) Response {
		return Response{Status: StatusOK, Body: make([]byte, 1<<20)}
	})
	response, err := f.services[first].Call(t.Context(), second, KindMoveLink, nil)
	require.NoError(t, err)
	require.Equal(t, StatusTooLarge, response.Status)
	require.Less(t, len(response.Body), 100)
	response, err = f.services[first].Call(t.Context(), second, KindRecords, nil)
	require.NoError(t, err)
	require.Equal(t, StatusOK, response.Status)
	require.EqualValues(t, 1, f.connectionCount.Load())
}
