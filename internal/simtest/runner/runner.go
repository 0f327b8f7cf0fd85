// Package runner builds the test binary of package simtest with the runtime overlay,
// and runs each schedule in a process of its own. A panic or a hang of the product
// is then one failed run. Its callers must run in the repository's root.
package runner

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/check"
)

const (
	// ResultVariable names the file to which the worker writes its Result. It reads
	// the schedule from its standard input.
	ResultVariable = "SIMTEST_RESULT"
	runTimeout     = 10 * time.Minute
)

// Result is the outcome of one run.
type Result struct {
	// Violations each start with the name of a promise, or "process", and a colon.
	Violations []string
	// Summary is nil if the process failed.
	Summary *check.Summary
	CPUTime time.Duration `json:"-"`
}

// FindViolation returns the first violation of promise, or "".
func (r Result) FindViolation(promise string) string {
	for _, violation := range r.Violations {
		if GetPromise(violation) == promise {
			return violation
		}
	}
	return ""
}

// GetPromise returns the name that a violation starts with.
func GetPromise(violation string) string {
	name, _, _ := strings.Cut(violation, ":")
	return name
}

// Worker is the path of a test binary.
type Worker string

// Build writes a worker into directory. sources maps files of the repository to the
// content that replaces them.
func Build(ctx context.Context, directory string, sources map[string]string) (Worker, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return "", err
	}
	output, err := runGo(ctx, "run", "./internal/simtest/overlay", directory)
	if err != nil {
		return "", err
	}
	path := strings.TrimSpace(string(output))
	var overlay struct{ Replace map[string]string }
	encoded, err := os.ReadFile(path)
	if err := errors.Join(err, json.Unmarshal(encoded, &overlay)); err != nil {
		return "", err
	}
	for index, original := range slices.Sorted(maps.Keys(sources)) {
		overlay.Replace[original] = filepath.Join(directory, fmt.Sprintf("source-%d.txt", index))
		if err := os.WriteFile(overlay.Replace[original], []byte(sources[original]), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err = json.Marshal(overlay)
	if err := errors.Join(err, os.WriteFile(path, encoded, 0o600)); err != nil {
		return "", err
	}
	binary := filepath.Join(directory, "simtest.test")
	_, err = runGo(ctx, "test", "-c", "-vet=off", "-overlay", path, "-o", binary, "./internal/simtest")
	return Worker(binary), err
}

func runGo(ctx context.Context, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, "go", arguments...)
	var problems bytes.Buffer
	command.Stderr = &problems
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("go %s: %w\n%s", arguments[0], err, problems.Bytes())
	}
	return output, nil
}

var failurePattern = regexp.MustCompile(`(?m)^(panic|fatal error): .*`)

// Run executes the text of a schedule. If events is not nil, it gets the steps, the
// client events and the logs. environment has NAME=value entries.
func (w Worker) Run(ctx context.Context, text string, events io.Writer, environment ...string) (result Result, err error) {
	directory, err := CreateTemporaryDirectory()
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	path := filepath.Join(directory, "result.json")
	command := exec.CommandContext(ctx, string(w), "-test.run=^TestWorker$", fmt.Sprint("-test.timeout=", runTimeout))
	command.Env, command.Stdin = slices.Concat(os.Environ(), environment, []string{ResultVariable + "=" + path}), strings.NewReader(text)
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	if events != nil {
		command.Env, command.Stdout, command.Stderr = append(command.Env, "SIMTEST_EVENTS=1"), events, io.MultiWriter(events, &output)
	}
	if err = command.Run(); command.ProcessState == nil || ctx.Err() != nil {
		return result, errors.Join(err, ctx.Err())
	}
	result.CPUTime = command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	if err != nil {
		result.Violations = []string{fmt.Sprintf("process: %v: %s", err, failurePattern.Find(output.Bytes()))}
		return result, nil
	}
	encoded, err := os.ReadFile(path)
	return result, errors.Join(err, json.Unmarshal(encoded, &result))
}

// CreateTemporaryDirectory prefers memory, where the fsyncs of the profiles cost nothing.
func CreateTemporaryDirectory() (string, error) {
	if result := os.Getenv(ResultVariable); result != "" {
		return os.MkdirTemp(filepath.Dir(result), "run") // The parent removes it even after a panic.
	}
	if directory, err := os.MkdirTemp("/dev/shm", "simtest"); err == nil {
		return directory, nil
	}
	return os.MkdirTemp("", "simtest")
}
