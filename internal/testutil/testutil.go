// Package testutil has the functions that the tests of several packages share.
package testutil

import (
	"syscall"
	"testing"
	"time"
)

// SkipIfShort leaves the test out of go test -short. Call it in a test that takes more than about
// 1.5 s of CPU time or 8 s of real time, or that needs a program other than vostok.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("the test is too slow for -short")
	}
}

// WaitUntil calls attempt every interval until it returns nil, and fails the test after timeout.
func WaitUntil(t testing.TB, timeout, interval time.Duration, attempt func() error) {
	t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(interval) {
		if err := attempt(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("timeout after %v: %v", timeout, err)
		}
	}
}

// MeasureCPUTime returns the user and system time of this process.
func MeasureCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for another first argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
