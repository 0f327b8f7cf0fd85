package e2e

import (
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestSyncMovesByItselfUnlessConfigured(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	t.Cleanup(func() { _ = exec.Command(executable, "sim", "down", "--dir", directory).Run() })
	runSimUp(t, directory, "--relays", "2", "--time-scale", "3600")
	networkFile := filepath.Join(directory, "network.json")
	alice := createProfile(t, networkFile, "relay1.test")
	asAlice := func(arguments ...string) []string {
		return append(arguments, "--profile", alice.directory, "--network", networkFile)
	}
	requireOutput(t, asAlice("config"), true, "auto_move on")
	requireOutput(t, asAlice("config", "auto_moves", "off"), false, `unknown setting "auto_moves"`)
	requireOutput(t, asAlice("config", "auto_move", "later"), false, "expected on or off")
	requireOutput(t, asAlice("config", "auto_move", "off", "--json"), true, `{"auto_move":false}`)
	date := time.Now().AddDate(0, 0, 30).Format(time.DateOnly)
	requireOutput(t, []string{"relay", "shutdown", "--dir", filepath.Join(directory, "relay1.test"), "--date", date, "--suggest", "relay2.test"}, true, "Announced")
	// The move is due within an hour, which is one second.
	time.Sleep(time.Second)
	waitUntil(t, func() error {
		var status struct{ Shutdowns []any }
		alice.query(new(any), "sync")
		if alice.query(&status, "status"); len(status.Shutdowns) == 0 {
			return errors.New("status has no shutdown notice")
		}
		return nil
	})
	if addresses := alice.listOwnAddresses(); !strings.HasSuffix(addresses[0], "@relay1.test") {
		t.Fatalf("the addresses are %v, expected no move", addresses)
	}
	requireOutput(t, asAlice("config", "auto_move", "on"), true, "auto_move on")
	waitUntil(t, func() error {
		if output, _ := exec.CommandContext(t.Context(), executable, asAlice("sync")...).CombinedOutput(); !strings.Contains(string(output), "you have left relay1.test automatically") {
			return errors.New("sync has not moved: " + string(output))
		}
		return nil
	})
	requireOutput(t, asAlice("status"), true, "was replaced automatically with", "@relay2.test")
}
