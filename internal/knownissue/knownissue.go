// Package knownissue marks the tests that show a bug or a limit of docs/known-issues.md.
package knownissue

import "testing"

// ExpectFailure takes the result of the assertion that an open bug breaks, and the message of its
// failure. It fails the test if the assertion holds.
func ExpectFailure(t testing.TB, hasPassed bool, format string, arguments ...any) {
	t.Helper()
	if hasPassed {
		t.Error("unexpected pass: if the bug is fixed, assert that, and remove its line from docs/known-issues.md")
		return
	}
	t.Logf("expected failure: "+format, arguments...)
}
