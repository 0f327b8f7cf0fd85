package e2e

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/network"
)

func TestUserOfADeadRelayIsToldWhatToDoAndFindsAnother(t *testing.T) {
	directory := t.TempDir()
	t.Cleanup(func() { _ = exec.Command(executable, "sim", "down", "--dir", directory).Run() })
	runSimUp(t, directory, "--relays", "2")
	networkFile := filepath.Join(directory, "network.json")
	alice := createProfile(t, networkFile, "relay1.test")
	asAlice := func(arguments ...string) []string {
		return append(arguments, "--profile", alice.directory, "--network", networkFile)
	}
	requireOutput(t, asAlice("address", "add"), false, "relay2.test  public list", "vostok address add RELAY")
	file, err := network.ReadFile(networkFile)
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(file.Relays[0].PID, syscall.SIGKILL))

	requireOutput(t, asAlice("sync"), false, "hint: your relay relay1.test has been unreachable", "'vostok move'")
	running := exec.CommandContext(t.Context(), executable, asAlice("run")...)
	warnings, err := running.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, running.Start())
	hasAdvice := false
	for lines := bufio.NewScanner(warnings); !hasAdvice && lines.Scan(); {
		hasAdvice = strings.Contains(lines.Text(), "'vostok move'")
	}
	require.NoError(t, running.Process.Kill())
	if err := running.Wait(); !hasAdvice {
		t.Errorf("run ended with %v, expected the advice to move", err)
	}

	var relays []struct{ Domain, Source, Problem string }
	if alice.query(&relays, "relays"); len(relays) != 2 || relays[0].Problem == "" || relays[1].Source != "public" || relays[1].Problem != "" {
		t.Errorf("the relays are %+v, expected the dead one and one of the public list", relays)
	}
	requireOutput(t, asAlice("move"), false, "relay1.test  yours        unreachable", "relay2.test  public list", "vostok move RELAY")
	requireOutput(t, asAlice("move", "relay2.test"), true, "@relay2.test")
	requireOutput(t, asAlice("sync"), true, "vostok address forget")
}
