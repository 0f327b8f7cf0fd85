package e2e

import (
	"bufio"
	"bytes"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/relay/relaytest"
)

// startPythonBot returns the bot's invite link, and a function that kills the bot and its server.
func startPythonBot(t *testing.T, bot *profile) (inviteLink string, kill func()) {
	t.Helper()
	command := exec.Command("python3", append([]string{"../../examples/python/echobot.py"}, bot.buildArguments()...)...)
	command.Env = append(os.Environ(), addBinaryToPath(t))
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	kill = sync.OnceFunc(func() {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // The exit status shows an earlier end.
		if err := command.Wait(); command.ProcessState.Exited() || t.Failed() {
			t.Errorf("the bot has ended with %v: %s", err, stderr.Bytes())
		}
	})
	t.Cleanup(kill)
	inviteLink, err = bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	return strings.TrimSpace(inviteLink), kill
}

func TestPythonBotAnswersOnceAcrossAMoveAndKills(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{})
	bot := createProfile(t, relays.NetworkFile(), relays.Domain(0))
	user, err := client.Create(t.Context(), t.TempDir(), relays.Domain(1), client.Options{Network: relays.Network()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, user.Close()) })

	inviteLink, killBot := startPythonBot(t, bot)
	invitation, err := user.Join(t.Context(), inviteLink)
	require.NoError(t, err)
	waitUntil(t, func() error {
		require.NoError(t, user.Sync(t.Context()))
		_, err := user.GetContact(invitation.Contact)
		return err
	})
	var expected []string
	sendText := func(text string) {
		_, err := user.Send(t.Context(), invitation.Contact, text)
		require.NoError(t, err)
		expected = slices.Sorted(slices.Values(append(expected, text)))
	}
	waitForAnswers := func() {
		t.Helper()
		waitUntil(t, func() error {
			require.NoError(t, user.Sync(t.Context()))
			messages, err := user.ListMessages(client.MessageQuery{IncomingOnly: true})
			require.NoError(t, err)
			var answers []string
			for _, message := range messages {
				answers = append(answers, message.Text)
			}
			return compareLists("the list of answers", slices.Sorted(slices.Values(answers)), expected)
		})
	}

	// A message without text gets no answer, and does not stop the bot.
	_, err = user.SendDraft(t.Context(), client.Draft{Contact: invitation.Contact, File: &client.File{Name: "empty"}})
	require.NoError(t, err)
	// Neither does a notice.
	require.NoError(t, user.SetTimer(t.Context(), client.Chat{Contact: invitation.Contact}, 0))
	sendText("--file=before\nthe move \u2028 \U0001F680")
	waitForAnswers()
	bot.query(new(any), "move", relays.Domain(2))
	sendText("to the old address")
	waitForAnswers()
	relays.Stop(0)
	sendText("after the old relay has stopped")
	waitForAnswers()

	sendText("during the kill")
	killBot()
	const offlineText = "stored by another process"
	sendText(offlineText)
	waitUntil(t, func() error {
		if _, err := bot.run(nil, "sync"); !slices.Contains(bot.listInbox(), offlineText) {
			return errors.Join(errors.New("the inbox lacks the message"), err)
		}
		return nil
	})
	startPythonBot(t, bot)
	waitForAnswers()
	sendText("after the restart")
	waitForAnswers()
}
