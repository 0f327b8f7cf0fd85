package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/testutil"
)

func (p *profile) listForwardingDrains() (isForwarding map[string]bool) {
	var status client.Status
	p.query(&status, "status")
	isForwarding = map[string]bool{}
	for _, drain := range status.Drains {
		isForwarding[drain.Address.String()] = drain.Forwarding
	}
	return isForwarding
}

func TestDrainsOfAnEarlierReleaseContinueBesideItsSibling(t *testing.T) {
	testutil.SkipIfShort(t)
	u := startUpgradeTest(t, releases[4])
	laptop, writer, phone := u.createUser("Alice", formerDomain), u.createUser("Writer", holderDomain), u.newProfile()
	writer.importCards(laptop.exportCard())
	linkFile := filepath.Join(t.TempDir(), "link")
	laptop.requireSuccess("device", "export", linkFile)
	phone.requireSuccess("device", "import", linkFile)
	first := laptop.listOwnAddresses()[0]
	laptop.requireSuccess("move", offlineDomain, "--no-forward", "--now", "--wait")
	second := laptop.listOwnAddresses()[0]
	laptop.requireSuccess("move", holderDomain, "--now", "--wait")
	third := laptop.listOwnAddresses()[0]
	u.waitUntilSettled()
	u.stopRelays()

	earlierProgram := u.program
	u.upgradePrograms(30)
	phone.program = earlierProgram
	u.runCommand("sim", "up", "--dir", u.directory)
	require.Equal(t, map[string]bool{first: false, second: true}, laptop.listForwardingDrains())
	laptop.requireSuccess("move", formerDomain, "--no-forward", "--now", "--wait")
	writer.requireSuccess("send", "Alice", "to the first address")
	for _, device := range []*profile{phone, laptop} {
		device.waitForInbox("to the first address")
		require.Equal(t, laptop.listOwnAddresses(), device.listOwnAddresses())
		isForwarding := device.listForwardingDrains()
		require.Len(t, isForwarding, 3)
		require.False(t, isForwarding[second] || isForwarding[third], isForwarding)
	}
}
