package runner

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.org/vostok/internal/simtest/schedule"
)

// KnownIssue is a schedule that fails through an open bug. Its first line is a comment
// that names the violated promises before a colon, as in the files that the soak writes.
type KnownIssue struct {
	Name, Text string
	// Seed is that of its settings, and of the generated schedule that it was shrunk from.
	Seed     uint64
	promises []string
}

// ReadKnownIssues returns the schedules in directory.
func ReadKnownIssues(directory string) (issues []KnownIssue, err error) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.txt"))
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		parsed, err := schedule.Parse(string(text))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		issues = append(issues, KnownIssue{
			Name: strings.TrimSuffix(filepath.Base(path), ".txt"), Text: string(text), Seed: uint64(parsed.GetSettings().GetNumber("seed", 0)),
			promises: strings.Fields(GetPromise(strings.TrimPrefix(string(text), "#"))),
		})
	}
	return issues, nil
}

// CoversViolations reports whether all of violations are of the issue's promises.
func (k KnownIssue) CoversViolations(violations []string) bool {
	return !slices.ContainsFunc(violations, func(violation string) bool { return !slices.Contains(k.promises, GetPromise(violation)) })
}
