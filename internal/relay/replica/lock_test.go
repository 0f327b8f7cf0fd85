package replica

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecondProcessLeavesAReplacementInProgressAlone(t *testing.T) {
	c := startCluster(t, nil)
	node, files := c.getNode(2), c.machines[2].files
	require.NoError(t, node.call(func(l *loop) error {
		return l.restartEmpty(func() error {
			deleteErr := node.deleteStore()
			if err := Detach(t.Context(), buildDetachOptions(files), AcceptLoss); !errors.Is(err, syscall.EAGAIN) || !node.hasPath(node.buildWorkPath(acceptedDirectoryName)) {
				t.Errorf("Detach returned %v, expected EAGAIN and no change to the store", err)
			}
			return deleteErr
		})
	}))
}
