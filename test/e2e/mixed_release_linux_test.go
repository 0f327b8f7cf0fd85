package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/testutil"
)

// releaseMix says which programs on the path of a message run the binary under test.
type releaseMix struct{ senderClient, senderRelay, recipientRelay, recipientClient bool }

// mixedTest is a network of two releases, in which alice writes from formerDomain to carol at offlineDomain.
type mixedTest struct {
	*upgradeTest
	mix          releaseMix
	alice, carol *profile
}

func (m *mixedTest) selectProgram(isCurrent bool) string {
	if isCurrent {
		return executable
	}
	return os.Getenv(m.variable)
}

// restartRelay stops the relay of domain, calls change with its directory unless that is nil, and starts the relay with program.
func (m *mixedTest) restartRelay(domain, program string, change func(directory string)) {
	file, err := network.ReadFile(m.networkFile)
	require.NoError(m.t, err)
	node := file.Relays[slices.IndexFunc(file.Relays, func(node network.Node) bool { return node.Domain == domain })]
	m.signalRelays(syscall.SIGTERM, domain)
	waitUntil(m.t, func() error {
		if arguments, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", node.PID)); len(arguments) > 0 {
			return fmt.Errorf("%s still runs", domain)
		}
		return nil
	})
	if m.program = program; change != nil {
		change(filepath.Join(m.directory, domain))
	}
	m.runCommand("sim", "up", "--dir", m.directory)
}

// applyMix upgrades the programs that mix adds.
func (m *mixedTest) applyMix(mix releaseMix) {
	if mix.senderRelay && !m.mix.senderRelay {
		m.restartRelay(formerDomain, executable, nil)
	}
	if mix.recipientRelay && !m.mix.recipientRelay {
		m.restartRelay(offlineDomain, executable, nil)
	}
	m.mix, m.alice.program, m.carol.program = mix, m.selectProgram(mix.senderClient), m.selectProgram(mix.recipientClient)
}

// loseMessage returns a network with mix, whose recipient's relay has stored the message "lost", and was then restored without it.
func loseMessage(t *testing.T, earlier release, mix releaseMix) *mixedTest {
	m := &mixedTest{upgradeTest: startUpgradeTest(t, earlier)}
	m.alice, m.carol = m.createUser("Alice", formerDomain), m.createUser("Carol", offlineDomain)
	m.applyMix(mix)
	m.carol.requireSuccess("sync")
	m.alice.importCards(m.carol.exportCard())
	m.carol.importCards(m.alice.exportCard())
	backup, program := filepath.Join(t.TempDir(), "backup"), m.selectProgram(mix.recipientRelay)
	m.program = program
	m.runCommand("relay", "backup", "--dir", filepath.Join(m.directory, offlineDomain), backup)
	m.alice.requireSuccess("send", "Carol", "lost")
	sentAt := time.Now()
	waitUntil(t, func() error {
		var account struct {
			UnfetchedCount int `json:"unfetched_messages"`
		}
		output := m.runCommand("relay", "account", "show", m.alice.findAddresses(m.carol)[0], "--json", "--dir", filepath.Join(m.directory, offlineDomain))
		if err := json.Unmarshal(output, &account); err != nil || account.UnfetchedCount == 0 {
			return errors.Join(err, errors.New("the recipient's relay lacks the message"))
		}
		return nil
	})
	time.Sleep(time.Until(sentAt.Add(3 * time.Second))) // A client asks for a message no earlier.
	m.alice.requireSuccess("sync")
	m.restartRelay(offlineDomain, program, func(directory string) {
		require.NoError(t, os.RemoveAll(directory))
		m.runCommand("relay", "restore", "--dir", directory, backup)
	})
	return m
}

// waitForLostMessage sends another message, without which the sender's relay would keep the earlier lineage for a minute.
func (m *mixedTest) waitForLostMessage() {
	m.alice.requireSuccess("send", "Carol", "later")
	waitUntil(m.t, func() error {
		_, _ = m.alice.run(nil, "sync") // A relay may still be unreachable for another.
		_, _ = m.carol.run(nil, "sync")
		return compareLists("Carol's inbox", m.carol.listInbox(), []string{"later", "lost"})
	})
}

func TestChatThatARestoreHasLostArrivesOnceAllProgramsHaveLeft8252bf8(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, mix := range map[string]releaseMix{
		"earlier recipient":        {senderClient: true, senderRelay: true},
		"earlier relay of sender":  {senderClient: true, recipientRelay: true, recipientClient: true},
		"earlier sender":           {recipientRelay: true, recipientClient: true},
		"earlier client of sender": {senderRelay: true, recipientRelay: true, recipientClient: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := loseMessage(t, releases[2], mix)
			mix.senderClient = true
			m.applyMix(mix)
			m.alice.requireSuccess("sync")
			m.carol.requireSuccess("sync")
			var history []struct{ Delivery string }
			if m.alice.query(&history, "history"); !mix.senderRelay || !mix.recipientRelay {
				require.NotEqual(t, "delivered", history[0].Delivery)
			}
			m.applyMix(releaseMix{true, true, true, true})
			m.waitForLostMessage()
		})
	}
}

func TestChatThatARestoreHasLostIsSentAgainBetweenThisReleaseAnd013c8072(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, mix := range map[string]releaseMix{
		"earlier recipient":         {senderClient: true, senderRelay: true},
		"earlier sender":            {recipientRelay: true, recipientClient: true},
		"earlier clients":           {senderRelay: true, recipientRelay: true},
		"earlier relays":            {senderClient: true, recipientClient: true},
		"current relay of sender":   {senderRelay: true, recipientClient: true},
		"current relay of receiver": {senderClient: true, recipientRelay: true},
	} {
		t.Run(name, func(t *testing.T) { loseMessage(t, releases[4], mix).waitForLostMessage() })
	}
}
