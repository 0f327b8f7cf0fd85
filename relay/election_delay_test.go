package relay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/replica"
)

func TestOnlyANewLeaderDelaysItsReleases(t *testing.T) {
	for node, expected := range map[*replica.Node]time.Duration{nil: 0, new(replica.Node): reconnectionTime} {
		synctest.Test(t, func(t *testing.T) {
			server, start := &Server{options: Options{Clock: clock.System()}}, time.Now()
			server.node.Store(node)
			require.NoError(t, server.delayAfterElection(func(context.Context) error {
				require.Equal(t, expected, time.Since(start))
				return nil
			})(t.Context()))
		})
	}
}
