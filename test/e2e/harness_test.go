// Package e2e tests the vostok binary as users run it: separate processes, real
// sockets and disks, and SIGKILL.
package e2e

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/testbinary"
	"example.org/vostok/internal/testutil"
)

// waitTimeout bounds a wait that succeeds within seconds on a working system.
const waitTimeout = 2 * time.Minute

var (
	executable string
	errCrashed = errors.New("process reached its crash point")
)

func TestMain(m *testing.M) { testbinary.Run(m, &executable) }

// runCommand returns the standard output of the binary.
func runCommand(t *testing.T, environment []string, arguments ...string) ([]byte, error) {
	return runProgram(t, executable, environment, arguments...)
}

// addBinaryToPath returns an environment entry with which the command vostok is the binary.
func addBinaryToPath(t *testing.T) string {
	directory := t.TempDir()
	require.NoError(t, os.Symlink(executable, filepath.Join(directory, "vostok")))
	return "PATH=" + directory + ":" + os.Getenv("PATH")
}

// runProgram is runCommand for the binary at path.
func runProgram(t *testing.T, path string, environment []string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(t.Context(), path, arguments...)
	command.Env = append(os.Environ(), environment...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	switch {
	case err == nil:
		return output, nil
	case strings.Contains(stderr.String(), crashpoint.LogPrefix):
		return nil, errCrashed
	}
	return output, fmt.Errorf("vostok %s: %w: %s", strings.Join(arguments, " "), err, stderr.Bytes())
}

// waitUntil repeats attempt until it returns nil.
func waitUntil(t *testing.T, attempt func() error) {
	t.Helper()
	testutil.WaitUntil(t, waitTimeout, 50*time.Millisecond, attempt)
}

// profile runs client commands on one profile directory.
type profile struct {
	t                      *testing.T
	directory, networkFile string
	// program replaces the binary under test, unless it is empty.
	program     string
	Fingerprint string `json:"fingerprint"`
}

func createProfile(t *testing.T, networkFile, domain string) *profile {
	t.Helper()
	created := &profile{t: t, directory: filepath.Join(t.TempDir(), "profile"), networkFile: networkFile}
	created.query(created, "init", domain)
	return created
}

func (p *profile) run(environment []string, arguments ...string) ([]byte, error) {
	return runProgram(p.t, cmp.Or(p.program, executable), environment, slices.Concat(arguments, []string{"--profile", p.directory, "--network", p.networkFile})...)
}

// query runs a command that must succeed, and decodes its JSON result.
func (p *profile) query(result any, arguments ...string) {
	p.t.Helper()
	output, err := p.run(nil, append(arguments, "--json")...)
	require.NoError(p.t, err)
	require.NoError(p.t, json.Unmarshal(output, result))
}

func (p *profile) exportCard() []byte {
	p.t.Helper()
	card, err := p.run(nil, "contact", "export")
	require.NoError(p.t, err)
	return card
}

func (p *profile) importCards(cards ...[]byte) {
	p.t.Helper()
	path := filepath.Join(p.t.TempDir(), "contacts.vcf")
	require.NoError(p.t, os.WriteFile(path, slices.Concat(cards...), 0o600))
	p.query(new(any), "contact", "import", path)
}

// listInbox returns the texts of the received messages, sorted.
func (p *profile) listInbox() []string {
	p.t.Helper()
	var messages []struct{ Text string }
	p.query(&messages, "inbox")
	var texts []string
	for _, message := range messages {
		texts = append(texts, message.Text)
	}
	slices.Sort(texts)
	return texts
}

// findAddresses returns the addresses that p has stored for contact.
func (p *profile) findAddresses(contact *profile) []string {
	p.t.Helper()
	var contacts []struct {
		Fingerprint string
		Addresses   []string
	}
	p.query(&contacts, "contact", "list")
	for _, stored := range contacts {
		if stored.Fingerprint == contact.Fingerprint {
			return stored.Addresses
		}
	}
	return nil
}

func (p *profile) listOwnAddresses() []string {
	p.t.Helper()
	var status struct{ Addresses []string }
	p.query(&status, "status")
	return status.Addresses
}

func compareLists(subject string, actual, expected []string) error {
	if !slices.Equal(actual, expected) {
		return fmt.Errorf("%s is %q, expected %q", subject, actual, expected)
	}
	return nil
}
