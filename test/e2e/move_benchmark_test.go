package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkMovesInARow moves one profile round six of eight relays, so that each move leaves one more draining address.
// It reports the median duration of the command for five consecutive moves. VOSTOK_TEST_BINARY selects another release.
func BenchmarkMovesInARow(b *testing.B) {
	b.Run("no-contacts", func(b *testing.B) { measureMovesInARow(b, false) })
	// Each former relay then holds an update, and gets every later version of the burst.
	b.Run("one-contact", func(b *testing.B) { measureMovesInARow(b, true) })
}

func measureMovesInARow(b *testing.B, hasContact bool) {
	const windowSize = 5
	firstMoves := []int{1, 13, 28, 58}
	runVostok := func(arguments ...string) time.Duration {
		start := time.Now()
		output, err := exec.Command(executable, arguments...).CombinedOutput()
		require.NoError(b, err, "%s", output)
		return time.Since(start)
	}
	var durations []time.Duration
	for b.Loop() {
		directory := b.TempDir()
		b.Cleanup(func() { runVostok("sim", "down", "--dir", directory) })
		runVostok("sim", "up", "--dir", directory, "--relays", "8", "--time-scale", "10")
		time.Sleep(3 * time.Second) // The writes of the start make each relay pace its commits for 2 s.
		flags := []string{"--profile", filepath.Join(directory, "profile"), "--network", filepath.Join(directory, "network.json")}
		runVostok(append(flags, "init", "relay1.test")...)
		if hasContact {
			contactFlags, card := append([]string{"--profile", filepath.Join(directory, "contact")}, flags[2:]...), filepath.Join(directory, "contact.vcf")
			runVostok(append(contactFlags, "init", "relay8.test")...)
			content, err := exec.Command(executable, append(contactFlags, "contact", "export")...).Output()
			require.NoError(b, errors.Join(err, os.WriteFile(card, content, 0o600)))
			runVostok(append(flags, "contact", "import", card)...)
		}
		durations = nil
		for number := 1; number < slices.Max(firstMoves)+windowSize; number++ {
			durations = append(durations, runVostok(append(flags, "move", fmt.Sprintf("relay%d.test", number%6+1))...))
		}
	}
	for _, first := range firstMoves {
		window := slices.Sorted(slices.Values(durations[first-1 : first-1+windowSize]))
		b.ReportMetric(window[windowSize/2].Seconds()*1000, fmt.Sprintf("ms/move-%d", first+windowSize/2))
	}
}
