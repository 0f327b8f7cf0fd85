package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/atomicfile"
	"example.org/vostok/internal/buildinfo"
	"example.org/vostok/internal/check"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/sim/activity"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/timeline"
)

const (
	formatVersion = 1
	maxHostCount  = 100_000
)

// HostFilePattern matches the name of every host's result.
const HostFilePattern = "host-*.json"

// CopiesDirectoryName is the subdirectory in which the coordinator keeps the results of all hosts.
const CopiesDirectoryName = "all-hosts"

// FormatHostFileName returns the name of the result of the host with the given index.
func FormatHostFileName(index int) string { return fmt.Sprintf("host-%d.json", index) }

// Remove deletes the report in directory, and the files there whose names match one of hostFilePatterns.
func Remove(directory string, hostFilePatterns ...string) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		for _, pattern := range append(hostFilePatterns, "report.json", "report.html") {
			if matches, _ := filepath.Match(pattern, entry.Name()); matches && !entry.IsDir() {
				// Hosts that share directory remove the same files.
				err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
			}
		}
	}
	return err
}

// Run identifies a run. It must be the same on every host.
type Run struct {
	Scenario  string `json:"scenario"`
	Seed      uint64 `json:"seed"`
	HostCount int    `json:"host_count"`
	// RelayHostCount is the number of hosts without users.
	RelayHostCount int     `json:"relay_host_count,omitempty"`
	TimeScale      float64 `json:"time_scale"`
	// Commit is that of the program, with "+dirty" for a modified tree, or "unknown".
	Commit string `json:"commit"`
	// Faults are the entries of the scenario.
	Faults []ConfiguredFault `json:"configured_faults,omitempty"`
	// Delays are the thresholds of the faults' effects.
	Delays check.DelayThresholds `json:"delay_thresholds,omitzero"`
	// Notes state everything that was shortened, sampled or skipped.
	Notes []string `json:"notes,omitempty"`
}

// ConfiguredFault is an entry of the scenario's faults.
type ConfiguredFault struct {
	Kind       string `json:"kind"`
	IsOptional bool   `json:"optional,omitempty"`
}

// linkedCommit is for the linker's -X flag, because Go records no commit in a linked Git worktree.
var linkedCommit string

// ReadCommit returns the value of Run.Commit for the running program.
func ReadCommit() string {
	build, found := debug.ReadBuildInfo()
	if !found || linkedCommit != "" {
		return cmp.Or(linkedCommit, "unknown")
	}
	settings := map[string]string{}
	for _, setting := range build.Settings {
		settings[setting.Key] = setting.Value
	}
	if settings["vcs.modified"] == "true" {
		return settings["vcs.revision"] + "+dirty"
	}
	// A program that was installed from a module or a package has only its version.
	return cmp.Or(settings["vcs.revision"], strings.TrimPrefix(buildinfo.GetVersion(), "(devel)"), "unknown")
}

// Usage is what the relays of a host consumed in the measured window.
type Usage struct {
	// WindowSeconds is the real duration of the window.
	WindowSeconds   float64 `json:"window_seconds"`
	RelayCPUSeconds float64 `json:"relay_cpu_seconds"`
	// RelayPeakMemoryBytes is the peak resident memory of the largest relay process.
	RelayPeakMemoryBytes int64 `json:"relay_peak_memory_bytes"`
	// FederationBytes is the TCP payload between relays, in both directions.
	FederationBytes int64 `json:"federation_bytes"`
	// RelayStoredBytes is the growth of the relays' directories.
	RelayStoredBytes int64 `json:"relay_stored_bytes"`
	// Operations sums the relays' own counters, such as commits and fsyncs, and the
	// kernel's count of their context switches.
	Operations map[string]int64 `json:"operations,omitempty"`
	// Phases divide the window. PhaseAudit follows it.
	Phases []Phase `json:"phases,omitempty"`
	// RelayNodes describes a sample of the relay processes, busiest first.
	RelayNodes []NodeUsage `json:"relay_nodes,omitempty"`
}

// The names of the phases, in order. A run lacks those that take no time in it.
const (
	// PhaseArrival lasts from the first wave until all movers have arrived, or the first hold ends.
	PhaseArrival = "arrival"
	// PhaseHold lasts until the first hold ends.
	PhaseHold = "hold"
	// PhaseRelease lasts until a minute after the last hold has ended.
	PhaseRelease = "release"
	// PhaseSettle lasts until the relays are idle.
	PhaseSettle = "settle"
	// PhaseAudit has the later fetches: the mailboxes are read, some also by a real client.
	PhaseAudit = "audit"
)

var phaseNames = []string{PhaseArrival, PhaseHold, PhaseRelease, PhaseSettle, PhaseAudit}

// Phase is what the relays consumed in a part of the run.
type Phase struct {
	Name            string           `json:"name"`
	Seconds         float64          `json:"seconds"`
	RelayCPUSeconds float64          `json:"relay_cpu_seconds"`
	Operations      map[string]int64 `json:"operations"`
}

func addOperations(total, other map[string]int64) map[string]int64 {
	if total == nil {
		total = map[string]int64{}
	}
	for name, count := range other {
		total[name] = counter.Merge(name, total[name], count)
	}
	return total
}

func (u *Usage) addPhase(other Phase) {
	index := slices.IndexFunc(u.Phases, func(phase Phase) bool { return phase.Name == other.Name })
	if index < 0 {
		index, u.Phases = len(u.Phases), append(u.Phases, Phase{Name: other.Name})
	}
	phase := &u.Phases[index]
	phase.Seconds, phase.RelayCPUSeconds = max(phase.Seconds, other.Seconds), phase.RelayCPUSeconds+other.RelayCPUSeconds
	phase.Operations = addOperations(phase.Operations, other.Operations)
	slices.SortFunc(u.Phases, func(a, b Phase) int {
		return cmp.Compare(slices.Index(phaseNames, a.Name), slices.Index(phaseNames, b.Name))
	})
}

// getAuditCPUSeconds returns the relays' CPU time in PhaseAudit, which RelayCPUSeconds excludes.
func (u *Usage) getAuditCPUSeconds() float64 {
	if index := slices.IndexFunc(u.Phases, func(phase Phase) bool { return phase.Name == PhaseAudit }); index >= 0 {
		return u.Phases[index].RelayCPUSeconds
	}
	return 0
}

// NodeUsage is what one relay process consumed in the measured window.
type NodeUsage struct {
	Name string `json:"name"`
	// AccountCount is the number of accounts at the start.
	AccountCount    int     `json:"initial_accounts"`
	CPUSeconds      float64 `json:"cpu_seconds"`
	PeakMemoryBytes int64   `json:"peak_memory_bytes"`
	// DiskBytes is the size of its directory at the end.
	DiskBytes int64 `json:"disk_bytes"`
}

func (u *Usage) merge(other Usage) {
	u.WindowSeconds = max(u.WindowSeconds, other.WindowSeconds)
	u.RelayCPUSeconds += other.RelayCPUSeconds
	u.RelayPeakMemoryBytes = max(u.RelayPeakMemoryBytes, other.RelayPeakMemoryBytes)
	u.FederationBytes += other.FederationBytes
	u.RelayStoredBytes += other.RelayStoredBytes
	u.Operations = addOperations(u.Operations, other.Operations)
	for _, phase := range other.Phases {
		u.addPhase(phase)
	}
	u.RelayNodes = append(u.RelayNodes, other.RelayNodes...)
	slices.SortFunc(u.RelayNodes, func(a, b NodeUsage) int {
		return cmp.Or(cmp.Compare(b.CPUSeconds, a.CPUSeconds), cmp.Compare(a.Name, b.Name))
	})
}

// Host is the result of one host.
type Host struct {
	// Version is set by WriteHost.
	Version       int            `json:"version"`
	Run           Run            `json:"run"`
	Index         int            `json:"index"`
	Check         *check.Summary `json:"check"`
	Usage         Usage          `json:"usage"`
	HasOnlyRelays bool           `json:"has_only_relays,omitempty"`
	// StartedAt is in real time.
	StartedAt time.Time `json:"started_at,omitzero"`
	// FiredCounts has the number of faults that took effect, for each of Run.Faults.
	FiredCounts []int64 `json:"fired_counts,omitempty"`
	// IsResumed means that Usage starts at the host's last restart.
	IsResumed bool `json:"is_resumed,omitempty"`
	// IsUnsettled means that a relay of this host was not idle when the wait before the audit ended.
	IsUnsettled bool `json:"is_unsettled,omitempty"`
	// LostHosts stopped answering during the run.
	LostHosts []int `json:"lost_hosts,omitempty"`
	// AutomaticMoves is nil without an automatic wave.
	AutomaticMoves *AutomaticMoves `json:"automatic_moves,omitempty"`
	// Timeline and Activity may be nil.
	Timeline *timeline.Timeline `json:"timeline,omitempty"`
	Activity *activity.Log      `json:"activity,omitempty"`
	// Errors lists what kept the host from running the scenario as written.
	// Any entry makes the report fail.
	Errors []string `json:"errors,omitempty"`
}

// WriteHost saves the result of one host in directory.
func WriteHost(directory string, host Host) error {
	host.Version = formatVersion
	if err := host.validate(); err != nil {
		return fmt.Errorf("write host result: %w", err)
	}
	data, err := json.Marshal(host)
	if err != nil {
		return fmt.Errorf("encode host result: %w", err)
	}
	return writeHostFile(directory, host.Index, append(data, '\n'))
}

// CopyHost saves in directory the content of another host's file.
func CopyHost(directory string, content []byte) error {
	host, err := parseHost(content)
	if err != nil {
		return fmt.Errorf("read another host's result: %w", err)
	}
	return writeHostFile(directory, host.Index, content)
}

func writeHostFile(directory string, index int, content []byte) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return fmt.Errorf("create report directory: %w", err)
	}
	return atomicfile.Write(filepath.Join(directory, FormatHostFileName(index)), content, 0o644)
}

func (h *Host) validate() error {
	switch {
	case h.Version != formatVersion:
		return fmt.Errorf("version is %d, expected %d", h.Version, formatVersion)
	case h.Run.HostCount < 1 || h.Run.HostCount > maxHostCount:
		return fmt.Errorf("host_count is %d, expected 1 to %d", h.Run.HostCount, maxHostCount)
	case h.Index < 0 || h.Index >= h.Run.HostCount:
		return fmt.Errorf("index is %d, expected 0 to %d", h.Index, h.Run.HostCount-1)
	case h.Check == nil:
		return errors.New("check is missing")
	}
	return nil
}

func parseHost(data []byte) (Host, error) {
	var host Host
	if err := json.Unmarshal(data, &host); err != nil {
		return Host{}, err
	}
	return host, host.validate()
}

// visitHosts calls visit for each host file in directory or below it, unless its digest is in visited.
func visitHosts(directory string, visited map[uint64]bool, visit func(Host) error) error {
	if info, err := os.Stat(directory); err == nil && !info.IsDir() {
		return fmt.Errorf("%s is a file, expected a directory with files named %s", directory, HostFilePattern)
	}
	return filepath.WalkDir(directory+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if matches, _ := filepath.Match(HostFilePattern, entry.Name()); !matches || entry.IsDir() {
			return nil
		}
		data, err := os.ReadFile(path)
		if err != nil || visited[history.Digest(data)] {
			return err
		}
		visited[history.Digest(data)] = true
		host, err := parseHost(data)
		if err == nil {
			err = visit(host)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		return nil
	})
}
