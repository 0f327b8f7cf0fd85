package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/check"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/report"
	"example.org/vostok/relay"
)

func runSimUp(t *testing.T, directory string, flags ...string) network.File {
	t.Helper()
	_, err := runCommand(t, nil, append([]string{"sim", "up", "--dir", directory}, flags...)...)
	require.NoError(t, err)
	file, err := network.ReadFile(filepath.Join(directory, "network.json"))
	require.NoError(t, err)
	return file
}

func TestSimUpRestartsKilledRelayAndDownStopsAll(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "local network")
	t.Cleanup(func() { _ = exec.Command(executable, "sim", "down", "--dir", directory).Run() })
	before := runSimUp(t, directory, "--relays", "2", "--time-scale", "60")
	networkFile := filepath.Join(directory, "network.json")
	alice, bob := createProfile(t, networkFile, "relay1.test"), createProfile(t, networkFile, "relay2.test")
	alice.importCards(bob.exportCard())

	require.NoError(t, syscall.Kill(before.Relays[1].PID, syscall.SIGKILL))
	alice.query(new(any), "send", bob.Fingerprint, "hello")
	after := runSimUp(t, directory)
	if after.Relays[0] != before.Relays[0] || after.Relays[1].PID == before.Relays[1].PID || after.Relays[1].IMAPPort != before.Relays[1].IMAPPort {
		t.Errorf("relays are %+v after the second 'sim up', expected a new process only for relay 2 of %+v", after.Relays, before.Relays)
	}
	waitUntil(t, func() error {
		bob.query(new(any), "sync")
		return compareLists("Bob's inbox", bob.listInbox(), []string{"hello"})
	})

	output, err := runCommand(t, nil, "sim", "down", "--dir", directory, "--json")
	if err != nil || strings.TrimSpace(string(output)) != `{"stopped":2}` {
		t.Errorf("'sim down' printed %q, error %v", output, err)
	}
	for _, node := range after.Relays {
		if _, err := relay.GetStatus(t.Context(), filepath.Join(directory, node.Domain)); !errors.Is(err, relay.ErrNotRunning) {
			t.Errorf("status error of %s is %v after 'sim down', expected %v", node.Domain, err, relay.ErrNotRunning)
		}
	}
}

func TestSimDownSparesProcessWithReusedID(t *testing.T) {
	directory := t.TempDir()
	file := network.File{CAFile: "ca.pem", Relays: []network.Node{{Domain: "relay1.test", Host: "127.0.0.1", PID: os.Getpid()}}}
	require.NoError(t, file.Write(filepath.Join(directory, "network.json")))
	output, err := runCommand(t, nil, "sim", "down", "--dir", directory, "--json")
	if err != nil || strings.TrimSpace(string(output)) != `{"stopped":0}` {
		t.Errorf("'sim down' printed %q, error %v", output, err)
	}
}

func TestSimCommandsNameTheCauseOfAnError(t *testing.T) {
	empty, incomplete := t.TempDir(), t.TempDir()
	require.NoError(t, report.WriteHost(incomplete, report.Host{Run: report.Run{HostCount: 2}, Check: check.NewSummary()}))
	for expected, arguments := range map[string][]string{
		"missing flag --dir":       {"up"},
		"--relays is 0":            {"up", "--dir", empty, "--relays", "0"},
		"--time-scale is -1":       {"up", "--dir", empty, "--time-scale", "-1"},
		"--replicas is 2":          {"up", "--dir", empty, "--replicas", "2"},
		"network.json":             {"down", "--dir", empty},
		"missing argument DIR":     {"check"},
		"no file named":            {"check", empty},
		"missing for 1 of 2 hosts": {"check", incomplete},
	} {
		if _, err := runCommand(t, nil, append([]string{"sim"}, arguments...)...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("sim %q: error is %v, expected it to contain %q", arguments, err, expected)
		}
	}
}

func TestSimUpWithReplicasSurvivesTheLossOfAnyNode(t *testing.T) {
	directory := t.TempDir()
	t.Cleanup(func() { _ = exec.Command(executable, "sim", "down", "--dir", directory).Run() })
	file := runSimUp(t, directory, "--relays", "1", "--replicas", "3")
	if len(file.Relays) != 3 {
		t.Fatalf("network.json lists %+v, expected three nodes", file.Relays)
	}
	networkFile := filepath.Join(directory, "network.json")
	alice, bob := createProfile(t, networkFile, "relay1.test"), createProfile(t, networkFile, "relay1.test")
	alice.importCards(bob.exportCard())
	var expected []string
	for index, node := range file.Relays {
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
		expected = append(expected, fmt.Sprint("without node ", index+1))
		alice.query(new(any), "send", bob.Fingerprint, expected[index])
		waitUntil(t, func() error {
			_, aliceErr := alice.run(nil, "sync")
			_, bobErr := bob.run(nil, "sync")
			return errors.Join(aliceErr, bobErr, compareLists("Bob's inbox", bob.listInbox(), expected))
		})
		runSimUp(t, directory)
	}
}
