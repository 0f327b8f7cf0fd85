package e2e

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"example.org/vostok/relay/relaytest"
)

// Only an orderly exit saves the lines that wait for a download.
func TestChatExitsInOrderOnSIGHUP(t *testing.T) {
	t.Parallel()
	alice := createProfile(t, relaytest.Start(t, 1, relaytest.Options{}).NetworkFile(), "relay1.test")
	controller, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
	require.NoError(t, err)
	defer func() { _ = controller.Close() }()
	descriptor := int(controller.Fd())
	require.NoError(t, unix.IoctlSetPointerInt(descriptor, unix.TIOCSPTLCK, 0))
	require.NoError(t, unix.IoctlSetWinsize(descriptor, unix.TIOCSWINSZ, &unix.Winsize{Row: 24, Col: 80}))
	number, err := unix.IoctlGetInt(descriptor, unix.TIOCGPTN)
	require.NoError(t, err)
	terminal, err := os.OpenFile(fmt.Sprintf("/dev/pts/%d", number), os.O_RDWR|syscall.O_NOCTTY, 0)
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), executable, "chat", "--profile", alice.directory, "--network", alice.networkFile)
	command.Stdin, command.Stdout = terminal, terminal
	require.NoError(t, command.Start())
	require.NoError(t, terminal.Close())

	screen := bufio.NewReader(controller)
	_, err = screen.ReadByte()
	require.NoError(t, err)
	require.NoError(t, command.Process.Signal(syscall.SIGHUP))
	_, _ = io.Copy(io.Discard, screen) // It fails with EIO at the exit.
	require.NoError(t, command.Wait())
}
