package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay/relaytest"
)

// readWalkThrough returns the commands of the section "Try it by hand" in a Markdown file.
func readWalkThrough(t *testing.T, path string) []string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	match := regexp.MustCompile("(?s)## Try it by hand\n.*?```sh\n(.*?)```").FindSubmatch(text)
	require.NotNil(t, match, "%s has no walk-through", path)
	return strings.FieldsFunc(string(match[1]), func(character rune) bool { return character == '\n' })
}

func TestWalkThroughWorksAsWritten(t *testing.T) {
	t.Parallel()
	for name, path := range map[string]string{"README": "../../README.md", "8252bf8": "testdata/8252bf8/walk-through.md"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			t.Cleanup(func() { _ = exec.Command(executable, "sim", "down", "--dir", filepath.Join(directory, "net")).Run() })
			// Each command has its own shell, so that its exit status is checked. prologue repeats the exports.
			prologue, environment := "set -o pipefail; cd \"$1\"\n", []string{addBinaryToPath(t)}
			expectedOutputs := map[string]string{
				"alice inbox":      "This goes to your old address",
				"alice status":     "@relay3.test",
				"bob contact list": "@relay3.test",
			}
			for _, command := range readWalkThrough(t, path) {
				if strings.HasPrefix(command, "export ") {
					prologue += command + "\n"
					continue
				}
				var expected string
				for suffix, output := range expectedOutputs {
					if strings.HasSuffix(command, suffix) {
						expected = output
						delete(expectedOutputs, suffix)
					}
				}
				// A command that shows mail is repeated until that has arrived. All must succeed each time.
				waitUntil(t, func() error {
					output, err := runProgram(t, "bash", environment, "-c", prologue+command, "bash", directory)
					require.NoError(t, err)
					if !strings.Contains(string(output), expected) {
						return fmt.Errorf("%s printed %q, expected %q", command, output, expected)
					}
					return nil
				})
			}
			require.Empty(t, expectedOutputs, "the walk-through lacks these commands")
		})
	}
}

func TestReleasedEchobotWorksUnchangedAcrossAMove(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	program := filepath.Join(t.TempDir(), "echobot")
	_, err := runProgram(t, "go", []string{"CGO_ENABLED=0"}, "build", "-buildvcs=false", "-o", program, "./testdata/8252bf8/echobot")
	require.NoError(t, err)
	relays := relaytest.Start(t, 3, relaytest.Options{})
	bot, user := createProfile(t, relays.NetworkFile(), relays.Domain(0)), createProfile(t, relays.NetworkFile(), relays.Domain(1))
	user.importCards(bot.exportCard())
	running := exec.Command(program, "-profile", bot.directory, "-network", relays.NetworkFile())
	running.Stderr = t.Output()
	require.NoError(t, running.Start())
	defer func() { require.NoError(t, errors.Join(running.Process.Signal(os.Interrupt), running.Wait())) }()

	var expected []string
	expectEcho := func(text string) {
		user.query(new(any), "send", bot.Fingerprint, text)
		expected = append(expected, text)
		waitUntil(t, func() error {
			user.query(new(any), "sync")
			return compareLists("the user's inbox", user.listInbox(), expected)
		})
	}
	expectEcho("1 before the move")
	bot.query(new(any), "move", relays.Domain(2))
	expectEcho("2 to the old address")
}
