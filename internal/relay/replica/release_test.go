package replica

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeOfAnotherReleaseIsRefusedWithTheUpgradeStep(t *testing.T) {
	c := startCluster(t, nil)
	leader, earlier, _ := c.waitUntilRedundant()
	earlierNode := c.getNode(earlier)
	c.cutPower(earlier)
	connection, err := c.getNode(leader).dialPeer(t.Context(), leader, kindStream)
	require.NoError(t, err)
	defer connection.Close()
	stream, sent := newChannel(connection, tls.Client, earlierNode.tlsConfig), greeting{Node: earlier, Members: earlierNode.GetMembership().Members, Version: streamVersion - 1}
	var answer greeting
	require.NoError(t, stream.sendJSON(sent))
	if require.NoError(t, stream.receiveJSON(&answer)); answer.Log != nil {
		t.Errorf("the greeting of version %d was accepted", sent.Version)
	}
	require.ErrorContains(t, c.getNode(leader).acceptGreeting(sent), "stop all three nodes")
	c.put("key", "value")
}
