package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
)

// The users' relays. offlineDomain is down before the upgrade, so that mail for it is queued.
const formerDomain, holderDomain, offlineDomain = "relay1.test", "relay2.test", "relay3.test"

// release is an earlier release whose data this one opens.
type release struct {
	commit string
	// variable names its binary.
	variable string
}

var releases = []release{
	{"7266670", "VOSTOK_PREVIOUS_BINARY"},
	{"dcdf494", "VOSTOK_DCDF494_BINARY"},
	{"8252bf8", "VOSTOK_8252BF8_BINARY"},
	{"e8142287", "VOSTOK_E8142287_BINARY"},
	{"013c8072", "VOSTOK_013C8072_BINARY"},
}

// hasBackupsAndDeletions reports whether the client has backup, message delete and contact delete.
func (r release) hasBackupsAndDeletions() bool { return r != releases[0] }

// upgradeTest is a network whose relays and profiles an earlier release has written.
type upgradeTest struct {
	release
	t                               *testing.T
	program, directory, networkFile string
	users                           []*profile
}

func startUpgradeTest(t *testing.T, earlier release) *upgradeTest {
	u := &upgradeTest{release: earlier, t: t, program: os.Getenv(earlier.variable), directory: t.TempDir()}
	if u.program == "" {
		t.Skipf("%s is not set", earlier.variable)
	}
	t.Parallel()
	u.networkFile = filepath.Join(u.directory, localnet.NetworkFileName)
	t.Cleanup(func() {
		_, err := localnet.Down(context.WithoutCancel(t.Context()), u.directory)
		paths, _ := filepath.Glob(filepath.Join(u.directory, "*", "*.log"))
		for _, path := range paths {
			if output, _ := os.ReadFile(path); t.Failed() {
				t.Logf("%s:\n%s", path, output)
			}
		}
		require.NoError(t, err)
	})
	for {
		_, err := runProgram(t, u.program, nil, "sim", "up", "--dir", u.directory, "--relays", "3")
		if err == nil || !strings.Contains(err.Error(), syscall.EADDRINUSE.Error()) {
			require.NoError(t, err)
			u.lockPorts()
			return u
		}
		// Another network has taken a port between its selection and the start of its relay.
		_, err = localnet.Down(t.Context(), u.directory)
		require.NoError(t, errors.Join(err, os.RemoveAll(u.directory)))
	}
}

// lockPorts keeps other networks off the ports of the relays while those are stopped. The port
// below a relay's SMTP port is the lock of its block.
func (u *upgradeTest) lockPorts() {
	file, err := network.ReadFile(u.networkFile)
	require.NoError(u.t, err)
	for _, node := range file.Relays {
		waitUntil(u.t, func() error {
			lock, err := net.Listen("tcp", net.JoinHostPort(node.Host, strconv.Itoa(node.SMTPPort-1)))
			if err == nil {
				u.t.Cleanup(func() { lock.Close() })
			}
			return err
		})
	}
}

func (u *upgradeTest) runCommand(arguments ...string) []byte {
	u.t.Helper()
	output, err := runProgram(u.t, u.program, nil, arguments...)
	require.NoError(u.t, err)
	return output
}

func (u *upgradeTest) newProfile() *profile {
	created := &profile{t: u.t, program: u.program, directory: filepath.Join(u.t.TempDir(), "profile"), networkFile: u.networkFile}
	u.users = append(u.users, created)
	return created
}

func (u *upgradeTest) createUser(name, domain string) *profile {
	created := u.newProfile()
	created.query(created, "init", domain, "--name", name)
	return created
}

func (u *upgradeTest) getRelayStatus(domain string) (status relay.Status) {
	// The command fails while the relay reports a problem, such as an unreachable destination.
	output, _ := runProgram(u.t, u.program, nil, "relay", "status", "--json", "--dir", filepath.Join(u.directory, domain))
	require.NoError(u.t, json.Unmarshal(output, &status))
	return status
}

func (u *upgradeTest) killRelays(domains ...string) { u.signalRelays(syscall.SIGKILL, domains...) }

func (u *upgradeTest) signalRelays(signal syscall.Signal, domains ...string) {
	file, err := network.ReadFile(u.networkFile)
	require.NoError(u.t, err)
	for _, node := range file.Relays {
		if slices.Contains(domains, node.Domain) {
			require.NoError(u.t, syscall.Kill(node.PID, signal))
		}
	}
}

func (u *upgradeTest) stopRelays() {
	_, err := localnet.Down(u.t.Context(), u.directory)
	require.NoError(u.t, err)
}

// upgradePrograms makes all later commands use the binary under test, 20 minutes later and on a clock
// with timeScale. A relay may not count those minutes towards a hold, because it was down.
func (u *upgradeTest) upgradePrograms(timeScale float64) {
	u.program = executable
	for _, user := range u.users {
		user.program = executable
	}
	file, err := network.ReadFile(u.networkFile)
	file.ClockOffset, file.TimeScale, file.TimeOrigin = 20*time.Minute, timeScale, time.Now()
	require.NoError(u.t, errors.Join(err, file.Write(u.networkFile)))
}

func (u *upgradeTest) waitUntilSettled() {
	waitUntil(u.t, func() error {
		for _, domain := range localnet.ListDomains(3) {
			if status := u.getRelayStatus(domain); !status.IsSettled() {
				return fmt.Errorf("%s is not settled: %+v", domain, status)
			}
		}
		return nil
	})
}

func (p *profile) requireSuccess(arguments ...string) {
	p.t.Helper()
	_, err := p.run(nil, arguments...)
	require.NoError(p.t, err)
}

// waitForInbox syncs until the inbox has exactly the given texts.
func (p *profile) waitForInbox(texts ...string) {
	p.t.Helper()
	waitUntil(p.t, func() error {
		_, err := p.run(nil, "sync")
		return errors.Join(err, compareLists("the inbox", p.listInbox(), slices.Sorted(slices.Values(texts))))
	})
}

// describeContent returns one sorted line for each message, contact and group.
func (p *profile) describeContent() (lines []string) {
	var messages []struct{ Text string }
	var contacts []struct {
		Fingerprint, Name string
		Addresses         []string
		Blocked           bool
	}
	var groups []struct {
		ID, Name string
		Members  []string
	}
	p.query(&messages, "history")
	p.query(&contacts, "contact", "list")
	p.query(&groups, "group", "list")
	for _, message := range messages {
		lines = append(lines, "message "+message.Text)
	}
	for _, contact := range contacts {
		lines = append(lines, fmt.Sprint("contact ", contact))
	}
	for _, group := range groups {
		lines = append(lines, fmt.Sprint("group ", group))
	}
	return slices.Sorted(slices.Values(lines))
}

func TestNetworkOfAnEarlierReleaseContinuesAfterTheUpgrade(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, earlier := range releases {
		t.Run(earlier.commit+"/killed", func(t *testing.T) { testUpgrade(startUpgradeTest(t, earlier), false) })
		t.Run(earlier.commit+"/restored", func(t *testing.T) { testUpgrade(startUpgradeTest(t, earlier), true) })
	}
}

// testUpgrade leaves queued mail, a held update, a drain, a group and tombstones behind. If
// isRestored is set, the holder and the draining relay return from their backups.
func testUpgrade(u *upgradeTest, isRestored bool) {
	t := u.t
	alice, bob, carol := u.createUser("Alice", formerDomain), u.createUser("Bob", holderDomain), u.createUser("Carol", offlineDomain)
	removed, blocked, deleted := u.createUser("Removed", holderDomain), u.createUser("Blocked", holderDomain), u.createUser("Deleted", holderDomain)
	stranger := u.createUser("Stranger", holderDomain)
	alice.importCards(bob.exportCard(), carol.exportCard(), removed.exportCard(), blocked.exportCard(), deleted.exportCard())
	for _, user := range []*profile{bob, carol, blocked, deleted, stranger} {
		user.importCards(alice.exportCard())
	}
	bob.importCards(carol.exportCard())
	formerAddresses := alice.listOwnAddresses()

	alice.requireSuccess("group", "create", "Team", "Bob", "Carol", "Removed")
	alice.requireSuccess("group", "send", "Team", "to all members")
	alice.requireSuccess("group", "remove", "Team", "Removed")
	alice.requireSuccess("contact", "block", "Blocked")
	bob.requireSuccess("send", "Alice", "fetched")
	alice.waitForInbox("fetched")
	if u.hasBackupsAndDeletions() {
		alice.requireSuccess("contact", "delete", "Deleted")
		var sent struct{ ID int64 }
		alice.query(&sent, "send", "Bob", "withdrawn")
		alice.requireSuccess("message", "delete", fmt.Sprint(sent.ID))
	} else {
		alice.requireSuccess("contact", "block", "Deleted")
	}
	u.waitUntilSettled()
	for _, member := range []*profile{bob, carol, removed} {
		member.requireSuccess("sync")
	}
	bobsInbox, carolsInbox, removedInbox := bob.listInbox(), carol.listInbox(), removed.listInbox()

	alice.requireSuccess("move", holderDomain)
	u.killRelays(offlineDomain)
	bob.requireSuccess("send", "Alice", "unfetched")
	bob.requireSuccess("send", "Carol", "queued")
	if status := u.getRelayStatus(holderDomain); status.HeldAnnouncements != 1 || status.QueuedDeliveries == 0 || u.getRelayStatus(formerDomain).Drains != 1 {
		t.Fatalf("the holder's status is %+v, expected a held update and queued mail, and a drain on %s", status, formerDomain)
	}
	contents := map[*profile][]string{}
	for _, user := range u.users {
		contents[user] = user.describeContent()
	}
	backups := t.TempDir()
	clientBackup := []string{filepath.Join(backups, "alice"), "--passphrase-file", filepath.Join(backups, "passphrase")}
	if u.hasBackupsAndDeletions() {
		require.NoError(t, os.WriteFile(clientBackup[2], []byte("a passphrase that is long enough\n"), 0o600))
		alice.requireSuccess(append([]string{"backup"}, clientBackup...)...)
	}
	for _, domain := range []string{formerDomain, holderDomain} {
		u.runCommand("relay", "backup", "--dir", filepath.Join(u.directory, domain), filepath.Join(backups, domain))
	}
	u.killRelays(formerDomain, holderDomain)
	u.stopRelays()

	u.upgradePrograms(30)
	for user, expected := range contents {
		require.NoError(t, compareLists("the upgraded profile", user.describeContent(), expected))
	}
	for _, domain := range []string{formerDomain, holderDomain} {
		if directory := filepath.Join(u.directory, domain); isRestored {
			require.NoError(t, os.RemoveAll(directory))
			u.runCommand("relay", "restore", "--dir", directory, filepath.Join(backups, domain))
		}
	}
	u.runCommand("sim", "up", "--dir", u.directory)

	// The senders stay offline, so that only what the relays have stored can arrive.
	addresses := alice.listOwnAddresses()
	carol.waitForInbox(append(carolsInbox, "queued")...)
	for _, contact := range []*profile{carol, bob} {
		waitUntil(t, func() error {
			contact.requireSuccess("sync")
			return compareLists("the contact's list for Alice", contact.findAddresses(alice), addresses)
		})
	}
	stranger.requireSuccess("send", "Alice", "forwarded")
	blocked.requireSuccess("send", "Alice", "blocked")
	u.waitUntilSettled()
	if u.hasBackupsAndDeletions() {
		restored := u.newProfile()
		restored.requireSuccess(append([]string{"restore", "--keep-original"}, clientBackup...)...)
		require.NoError(t, compareLists("the restored profile", restored.describeContent(), contents[alice]))
	}

	// Without the former relay, its mail can only have come through the drain.
	u.killRelays(formerDomain)
	alice.waitForInbox("fetched", "unfetched", "forwarded")
	u.runCommand("sim", "up", "--dir", u.directory)
	alice.requireSuccess("group", "send", "Team", "after the upgrade")
	bob.waitForInbox(append(bobsInbox, "after the upgrade")...)
	carol.waitForInbox(append(carolsInbox, "queued", "after the upgrade")...)
	u.waitUntilSettled()
	removed.waitForInbox(removedInbox...)
	deleted.requireSuccess("sync")
	require.NoError(t, compareLists("the deleted contact's list for Alice", deleted.findAddresses(alice), formerAddresses))
	if content := alice.describeContent(); slices.Contains(content, "message withdrawn") {
		t.Errorf("Alice's profile has %q, expected no deleted message", content)
	}
}

func TestUpgradeRepeatsNoFinishedChange(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, earlier := range releases {
		t.Run(earlier.commit, func(t *testing.T) {
			u := startUpgradeTest(t, earlier)
			local, err := network.Load(u.networkFile)
			require.NoError(t, err)
			alice, contact := u.createUser("Alice", formerDomain), createOfflineContact(t, local, "contact@"+offlineDomain)
			alice.importCards(contact.exportCard())
			alice.requireSuccess("move", holderDomain, "--now", "--wait")
			u.waitUntilSettled()
			alice.requireSuccess("sync")
			u.stopRelays()

			u.upgradePrograms(1)
			u.runCommand("sim", "up", "--dir", u.directory)
			for range 2 {
				alice.waitForInbox()
				u.waitUntilSettled()
			}
			var status struct{ State string }
			if alice.query(&status, "status"); status.State != "served" || len(contact.fetchUpdates(t)) != 1 {
				t.Errorf("the state is %q, and the contact has %d updates, expected served and 1", status.State, len(contact.fetchUpdates(t)))
			}
		})
	}
}

func TestClientWithoutUploadsIsToldToUpgrade(t *testing.T) {
	u := startUpgradeTest(t, releases[0])
	alice, bob := u.createUser("Alice", formerDomain), u.createUser("Bob", holderDomain)
	alice.importCards(bob.exportCard())
	u.stopRelays()
	u.program = executable
	u.runCommand("sim", "up", "--dir", u.directory)
	output, err := alice.run(nil, "move", holderDomain)
	if text := fmt.Sprintf("%s%v", output, err); !strings.Contains(text, "upgrade it") {
		t.Errorf("move printed %q, expected the advice to upgrade", text)
	}
}

func TestEarlierReleaseRefusesAnUpgradedProfile(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, earlier := range releases {
		t.Run(earlier.commit, func(t *testing.T) {
			u := startUpgradeTest(t, earlier)
			alice := u.createUser("Alice", formerDomain)
			alice.program = executable
			alice.requireSuccess("history")
			alice.program = u.program
			_, err := alice.run(nil, "sync")
			require.ErrorContains(t, err, "schema version")
		})
	}
}
