package cluster

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/relay"
)

// release is an earlier release whose data this one opens.
type release struct {
	commit string
	// variable names its binary.
	variable string
	// fixturePath holds what that binary wrote: the disks of three killed nodes and of
	// a killed one-node relay, a backup of the latter, and the mail that they confirmed.
	fixturePath string
}

var releases = []release{
	{"7266670", "VOSTOK_PREVIOUS_BINARY", "testdata/previous-release.zip"},
	{"dcdf494", "VOSTOK_DCDF494_BINARY", "testdata/release-dcdf494.zip"},
	{"8252bf8", "VOSTOK_8252BF8_BINARY", "testdata/release-8252bf8.zip"},
	{"e8142287", "VOSTOK_E8142287_BINARY", "testdata/release-e8142287.zip"},
	{"013c8072", "VOSTOK_013C8072_BINARY", "testdata/release-013c8072.zip"},
}

func runForEachRelease(t *testing.T, test func(*testing.T, release)) {
	for _, previous := range releases {
		t.Run(previous.commit, func(t *testing.T) { test(t, previous) })
	}
}

// newPreviousNetwork returns a grown network that runs the previous release.
func newPreviousNetwork(t *testing.T, previous release) (*testNetwork, *workload) {
	previousVariable := previous.variable
	if os.Getenv(previousVariable) == "" {
		t.Skipf("%s is not set", previousVariable)
	}
	n := newLocalNetwork(t)
	for _, member := range n.machines {
		member.executable = os.Getenv(previousVariable)
	}
	for _, member := range []*machine{n.machines[0], n.machines[peerIndex]} {
		n.removeUnknownOptions(member)
		n.start(member)
	}
	n.grow()
	n.waitUntilRedundant()
	return n, newWorkload(t, n.networkFile)
}

// TestWriteFixture replaces each file at a fixturePath that does not exist.
func TestWriteFixture(t *testing.T) { runForEachRelease(t, writeFixture) }

func writeFixture(t *testing.T, previous release) {
	fixturePath := previous.fixturePath
	if _, err := os.Stat(fixturePath); err == nil {
		t.Skipf("%s exists", fixturePath)
	}
	n, load := newPreviousNetwork(t, previous)
	boxes, content := []*testMailbox{{Login: load.createAccount(replicatedDomain)}, {Login: load.createAccount(peerDomain)}}, t.TempDir()
	// A restart moves the first half of the mail from Pebble's log to its tables.
	for round := range 2 {
		if round > 0 {
			n.start(n.machines...)
		}
		for _, box := range boxes {
			load.fillMailbox(box, 3, 1000)
		}
		n.runCommand(n.machines[peerIndex], "relay", "backup", filepath.Join(content, "backup.tar"))
		for _, member := range n.machines {
			n.stop(member, syscall.SIGKILL)
		}
	}
	for _, member := range n.machines {
		copyPresentEntries(t, member.directory, filepath.Join(content, filepath.Base(member.directory)))
	}
	encoded, err := json.Marshal(boxes)
	require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(content, "mail.json"), encoded, 0o600), os.MkdirAll("testdata", 0o700)))
	file, err := os.Create(fixturePath)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(content)), archive.Close(), file.Close()))
}

func copyPresentEntries(t *testing.T, from, to string) {
	for _, name := range diskEntries {
		require.NoError(t, os.RemoveAll(filepath.Join(to, name)))
		if _, err := os.Stat(filepath.Join(from, name)); !errors.Is(err, fs.ErrNotExist) {
			require.NoError(t, os.CopyFS(filepath.Join(to, name), os.DirFS(filepath.Join(from, name))))
		}
	}
}

func extractFixture(t *testing.T, previous release) (directory string, boxes []*testMailbox) {
	archive, err := zip.OpenReader(previous.fixturePath)
	require.NoError(t, err)
	directory = t.TempDir()
	require.NoError(t, errors.Join(os.CopyFS(directory, archive), archive.Close()))
	encoded, err := os.ReadFile(filepath.Join(directory, "mail.json"))
	require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &boxes)))
	return directory, boxes
}

func TestDisksOfThePreviousReleaseOpenAcrossCrashes(t *testing.T) {
	t.Parallel()
	runForEachRelease(t, testDisksOpenAcrossCrashes)
}

func testDisksOpenAcrossCrashes(t *testing.T, previous release) {
	n := newLocalNetwork(t)
	files, err := relay.Grow(t.Context(), n.machines[0].directory, n.listClusterAddresses())
	require.NoError(t, err)
	for index, file := range files {
		_, err := relay.Join(n.machines[index+1].directory, file, n.machines[index+1].configure)
		require.NoError(t, err)
	}
	directory, boxes := extractFixture(t, previous)
	for _, member := range n.machines {
		copyPresentEntries(t, filepath.Join(directory, filepath.Base(member.directory)), member.directory)
	}
	if previous == releases[0] {
		n.crashDuringConversion()
	}
	load := newWorkload(t, n.networkFile)
	for range 2 {
		n.start(n.machines...)
		for _, box := range boxes {
			load.waitUntilComplete(box)
			load.fillMailbox(box, 1, 1000)
		}
		for _, member := range n.machines {
			n.stop(member, syscall.SIGKILL)
		}
	}
}

// crashDuringConversion runs each machine until it has converted a part of store format 2.
func (n *testNetwork) crashDuringConversion() {
	for index, member := range n.machines {
		point := "replica.after-log-import"
		if index == peerIndex {
			point = "relay.store.after-legacy-archive"
		}
		n.spawn(member, crashpoint.EnvironmentVariable+"="+point)
		_ = member.process.Wait() // It crashes.
		member.process = nil
	}
	if count := n.countCrashes(); count != relay.NodeCount {
		n.t.Fatalf("%d nodes have crashed, expected all", count)
	}
}

func TestBackupOfThePreviousReleaseIsRestored(t *testing.T) {
	t.Parallel()
	runForEachRelease(t, testBackupIsRestored)
}

func testBackupIsRestored(t *testing.T, previous release) {
	n := newLocalNetwork(t)
	directory, boxes := extractFixture(t, previous)
	restored, member := &machine{directory: t.TempDir(), executable: executable}, n.machines[peerIndex]
	n.runCommand(restored, "relay", "restore", filepath.Join(directory, "backup.tar"))
	copyPresentEntries(t, restored.directory, member.directory)
	n.start(member)
	newWorkload(t, n.networkFile).waitUntilComplete(boxes[1])
}

// removeUnknownOptions leaves in member's configuration what its executable accepts.
func (n *testNetwork) removeUnknownOptions(member *machine) {
	template := &machine{directory: n.t.TempDir(), executable: member.executable}
	n.runCommand(template, "relay", "init", "--domain", peerDomain, "--network", n.networkFile)
	var configs [2]map[string]any
	for index, directory := range []string{template.directory, member.directory} {
		text, err := os.ReadFile(filepath.Join(directory, relay.ConfigFileName))
		require.NoError(n.t, errors.Join(err, toml.Unmarshal(text, &configs[index])))
	}
	keepKnownKeys(configs[1], configs[0])
	text, err := toml.Marshal(configs[1])
	require.NoError(n.t, errors.Join(err, os.WriteFile(filepath.Join(member.directory, relay.ConfigFileName), text, 0o600)))
}

func keepKnownKeys(table, known map[string]any) {
	for key, value := range table {
		if child, isTable := value.(map[string]any); known[key] == nil {
			delete(table, key)
		} else if isTable {
			keepKnownKeys(child, known[key].(map[string]any))
		}
	}
}
