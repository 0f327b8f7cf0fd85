package fault

import (
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"

	"example.org/vostok/internal/sim/scenario"
)

const repositoryRoot = "../../.."

func loadScenario(t *testing.T) *scenario.Scenario {
	t.Helper()
	settings, err := scenario.Load(repositoryRoot + "/scenarios/faults")
	if err != nil {
		t.Fatal(err)
	}
	return settings
}

func describeSchedule(settings *scenario.Scenario) (lines []string) {
	for _, fault := range drawSchedule(settings) {
		lines = append(lines, fmt.Sprint(fault.Kind, fault.start, fault.relay, fault.choice, fault.random.Uint64()))
	}
	return lines
}

func TestSeedDeterminesTheSchedule(t *testing.T) {
	settings := loadScenario(t)
	first := describeSchedule(settings)
	if !slices.Equal(first, describeSchedule(settings)) {
		t.Error("one seed gave two schedules")
	}
	if settings.Seed++; slices.Equal(first, describeSchedule(settings)) {
		t.Error("two seeds gave one schedule")
	}
}

func TestFaultsStayWithinTheirTimesAndTargets(t *testing.T) {
	settings := loadScenario(t)
	for settings.Seed = range 100 {
		for _, fault := range drawSchedule(settings) {
			_, isRemoved := settings.FindRemoval(fault.relay)
			if fault.start < fault.At.Duration || fault.start > fault.At.Duration+fault.Spread.Duration || isRemoved != fault.Kind.IsPermanent() ||
				fault.Kind.TargetsRelay() != (fault.relay > 0) || len(fault.Relays) > 0 && !slices.Contains(fault.Relays, fault.relay) {
				t.Fatalf("seed %d: %+v starts at %v on relay %d", settings.Seed, fault.Fault, fault.start, fault.relay)
			}
		}
	}
}

// A misspelt or renamed crash point would otherwise never fire, unnoticed.
func TestScenarioHasEveryKindAndOnlyExistingCrashPoints(t *testing.T) {
	var source strings.Builder
	for _, directory := range []string{"client", "relay", "internal/client", "internal/relay"} {
		files := os.DirFS(repositoryRoot + "/" + directory)
		err := fs.WalkDir(files, ".", func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") {
				return err
			}
			content, err := fs.ReadFile(files, path)
			source.Write(content)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	missing := scenario.ListFaultKinds()
	for _, fault := range loadScenario(t).Faults {
		missing = slices.DeleteFunc(missing, func(kind scenario.FaultKind) bool { return kind == fault.Kind })
		for _, point := range fault.Points {
			if name, _, _ := strings.Cut(point, ":"); !strings.Contains(source.String(), fmt.Sprintf("crashpoint.Reach(%q)", name)) {
				t.Errorf("the product has no crash point %s", name)
			}
		}
	}
	if len(missing) > 0 {
		t.Errorf("scenarios/faults lacks %q", missing)
	}
}
