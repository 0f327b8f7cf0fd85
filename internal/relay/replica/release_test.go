package replica

import (
	"crypto/tls"
	"testing"
)

func TestNodeOfAnotherReleaseIsRefusedWithTheUpgradeStep(t *testing.T) {
	c := startCluster(t, nil)
	leader, earlier, _ := c.waitUntilRedundant()
	earlierNode := c.getNode(earlier)
	c.cutPower(earlier)
	connection, err := c.getNode(leader).dialPeer(t.Context(), leader, kindStream)
	requireNoError(t, err)
	defer connection.Close()
	stream, sent := newChannel(connection, tls.Client, earlierNode.tlsConfig), greeting{Node: earlier, Members: earlierNode.GetMembership().Members, Version: streamVersion - 1}
	var answer greeting
	requireNoError(t, stream.sendJSON(sent))
	if requireNoError(t, stream.receiveJSON(&answer)); answer.Log != nil {
		t.Errorf("the greeting of version %d was accepted", sent.Version)
	}
	requireErrorText(t, c.getNode(leader).acceptGreeting(sent), "stop all three nodes")
	c.put("key", "value")
}
