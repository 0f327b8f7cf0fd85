package testshard

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const subtestCount = 50

// failureVariable makes TestFailsOnRequest fail.
const failureVariable = "VOSTOK_TESTSHARD_FAILS"

func TestMain(m *testing.M) { Run(m, "TestWithSubtests") }

func TestFailsOnRequest(t *testing.T) {
	if os.Getenv(failureVariable) != "" {
		t.Errorf("requested failure in the process for %s", flag.Lookup("test.run").Value)
	}
}

func TestFailureOfOneProcessFailsThePackage(t *testing.T) {
	command := exec.Command(os.Args[0], "-test.skip=Process")
	command.Env = append(os.Environ(), failureVariable+"=1")
	output, err := command.CombinedOutput()
	if err == nil || !strings.Contains(string(output), "requested failure in the process for ^TestFailsOnRequest$") || !strings.HasSuffix(string(output), "\nFAIL\n") {
		t.Errorf("error = %v, output = %q, expected the failure of one process", err, output)
	}
}

func TestWithSubtests(t *testing.T) {
	for index := range subtestCount {
		RunSubtest(t, fmt.Sprint(index), func(t *testing.T) {
			if os.Getenv(failureVariable) != "" {
				t.Errorf("requested failure of subtest %d.", index)
			}
		})
	}
}

func TestEachSubtestRunsInOneProcess(t *testing.T) {
	command := exec.Command(os.Args[0], "-test.skip=Process")
	command.Env = append(os.Environ(), failureVariable+"=1")
	output, err := command.CombinedOutput()
	require.Error(t, err)
	for index := range subtestCount {
		require.Equal(t, 1, strings.Count(string(output), fmt.Sprintf("requested failure of subtest %d.", index)), "output: %s", output)
	}
}
