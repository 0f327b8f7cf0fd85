package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestCrashDuringAMoveLinkForwardsEachMessageOnce(t *testing.T) {
	testutil.SkipIfShort(t)
	runForEachPoint(t, []string{"relay.movelink.after-sign-up", "relay.movelink.after-selection", "relay.movelink.after-redemption"}, func(t *testing.T, point string) {
		c := newCrashTest(t, point, 1, nil)
		sender, old := c.createAccount("sender@relay1.test"), c.createAccount("user@relay1.test")
		require.NoError(t, relaytest.SubmitMail(t.Context(), c.network, sender, relaytest.NewMail(t, sender.Address), old.Address))
		notice := &relay.ShutdownNotice{Date: time.Now().AddDate(1, 0, 0), SuggestedRelays: []string{"relay2.test"}}
		_, err := relay.SetShutdown(t.Context(), c.relays.ListNodes("relay1.test")[0].Directory(), notice)
		require.NoError(t, err)
		quotaLines, err := relaytest.RunIMAPCommands(t.Context(), c.network, old, "GETQUOTAROOT INBOX")
		require.NoError(t, err)
		defer c.superviseRelays()()

		var current api.Credentials
		waitUntil(t, func() error {
			link, err := relaytest.FetchSignUpLink(t.Context(), c.network, relaytest.FindMoveLink(quotaLines))
			if err == nil {
				current, err = relaytest.SignUpWithLink(t.Context(), c.network, link)
			}
			return err
		})
		requireOneMessage := func() error {
			if count, err := relaytest.CountMail(t.Context(), c.network, current); err != nil || count != 1 {
				return errors.Join(fmt.Errorf("the new mailbox has %d messages, expected 1", count), err)
			}
			return nil
		}
		waitUntil(t, func() error {
			_, err := relaytest.RunIMAPCommands(t.Context(), c.network, current, "SELECT INBOX", "NOOP")
			return errors.Join(err, requireOneMessage())
		})
		waitUntil(t, c.waitUntilSettled)
		waitUntil(t, requireOneMessage)
		c.requireCrash()
	})
}

func TestRelayBecomesMinimalAtTheEndOfItsShutdown(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	_, err := relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: time.Now().Add(2 * time.Hour)})
	require.NoError(t, err)
	relays.Stop(0)
	file, err := network.ReadFile(relays.NetworkFile())
	require.NoError(t, err)
	file.TimeScale = 36_000
	directory, networkFile := relays.Config(0).Directory, filepath.Join(t.TempDir(), "network.json")
	require.NoError(t, file.Write(networkFile))
	// The first attempt fails for this directory.
	obstacle := filepath.Join(directory, relay.OriginalDirectoryName)
	require.NoError(t, os.Mkdir(obstacle, 0o700))
	process := exec.Command(executable, "relay", "run", "--dir", directory, "--network", networkFile)
	process.Stderr = t.Output()
	require.NoError(t, process.Start())
	defer func() { require.NoError(t, errors.Join(process.Process.Signal(syscall.SIGTERM), process.Wait())) }()
	waitUntil(t, func() error {
		if status, err := relay.GetFullStatus(t.Context(), directory); !strings.Contains(strings.Join(status.Problems, "\n"), "could not become a minimal one") {
			return errors.Join(fmt.Errorf("the problems are %q, expected the failed minimization", status.Problems), err)
		}
		return nil
	})
	require.NoError(t, os.Remove(obstacle))
	waitUntil(t, func() error {
		if status, err := relay.GetStatus(t.Context(), directory); err != nil || !status.IsMinimal {
			return errors.Join(errors.New("the relay is not minimal"), err)
		}
		return nil
	})
	output, err := exec.CommandContext(t.Context(), executable, "relay", "status", "--dir", directory).Output()
	if text := string(output); err != nil || !strings.Contains(text, "keep it running") || strings.Contains(text, "switch this relay off") || strings.Contains(text, "could not become") {
		t.Errorf("the status is %q with the error %v, expected only the advice to keep the relay running", text, err)
	}
}

func TestCrashDuringMinimizationInPlaceLeavesAMinimalRelay(t *testing.T) {
	runForEachPoint(t, []string{"1", "2", "3"}, func(t *testing.T, count string) {
		relays := relaytest.Start(t, 1, relaytest.Options{})
		login, directory := relays.CreateAccount(0), relays.Config(0).Directory
		require.NoError(t, relays.SubmitMail(login, relaytest.NewMail(t, login.Address), login.Address))
		_, err := relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: time.Now().AddDate(1, 0, 0)})
		require.NoError(t, err)
		relays.WaitUntilSettled()
		minimize := []string{"relay", "minimize", "--dir", directory}
		requireOutput(t, minimize, false, "another process is using the relay")
		relays.Stop(0)
		command := exec.CommandContext(t.Context(), executable, minimize...)
		command.Env = append(os.Environ(), crashpoint.EnvironmentVariable+"=relay.minimize.before-rename:"+count)
		if output, _ := command.CombinedOutput(); !strings.Contains(string(output), crashpoint.LogPrefix) {
			t.Fatalf("the command has not reached the crash point: %s", output)
		}
		if _, err := relay.Start(t.Context(), relays.Config(0), relay.Options{Network: relays.Network()}); err == nil {
			t.Fatal("a relay starts before the minimization is complete")
		}

		requireOutput(t, minimize, false, "minimal already")
		requireOutput(t, []string{"relay", "run", "--dir", filepath.Join(directory, relay.OriginalDirectoryName), "--network", relays.NetworkFile()}, false, "has replaced the relay")
		loaded, err := relay.LoadConfig(directory)
		require.NoError(t, err)
		relays.Reconfigure(0, func(config *relay.Config) { *config = loaded })
		if messageCount := len(relays.FetchMail(login)); !relays.GetStatus(0).IsMinimal || messageCount != 2 || loaded.Retention.IdleAccount < relay.Duration(3000*24*time.Hour) {
			t.Errorf("the mailbox has %d messages and the retention is %+v, expected a minimal relay with the chat and the notice", messageCount, loaded.Retention)
		}
	})
}
