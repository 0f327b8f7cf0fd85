package scenario

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const minimalDocument = `version = 1
name = "minimal"
[relays]
count = 3
[accounts]
count = 10
[contacts]
mean = 2
[[waves]]
relay = 1
`

func listScenarioFiles(t testing.TB) []string {
	t.Helper()
	paths, err := filepath.Glob("../../../scenarios/*")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scenario files, error %v", len(paths), err)
	}
	return paths
}

func TestCommittedScenariosAreValid(t *testing.T) {
	for _, path := range listScenarioFiles(t) {
		scenario, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		if scenario.Name != filepath.Base(path) {
			t.Errorf("%s has name %q", path, scenario.Name)
		}
	}
}

func TestDefaults(t *testing.T) {
	scenario, err := Parse([]byte(minimalDocument))
	if err != nil {
		t.Fatal(err)
	}
	expected := Wave{Relay: 1, Share: 1, Curve: CurveUniform, Bursts: []Burst{{Weight: 1, Steps: []Step{{Action: ActionMove, Device: DeviceSame}}}}}
	if !reflect.DeepEqual(scenario.Waves[0], expected) {
		t.Errorf("wave is %+v, expected %+v", scenario.Waves[0], expected)
	}
	if scenario.TimeScale != 1 || scenario.Contacts.CommunitySize != 10 || scenario.SettleTimeout.Duration != 30*time.Minute {
		t.Errorf("unexpected defaults in %+v", scenario)
	}
}

func TestByteOrderMarkAndCRLFAreAccepted(t *testing.T) {
	expected, _ := Parse([]byte(minimalDocument))
	actual, err := Parse([]byte("\ufeff" + strings.ReplaceAll(minimalDocument, "\n", "\r\n")))
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("parsed %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"version = 1", "version = 2", "version is 2, expected 1"},
		{"count = 3", "cuont = 3", `line 4: unknown key "relays.cuont"`},
		{"count = 3", "count = ", "line 4"},
		{"count = 3", `count = "three"`, "line 4"},
		{"count = 3", "count = 1", "relays.count is 1, expected 2 to 10000"},
		{"mean = 2", "mean = nan", "contacts.mean is NaN"},
		{"mean = 2", "mean = 10", "contacts.mean is 10, expected 1 to 9"},
		{"mean = 2", "mean = 2\ncommunity_size = 4", "expected a multiple of contacts.community_size (4)"},
		{"mean = 2", "mean = 2\nheavy_count = 4", "must be set together"},
		{"relay = 1", "relay = 4", "waves[0].relay is 4, expected 1 to 3"},
		{"relay = 1", "relay = 1\nstart = \"soon\"", `invalid duration "soon"`},
		{"relay = 1", "relay = 1\nstart = 5", "missing unit"},
		{"relay = 1", "relay = 1\nstart = \"-1s\"", "waves[0].start is -1s"},
		{"relay = 1", "relay = 1\ncurve = \"bell\"", `waves[0].curve is "bell"`},
		{"relay = 1", "relay = 1\npopular_share = 1.0\npopular_relays = [1]", "the wave's own relay"},
		{"relay = 1", "relay = 1\nbursts = [{steps = []}]", "waves[0].bursts[0].steps is empty"},
		{"relay = 1", "relay = 1\nbursts = [{steps = [{action = \"jump\"}]}]", `steps[0].action is "jump"`},
		{"relay = 1", "relay = 1\n[chat]\nmessages_per_second = 1", "accounts.online_share is 0"},
		{"[[waves]]\nrelay = 1", "", "no [[waves]] table"},
		{"relay = 1", "#" + strings.Repeat(" ", maxFileSize), "larger than"},
	} {
		_, err := Parse([]byte(strings.Replace(minimalDocument, test.old, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected it to contain %q", err, test.expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(minimalDocument))
	for _, path := range listScenarioFiles(f) {
		data, err := os.ReadFile(path)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		scenario, err := Parse(data)
		if err != nil {
			return
		}
		encoded, err := scenario.Encode()
		if err != nil {
			t.Fatal(err)
		}
		decoded, err := Parse(encoded)
		if err != nil {
			t.Fatalf("parse of the encoded scenario: %v\n%s", err, encoded)
		}
		if encodedAgain, _ := decoded.Encode(); string(encodedAgain) != string(encoded) || decoded.GetEnd() != scenario.GetEnd() {
			t.Fatalf("encoding changed from\n%s\nto\n%s", encoded, encodedAgain)
		}
	})
}

func TestOverrides(t *testing.T) {
	original, _ := Parse([]byte(minimalDocument))
	changed, err := original.ApplyOverrides([]string{"accounts.count=20", "waves.0.duration=20s", "accounts.device_weights=[1, 2]"})
	if err != nil {
		t.Fatal(err)
	}
	if changed.Accounts.Count != 20 || changed.Waves[0].Duration.Duration != 20*time.Second || len(changed.Accounts.DeviceWeights) != 2 || original.Accounts.Count != 10 {
		t.Errorf("overrides turned %+v into %+v", original, changed)
	}
	for override, expected := range map[string]string{
		"accounts.count":     "KEY=VALUE",
		"accounts.size=1":    `no key "accounts.size"`,
		"waves.1.relay=2":    `no key "waves.1.relay"`,
		"name.first=a":       `no key "name.first"`,
		"relays.count=0":     "relays.count is 0",
		"relays.count=three": "cannot decode",
	} {
		if _, err := original.ApplyOverrides([]string{override}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected it to contain %q", override, err, expected)
		}
	}
}
