package peer

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLinkThatStallsInASmallRequestIsClosed(t *testing.T) {
	runSlowPath(t, func(context.Context, Request) Response { return Response{Status: StatusOK} }, func(t *testing.T, path *slowPath) {
		_, err := path.sender.Call(t.Context(), second, KindRecords, nil)
		require.NoError(t, err)
		shared, _, err := path.sender.getSharedLink(t.Context(), second)
		require.NoError(t, err)
		_, err = shared.stream.Write(append(header{frameType: byte(KindRecords), id: 2, length: 100}.appendTo(nil), 0))
		require.NoError(t, err)
		if time.Sleep(2 * ProgressTimeout); shared.ctx.Err() == nil {
			t.Errorf("the link is open after %v, expected it to be closed", 2*ProgressTimeout)
		}
	})
}
