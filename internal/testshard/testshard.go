// Package testshard runs each test of a package in a process of its own, several at once.
// It is for tests that cannot call t.Parallel, because they replace the process's source of
// randomness or limit it to one core.
package testshard

import (
	"bytes"
	"flag"
	"fmt"
	"hash/crc32"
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
	// shardVariable has the index of the subtests that a process runs, below maxProcessCount.
	shardVariable = "VOSTOK_TEST_SHARD"
	// accessLogFlag names the file from which go test learns the inputs of a cached result.
	accessLogFlag, accessLogHeader = "test.testlogfile", "# test log\n"
)

// forwardedFlags mean the same in one process and in many.
var forwardedFlags = []string{"test.count", "test.paniconexit0", "test.parallel", "test.short", "test.skip", "test.timeout", "test.v"}

// verdictLine matches the last line of a test process, with the marker of go test -json.
var verdictLine = regexp.MustCompile("(?m)^\x16?(PASS|FAIL)\n\\z")

// Run replaces m.Run in TestMain, and exits. With any other flag than forwardedFlags,
// such as -run or -bench, all tests run in this process. The tests in splitTests start their
// subtests with RunSubtest, which several processes then share.
func Run(m *testing.M, splitTests ...string) {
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
	if err := runProcesses(arguments, splitTests, flag.Lookup(accessLogFlag).Value.String()); err != nil {
		fmt.Printf("%v\nFAIL\n", err)
		os.Exit(1)
	}
	fmt.Println("PASS")
}

// RunSubtest is t.Run, except that it leaves out the subtests that belong to another process.
func RunSubtest(t *testing.T, name string, test func(*testing.T)) {
	t.Helper()
	if shard := os.Getenv(shardVariable); shard == "" || shard == fmt.Sprint(crc32.ChecksumIEEE([]byte(name))%maxProcessCount) {
		t.Run(name, test)
	}
}

// job is one process. shard is the value of shardVariable, or empty for the whole test.
type job struct{ name, shard string }

// listJobs puts the split tests first, because they take longest.
func listJobs(names, splitTests []string) (jobs []job, err error) {
	for _, name := range splitTests {
		if !slices.Contains(names, name) {
			return nil, fmt.Errorf("the split test %s does not exist", name)
		}
		for shard := range maxProcessCount {
			jobs = append(jobs, job{name, fmt.Sprint(shard)})
		}
	}
	for _, name := range names {
		if !slices.Contains(splitTests, name) {
			jobs = append(jobs, job{name: name})
		}
	}
	return jobs, nil
}

// runProcesses runs every test, and returns the first failure. accessLogPath may be empty.
func runProcesses(arguments, splitTests []string, accessLogPath string) error {
	names, err := exec.Command(os.Args[0], "-test.list=^(Test|Example|Fuzz)").Output()
	if err != nil {
		return fmt.Errorf("list the tests: %w", err)
	}
	jobs, err := listJobs(strings.Fields(string(names)), splitTests)
	if err != nil {
		return err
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
	for _, next := range jobs {
		processes.Go(func() error {
			path := filepath.Join(directory, next.name+next.shard)
			command := exec.Command(os.Args[0], append(slices.Clip(arguments), "-test.run=^"+next.name+"$", "-"+accessLogFlag+"="+path)...)
			command.Env = append(os.Environ(), shardVariable+"="+next.shard)
			output, err := command.CombinedOutput()
			accesses, _ := os.ReadFile(path) // Only a failure leaves no log, and go test caches none.
			mutex.Lock()
			defer mutex.Unlock()
			fmt.Printf("%s", verdictLine.ReplaceAll(output, nil))
			accessLog = append(accessLog, bytes.TrimPrefix(accesses, []byte(accessLogHeader))...)
			if err != nil {
				return fmt.Errorf("the process of %s: %w", next.name, err)
			}
			return nil
		})
	}
	if err := processes.Wait(); err != nil || accessLogPath == "" {
		return err
	}
	return os.WriteFile(accessLogPath, accessLog, 0o600)
}
