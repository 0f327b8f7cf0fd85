package run

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/vostok/internal/sim/peer"
	"example.org/vostok/internal/sim/report"
	"example.org/vostok/internal/testutil"
)

func TestHostOfRelaysResumesAfterItIsKilled(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const killedIndex = 3
	overrides := []string{"timers.hold=10s", "chat.duration=60s", "chat.messages_per_second=1", "relays.replicated=[2]"}
	settings, directory := loadScenario(t, "smoke", overrides...), t.TempDir()
	var hostList strings.Builder
	for index, host := range listLoopbackHosts(t, 5, 20) {
		fmt.Fprintln(&hostList, host, []string{"users", "", "relay=1", "relays", "relays"}[index])
	}
	hostsFile, reportDirectory := filepath.Join(directory, "hosts.txt"), filepath.Join(directory, "report")
	hosts, err := peer.ParseHosts(hostList.String())
	if err == nil {
		err = os.WriteFile(hostsFile, []byte(hostList.String()), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	for index := range hosts {
		if index != killedIndex {
			workers.Go(func() {
				options := Options{Executable: executable, ReportDirectory: reportDirectory, Hosts: hosts, HostIndex: index}
				if _, err := ExecuteShare(t.Context(), settings, options); err != nil {
					t.Errorf("host %d: %v", index, err)
				}
			})
		}
	}
	workDirectory := filepath.Join(directory, "work")
	arguments := []string{"sim", "run", "../../../scenarios/smoke", "--report", reportDirectory, "--dir", workDirectory, "--hosts", hostsFile, "--host-index", strconv.Itoa(killedIndex)}
	for _, override := range overrides {
		arguments = append(arguments, "--set", override)
	}
	first := exec.CommandContext(t.Context(), executable, arguments...)
	if err := first.Start(); err != nil {
		t.Fatal(err)
	}
	exited := make(chan error, 1)
	go func() { exited <- first.Wait() }()
	for saved := (checkpoint{}); saved.Elapsed < 3*time.Second; {
		select {
		case err := <-exited:
			t.Fatalf("host %d exited before its schedule: %v", killedIndex, err)
		case <-time.After(50 * time.Millisecond):
		}
		content, _ := os.ReadFile(filepath.Join(workDirectory, checkpointFileName))
		_ = json.Unmarshal(content, &saved) // The file does not exist before the schedule.
	}
	if err := first.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	t.Logf("host %d ended with: %v", killedIndex, <-exited)
	if output, err := exec.CommandContext(t.Context(), executable, append(arguments, "--resume")...).CombinedOutput(); err != nil {
		t.Errorf("resumed host: %v\n%s", err, output)
	}
	workers.Wait()
	result, err := report.Merge(reportDirectory)
	requireCompleteReport(t, settings, result, err)
	// The host has a node of relay 2, which is replicated, and relay 3.
	if !slices.Equal(result.ResumedHosts, []int{killedIndex}) || result.FaultsFired[powerLossFaultKind] != 2 || result.JudgedShare != 1 {
		t.Errorf("resumed hosts = %v, faults = %v, judged share = %v; expected [%d], 2 power losses and 1", result.ResumedHosts, result.FaultsFired, result.JudgedShare, killedIndex)
	}
}
