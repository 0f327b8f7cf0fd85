// Package knownissue marks the tests that show a known issue of README.md or a limit of docs/guarantees.md.
package knownissue

import "testing"

// ExpectFailure takes the result of the assertion that an open bug breaks, and the message of its
// failure. It fails the test if the assertion holds.
func ExpectFailure(t testing.TB, hasPassed bool, format string, arguments ...any) {
	t.Helper()
	if hasPassed {
		t.Error("unexpected pass: if the bug is fixed, assert that, and remove its case from README.md or docs/guarantees.md")
		return
	}
	t.Logf("expected failure: "+format, arguments...)
}
