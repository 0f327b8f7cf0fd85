// Package knownissue marks the tests that show a bug of the README's known issues.
package knownissue

import (
	"os"
	"testing"
)

// StrictVariable names the environment variable that makes a test fail whose bug did not show.
const StrictVariable = "VOSTOK_STRICT_KNOWN_ISSUES"

// ExpectFailure takes the result of the assertion that an open bug breaks, and the
// message of its failure.
func ExpectFailure(t testing.TB, hasPassed bool, format string, arguments ...any) {
	t.Helper()
	const unexpectedPass = "unexpected pass: if the bug is fixed, assert it, and remove its known issue"
	switch {
	case !hasPassed:
		t.Logf("expected failure: "+format, arguments...)
	case os.Getenv(StrictVariable) != "":
		t.Error(unexpectedPass)
	default:
		t.Log(unexpectedPass)
	}
}
