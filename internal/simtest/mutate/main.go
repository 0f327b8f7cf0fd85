// Command mutate tests the checker: it plants bugs in the product, and fails unless a
// schedule reports each as a violation of the expected promise. Run it in the
// repository's root.
//
//	go run ./internal/simtest/mutate
//
// The edits reach the compiler through an overlay, so the product has no hook for them.
// One binary contains them all, and an environment variable enables one.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/simtest/runner"
)

// mutation is one bug, with the schedule in internal/simtest/testdata that exposes it.
type mutation struct {
	name, promise, schedule string
	edits                   []edit
}

// edit replaces the only occurrence of old in a file below internal. In replacement,
// OLD stands for old, and MUTANT for a condition that is true if the bug is enabled.
type edit struct{ file, old, replacement string }

const selectorVariable = "SIMTEST_MUTANT"

// selectorSource is added to each edited package.
const selectorSource = `%s

import "os"

var mutantName = os.Getenv(%q)

// MutantText passes text from one edit to another.
var MutantText string
`

func main() {
	log.SetFlags(0)
	if err := runMutations(context.Background()); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("all %d mutations were caught\n", len(mutations))
}

// applyEdits returns the edited and the added files.
func applyEdits() (sources map[string]string, err error) {
	sources = map[string]string{}
	packageClause := regexp.MustCompile(`(?m)^package \w+`)
	for _, current := range mutations {
		for _, next := range current.edits {
			path, pathErr := filepath.Abs(filepath.Join("internal", next.file))
			original, readErr := os.ReadFile(path)
			if count := strings.Count(string(original), next.old); count != 1 {
				err = errors.Join(err, pathErr, readErr, fmt.Errorf("%s: %s contains %q %d times, expected once", current.name, next.file, next.old, count))
				continue
			}
			if sources[path] == "" {
				sources[path] = string(original)
			}
			replacement := strings.NewReplacer("OLD", next.old, "MUTANT", fmt.Sprintf("(mutantName == %q)", current.name)).Replace(next.replacement)
			sources[path] = strings.Replace(sources[path], next.old, replacement, 1)
			sources[filepath.Join(filepath.Dir(path), "mutant.go")] = fmt.Sprintf(selectorSource, packageClause.Find(original), selectorVariable)
		}
	}
	return sources, err
}

func runMutations(ctx context.Context) (err error) {
	sources, err := applyEdits()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "mutate")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	worker, err := runner.Build(ctx, directory, sources)
	if err != nil {
		return err
	}
	var jobs errgroup.Group
	jobs.SetLimit(min(runtime.GOMAXPROCS(0), 4))
	failures := make([]error, len(mutations))
	for index, current := range mutations {
		jobs.Go(func() error {
			if err := current.run(ctx, worker); err != nil {
				failures[index] = fmt.Errorf("%s: %w", current.name, err)
			}
			return nil
		})
	}
	_ = jobs.Wait() // failures has the errors.
	return errors.Join(failures...)
}

// run requires that the schedule passes without the bug, and fails with it.
func (m mutation) run(ctx context.Context, worker runner.Worker) error {
	text, err := os.ReadFile(filepath.Join("internal", "simtest", "testdata", m.schedule+".txt"))
	if err != nil {
		return err
	}
	control, controlErr := worker.Run(ctx, string(text), nil)
	mutated, mutatedErr := worker.Run(ctx, string(text), nil, selectorVariable+"="+m.name)
	switch violation := mutated.FindViolation(m.promise); {
	case controlErr != nil || mutatedErr != nil:
		return errors.Join(controlErr, mutatedErr)
	case len(control.Violations) > 0:
		return fmt.Errorf("%s fails without the bug: %s", m.schedule, control.Violations[0])
	case violation == "":
		return fmt.Errorf("%s gives the violations %q, expected one of %s", m.schedule, mutated.Violations, m.promise)
	default:
		fmt.Printf("%-34s %s\n", m.name, violation)
		return nil
	}
}
