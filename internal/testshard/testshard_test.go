package testshard

import (
	"flag"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// failureVariable makes TestFailsOnRequest fail.
const failureVariable = "VOSTOK_TESTSHARD_FAILS"

func TestMain(m *testing.M) { Run(m) }

func TestFailsOnRequest(t *testing.T) {
	if os.Getenv(failureVariable) != "" {
		t.Errorf("requested failure in the process for %s", flag.Lookup("test.run").Value)
	}
}

func TestFailureOfOneProcessFailsThePackage(t *testing.T) {
	command := exec.Command(os.Args[0], "-test.skip="+t.Name())
	command.Env = append(os.Environ(), failureVariable+"=1")
	output, err := command.CombinedOutput()
	if err == nil || !strings.Contains(string(output), "requested failure in the process for ^TestFailsOnRequest$") || !strings.HasSuffix(string(output), "\nFAIL\n") {
		t.Errorf("error = %v, output = %q, expected the failure of one process", err, output)
	}
}
