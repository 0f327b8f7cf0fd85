package schedule

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const declarations = "relay a nodes=3\nrelay b\nuser alice a devices=2\nuser bob b\n"

func TestStepsAreSortedAndRelativeTimesAdd(t *testing.T) {
	parsed, err := Parse(declarations + "1m move alice.1 b now # comment\r\n+2d kill a.leader for=90s\n5s sync bob")
	if err != nil {
		t.Fatal(err)
	}
	var times []time.Duration
	for _, step := range parsed.Steps {
		times = append(times, step.At)
	}
	if expected := []time.Duration{5 * time.Second, time.Minute, 48*time.Hour + time.Minute}; !slices.Equal(times, expected) {
		t.Errorf("times are %v, expected %v", times, expected)
	}
	if move, kill := parsed.Steps[1], parsed.Steps[2]; !move.HasOption("now") || kill.GetDuration("for", 0) != 90*time.Second {
		t.Errorf("options are %v and %v", move.Options, kill.Options)
	}
}

func TestInvalidLinesNameTheirCause(t *testing.T) {
	for line, expected := range map[string]string{
		"move alice b":         `unknown verb "move"`,
		"1x move alice b":      `"1x" is not a time`,
		"0s move alice.2 b":    `"alice.2" is not a valid DEVICE`,
		"0s move alice":        "RELAY is missing",
		"0s move alice bob":    `"bob" is not a valid RELAY`,
		"0s kill a during=1m":  `unexpected "during=1m"`,
		"0s kill a for=always": `"always" is not a valid DURATION`,
		"user alice b":         `"alice" is not a valid NEW`,
		"relay c nodes=2":      "nodes must be 1 or 3",
		"+":                    "is not a time",
	} {
		if _, err := Parse(declarations + line); err == nil || !strings.Contains(err.Error(), expected) || !strings.HasPrefix(err.Error(), "line 5") {
			t.Errorf("%q gives the error %v, expected line 5 and %q", line, err, expected)
		}
	}
}

func TestShrinkKeepsOnlyWhatFails(t *testing.T) {
	for seed := range uint64(10) {
		generated := Generate(seed, ListProfiles()[seed%10], []string{"client.point", "relay.point"})
		culprit := generated.Steps[len(generated.Steps)/2]
		shrunk := Shrink(generated, func(candidate Schedule) bool {
			return slices.ContainsFunc(candidate.Steps, func(step Line) bool { return reflect.DeepEqual(step, culprit) })
		})
		if len(shrunk.Steps) != 1 || len(shrunk.ListDeclarations("user")) > 3 {
			t.Fatalf("seed %d shrinks to:\n%v", seed, shrunk)
		}
	}
}

func FuzzParse(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(Generate(seed, ListProfiles()[seed%10], []string{"client.point"}).String())
	}
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := Parse(text); err == nil {
			if again, err := Parse(parsed.String()); err != nil || !reflect.DeepEqual(again, parsed) {
				t.Errorf("%v parses to %v with error %v", parsed, again, err)
			}
		}
	})
}
