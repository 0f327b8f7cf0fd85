// Package testshard runs each test of a package in a process of its own, several at once.
// It is for tests that cannot call t.Parallel, because they replace the process's source of
// randomness or limit it to one core.
package testshard

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

const (
	maxProcessCount = 8
	// accessLogFlag names the file from which go test learns the inputs of a cached result.
	accessLogFlag, accessLogHeader = "test.testlogfile", "# test log\n"
)

// forwardedFlags mean the same in one process and in many.
var forwardedFlags = []string{"test.count", "test.paniconexit0", "test.parallel", "test.short", "test.skip", "test.timeout", "test.v"}

// verdictLine matches the last line of a test process, with the marker of go test -json.
var verdictLine = regexp.MustCompile("(?m)^\x16?(PASS|FAIL)\n\\z")

// Run replaces m.Run in TestMain, and exits. With any other flag than forwardedFlags,
// such as -run or -bench, all tests run in this process.
func Run(m *testing.M) {
	flag.Parse()
	var arguments []string
	canShard := true
	flag.Visit(func(option *flag.Flag) {
		if slices.Contains(forwardedFlags, option.Name) {
			arguments = append(arguments, "-"+option.Name+"="+option.Value.String())
		} else if option.Name != accessLogFlag {
			canShard = false
		}
	})
	if !canShard {
		os.Exit(m.Run())
	}
	if err := runProcesses(arguments, flag.Lookup(accessLogFlag).Value.String()); err != nil {
		fmt.Printf("%v\nFAIL\n", err)
		os.Exit(1)
	}
	fmt.Println("PASS")
}

// runProcesses runs every test, and returns the first failure. accessLogPath may be empty.
func runProcesses(arguments []string, accessLogPath string) error {
	names, err := exec.Command(os.Args[0], "-test.list=^(Test|Example|Fuzz)").Output()
	if err != nil {
		return fmt.Errorf("list the tests: %w", err)
	}
	directory, err := os.MkdirTemp("", "vostok-shards-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }() // A leftover temporary directory fails no test.
	var (
		processes errgroup.Group
		mutex     sync.Mutex
	)
	accessLog := []byte(accessLogHeader)
	processes.SetLimit(min(runtime.NumCPU(), maxProcessCount))
	for name := range strings.FieldsSeq(string(names)) {
		processes.Go(func() error {
			path := filepath.Join(directory, name)
			output, err := exec.Command(os.Args[0], append(slices.Clip(arguments), "-test.run=^"+name+"$", "-"+accessLogFlag+"="+path)...).CombinedOutput()
			accesses, _ := os.ReadFile(path) // Only a failure leaves no log, and go test caches none.
			mutex.Lock()
			defer mutex.Unlock()
			fmt.Printf("%s", verdictLine.ReplaceAll(output, nil))
			accessLog = append(accessLog, bytes.TrimPrefix(accesses, []byte(accessLogHeader))...)
			if err != nil {
				return fmt.Errorf("the process of %s: %w", name, err)
			}
			return nil
		})
	}
	if err := processes.Wait(); err != nil || accessLogPath == "" {
		return err
	}
	return os.WriteFile(accessLogPath, accessLog, 0o600)
}
