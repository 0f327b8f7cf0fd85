package schedule

import (
	"maps"
	"slices"
)

// Shrink removes steps, declarations and options from failing for as long as the
// result is valid and stillFails is true for it.
func Shrink(failing Schedule, stillFails func(Schedule) bool) Schedule {
	tryCandidate := func(candidate Schedule) {
		if candidate.hasStep("close") && candidate.hasStep("notice") != failing.hasStep("notice") {
			return // Without its notice, the closure is a death that the checker does not know of.
		}
		if _, err := Parse(candidate.String()); err == nil && stillFails(candidate) {
			failing = candidate
		}
	}
	for length := (len(failing.Steps) + 1) / 2; length > 0; length /= 2 {
		for end := len(failing.Steps); end > 0; end -= length {
			tryCandidate(Schedule{failing.Declarations, slices.Delete(slices.Clone(failing.Steps), max(end-length, 0), end)})
		}
	}
	// Fewer relays would change the record relays, and with them the protocol.
	for index, line := range slices.Backward(failing.Declarations) {
		if line.Verb != "relay" && line.Verb != "settings" {
			tryCandidate(Schedule{slices.Delete(slices.Clone(failing.Declarations), index, index+1), failing.Steps})
		}
	}
	for index, line := range failing.Declarations {
		for _, name := range []string{"devices", "nodes", "sync_delay"} {
			if line.GetNumber(name, 0) != 1 && line.HasOption(name) {
				tryCandidate(Schedule{removeOption(failing.Declarations, index, name), failing.Steps})
			}
		}
	}
	for index, line := range slices.Backward(failing.Steps) {
		if line.HasOption("size") {
			tryCandidate(Schedule{failing.Declarations, removeOption(failing.Steps, index, "size")})
		}
		tryCandidate(Schedule{failing.Declarations, slices.Delete(slices.Clone(failing.Steps), index, index+1)})
	}
	return failing
}

func removeOption(lines []Line, index int, name string) []Line {
	lines = slices.Clone(lines)
	lines[index].Options = maps.Clone(lines[index].Options)
	delete(lines[index].Options, name)
	return lines
}

func (s Schedule) hasStep(verb string) bool {
	return slices.ContainsFunc(s.Steps, func(step Line) bool { return step.Verb == verb })
}
