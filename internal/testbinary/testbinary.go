// Package testbinary builds the vostok command for tests that start real processes.
package testbinary

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Run builds the command, stores its path in executable, and runs the tests.
// Call it from TestMain. On a machine that cannot build, VOSTOK_TEST_BINARY names the command.
func Run(m *testing.M, executable *string) {
	if *executable = os.Getenv("VOSTOK_TEST_BINARY"); *executable != "" {
		m.Run()
		return
	}
	directory, err := os.MkdirTemp("", "vostok-binary-")
	if err == nil {
		*executable = filepath.Join(directory, "vostok")
		// Without DWARF, linking takes half the time. Stack traces and profiles do not need it.
		build := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", "-o", *executable, "example.org/vostok/cmd/vostok")
		build.Env, build.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
		if err = build.Run(); err == nil {
			m.Run()
		}
		_ = os.RemoveAll(directory) // A leftover temporary directory fails no test.
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "build vostok:", err)
		os.Exit(1)
	}
}
