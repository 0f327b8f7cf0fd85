// Command soak runs generated schedules in virtual time, in parallel, and shrinks
// those that fail. With files as arguments, it runs those and prints their events.
// Run it in the repository's root.
//
//	go run ./internal/simtest/soak -seeds 500 -jobs 6
//	go run ./internal/simtest/soak .cache/soak/drain-17.txt
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/check"
	"example.org/vostok/internal/simtest/runner"
	"example.org/vostok/internal/simtest/schedule"
)

// soak holds the flags and the totals.
type soak struct {
	firstSeed, seedCount     uint64
	jobCount, shrinkLimit    int
	profile, outputDirectory string
	setting                  string
	isQuiet                  bool
	worker                   runner.Worker
	crashPoints              []string
	knownIssues              []runner.KnownIssue

	mutex               sync.Mutex
	total               *check.Summary
	runCount, failCount int
	cpuTime             time.Duration
	// failureCounts has the number of runs that violated each promise.
	failureCounts map[string]int
}

func main() {
	s := &soak{total: check.NewSummary(), failureCounts: map[string]int{}}
	flag.Uint64Var(&s.firstSeed, "first", uint64(time.Now().Unix())*1000, "first seed")
	flag.Uint64Var(&s.seedCount, "seeds", 100, "number of seeds")
	flag.IntVar(&s.jobCount, "jobs", runtime.GOMAXPROCS(0), "number of simultaneous runs")
	flag.IntVar(&s.shrinkLimit, "shrink", 3, "number of failures of each promise to shrink")
	flag.StringVar(&s.profile, "profile", "", "calm, short, long, loss or replicated; by default the seed chooses")
	flag.StringVar(&s.setting, "setting", "", "skip the seeds whose schedules lack this setting, such as auto_move")
	flag.StringVar(&s.outputDirectory, "output", ".cache/soak", "directory for the failing schedules")
	flag.BoolVar(&s.isQuiet, "quiet", false, "print only the violations of the given files")
	flag.StringVar((*string)(&s.worker), "worker", "", "test binary of internal/simtest, built with the overlay, for a machine that cannot build it")
	flag.Parse()
	log.SetFlags(0)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := s.run(ctx, flag.Args())
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func (s *soak) run(ctx context.Context, files []string) (err error) {
	if s.profile != "" && !slices.Contains(schedule.ListProfiles(), schedule.Profile(s.profile)) {
		return fmt.Errorf("-profile is %q, expected calm, short, long, loss or replicated", s.profile)
	}
	directory, err := os.MkdirTemp("", "soak")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	if s.worker == "" {
		if s.worker, err = runner.Build(ctx, directory, nil); err != nil {
			return err
		}
	}
	if s.crashPoints, err = listCrashPoints(); err != nil {
		return err
	}
	if s.knownIssues, err = runner.ReadKnownIssues("internal/simtest/testdata/known-issues"); err != nil {
		return err
	}
	jobs, ctx := errgroup.WithContext(ctx)
	jobs.SetLimit(max(s.jobCount, 1))
	for _, path := range files {
		jobs.Go(func() error { return s.runFile(ctx, path) })
	}
	for offset := uint64(0); offset < s.seedCount && len(files) == 0 && ctx.Err() == nil; offset++ {
		jobs.Go(func() error { return s.runSeed(ctx, s.firstSeed+offset) })
	}
	err = jobs.Wait()
	if len(files) == 0 {
		s.printTotals()
	}
	if s.failCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d of %d runs failed", s.failCount, s.runCount))
	}
	return err
}

// listCrashPoints returns the points in the source code that a generated schedule can reach.
func listCrashPoints() (points []string, err error) {
	pattern := regexp.MustCompile(`crashpoint\.Reach\("([^"]+)"\)`)
	err = filepath.WalkDir("internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range pattern.FindAllSubmatch(source, -1) {
			if point := string(match[1]); !strings.HasPrefix(point, "client.stock.") && !strings.HasPrefix(point, "client.device.") {
				points = append(points, point)
			}
		}
		return err
	})
	slices.Sort(points)
	return slices.Compact(points), err
}

func (s *soak) runFile(ctx context.Context, path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if _, err := schedule.Parse(string(text)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	var result runner.Result
	if s.isQuiet {
		result, err = s.worker.Run(ctx, string(text), nil)
	} else {
		result, err = s.worker.Run(ctx, string(text), os.Stdout)
	}
	s.addResult(result)
	if len(result.Violations) == 0 && err == nil {
		fmt.Printf("%s: passed, exemptions %v, second sets %v\n", path, result.Summary.Exemptions, result.Summary.SecondSets)
	}
	for _, violation := range result.Violations {
		fmt.Printf("%s: %s\n", path, violation)
	}
	return err
}

// addResult returns how many runs have violated the result's first promise, this one included.
func (s *soak) addResult(result runner.Result) (failureCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runCount++
	if s.cpuTime += result.CPUTime; result.Summary != nil {
		s.total.Merge(result.Summary)
	}
	if len(result.Violations) == 0 {
		return 0
	}
	s.failCount++
	promise := runner.GetPromise(result.Violations[0])
	s.failureCounts[promise]++
	return s.failureCounts[promise]
}

func (s *soak) runSeed(ctx context.Context, seed uint64) error {
	profile := schedule.Profile(s.profile)
	if profiles := schedule.ListProfiles(); profile == "" {
		profile = profiles[seed%uint64(len(profiles))]
	}
	input := schedule.Generate(seed, profile, s.crashPoints)
	if s.setting != "" && !input.GetSettings().HasOption(s.setting) {
		return nil
	}
	result, err := s.worker.Run(ctx, input.String(), nil)
	if err != nil {
		return err
	}
	for _, issue := range s.knownIssues {
		if issue.Seed == seed && len(result.Violations) > 0 && issue.CoversViolations(result.Violations) {
			fmt.Printf("seed %d shows the known issue %s: %s\n", seed, issue.Name, result.Violations[0])
			result.Violations = nil
		}
	}
	failureCount := s.addResult(result)
	if failureCount == 0 {
		return nil
	}
	violation := result.Violations[0]
	promise := runner.GetPromise(violation)
	if failureCount <= s.shrinkLimit {
		input = schedule.Shrink(input, func(candidate schedule.Schedule) bool {
			result, err := s.worker.Run(ctx, candidate.String(), nil)
			if err != nil || result.FindViolation(promise) == "" {
				return false
			}
			violation = result.FindViolation(promise)
			return true
		})
	}
	path := filepath.Join(s.outputDirectory, fmt.Sprintf("%s-%d.txt", promise, seed))
	fmt.Printf("%s (%s, %d steps): %s\n", path, profile, len(input.Steps), violation)
	return errors.Join(os.MkdirAll(s.outputDirectory, 0o755), os.WriteFile(path, fmt.Appendf(nil, "# %s\n%v", violation, input), 0o644))
}

func (s *soak) printTotals() {
	fmt.Printf("\n%d seeds from %d, %.0f CPU-seconds without shrinking\n", s.runCount, s.firstSeed, s.cpuTime.Seconds())
	for _, promise := range s.total.Promises.List() {
		fmt.Printf("%-50s %8d checked, %d violations\n", promise.Name, promise.Checked, promise.Violations)
	}
	for _, name := range []string{check.CounterAutomaticMoves, check.CounterChatResends, check.CounterRepeatedCopies, check.CounterSecondPayloads} {
		fmt.Printf("%-50s %8d\n", name, s.total.Counters[name])
	}
	for _, section := range []struct {
		prefix string
		counts map[string]int64
	}{{"fault ", s.total.FaultsFired}, {"second set: ", s.total.SecondSets}, {"exemption: ", s.total.Exemptions}} {
		for _, name := range slices.Sorted(maps.Keys(section.counts)) {
			fmt.Printf("%-50s %8d\n", section.prefix+name, section.counts[name])
		}
	}
}
