package schedule

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// maxTime keeps sums of times from overflowing.
const maxTime = 20 * 365 * 24 * time.Hour

// Line is a declaration or a step.
type Line struct {
	// At is the time of a step since the start of the schedule.
	At        time.Duration
	Verb      string
	Arguments []string
	// Options maps an option without a value to the empty string.
	Options map[string]string
}

// Schedule is the whole input of a run.
type Schedule struct {
	Declarations []Line
	// Steps are in the order of their times.
	Steps []Line
}

// Parse validates every name, index and option of text.
func Parse(text string) (Schedule, error) {
	var parsed Schedule
	var previous time.Duration
	for index, source := range strings.Split(text, "\n") {
		source, _, _ = strings.Cut(source, "#")
		fields := strings.Fields(source)
		if len(fields) == 0 {
			continue
		}
		var err error
		if timeText, isRelative := strings.CutPrefix(fields[0], "+"); !isRelative && (timeText[0] < '0' || timeText[0] > '9') {
			var line Line
			line, err = parsed.parseLine(declarationGrammars, fields)
			parsed.Declarations = append(parsed.Declarations, line)
		} else if at, timeErr := ParseDuration(timeText); timeErr != nil || at < 0 || at > maxTime || previous > maxTime {
			err = fmt.Errorf("%q is not a time such as 90s, 1h30m or +5m", fields[0])
		} else {
			if isRelative {
				at += previous
			}
			var line Line
			line, err = parsed.parseLine(stepGrammars, fields[1:])
			line.At, previous = at, at
			parsed.Steps = append(parsed.Steps, line)
		}
		if err != nil {
			return Schedule{}, fmt.Errorf("line %d: %w", index+1, err)
		}
	}
	slices.SortStableFunc(parsed.Steps, func(first, second Line) int { return cmp.Compare(first.At, second.At) })
	return parsed, nil
}

// ParseStep parses a step without a time, whose names s declares.
func (s Schedule) ParseStep(text string) (Line, error) {
	return s.parseLine(stepGrammars, strings.Fields(text))
}

// String returns the text that Parse turns into s.
func (s Schedule) String() string {
	var text strings.Builder
	for _, line := range s.Declarations {
		fmt.Fprintln(&text, line)
	}
	for _, line := range s.Steps {
		fmt.Fprintf(&text, "%-12v %v\n", line.At, line)
	}
	return text.String()
}

// ListDeclarations returns the declarations with the given verb.
func (s Schedule) ListDeclarations(verb string) []Line {
	return slices.DeleteFunc(slices.Clone(s.Declarations), func(line Line) bool { return line.Verb != verb })
}

// GetSettings returns the options of all settings declarations as one line.
func (s Schedule) GetSettings() Line {
	merged := Line{Options: map[string]string{}}
	for _, line := range s.ListDeclarations("settings") {
		maps.Copy(merged.Options, line.Options)
	}
	return merged
}

// String omits the time.
func (l Line) String() string {
	fields := append([]string{l.Verb}, l.Arguments...)
	for _, name := range slices.Sorted(maps.Keys(l.Options)) {
		fields = append(fields, strings.TrimSuffix(name+"="+l.Options[name], "="))
	}
	return strings.Join(fields, " ")
}

// HasOption reports whether the line has the option name.
func (l Line) HasOption(name string) bool {
	_, found := l.Options[name]
	return found
}

// GetDuration returns the option name, or fallback if the line lacks it.
func (l Line) GetDuration(name string, fallback time.Duration) time.Duration {
	if value, err := ParseDuration(l.Options[name]); err == nil {
		return value
	}
	return fallback
}

// GetNumber returns the option name, or fallback if the line lacks it.
func (l Line) GetNumber(name string, fallback int) int {
	if value, err := strconv.Atoi(l.Options[name]); err == nil {
		return value
	}
	return fallback
}

// ParseDuration accepts what time.ParseDuration does, and whole days such as 30d.
func ParseDuration(text string) (time.Duration, error) {
	if dayText, hasDays := strings.CutSuffix(text, "d"); hasDays {
		dayCount, err := strconv.ParseInt(dayText, 10, 16)
		return time.Duration(dayCount) * 24 * time.Hour, err
	}
	return time.ParseDuration(text)
}
