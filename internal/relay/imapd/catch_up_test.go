package imapd_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/mailbox"
)

const (
	deltaChatID, otherID        = `ID ("name" "Delta Chat")`, `ID ("name" "mbsync")`
	quotaCommand, selectCommand = "GETQUOTAROOT INBOX", "SELECT INBOX"
	idleCommand                 = "IDLE\r\nDONE"
)

// searchFrom sends Delta Chat's search for new mail, and returns the number of messages in the response.
func (c *testConnection) searchFrom(cursor uint32) int {
	return strings.Count(c.runCommand(fmt.Sprintf("UID FETCH %d:%d (RFC822.SIZE)", cursor, cursor+499)), "RFC822.SIZE")
}

func (s *testServer) connectDeltaChat(commands ...string) *testConnection {
	return s.connect(append([]string{loginCommand, deltaChatID}, commands...)...)
}

func TestOnlyANewDeltaChatDeviceStartsACatchUp(t *testing.T) {
	s := startServer(t, 2)
	require.Equal(t, 0, s.connect(loginCommand, otherID, quotaCommand, selectCommand).searchFrom(3), "another client")
	require.Equal(t, 1, s.connectDeltaChat(selectCommand).searchFrom(2), "a device that is behind")
	s.connectDeltaChat(selectCommand) // A background fetch without new mail.
	current := s.connectDeltaChat(quotaCommand, selectCommand)
	require.NotContains(t, current.runCommand(idleCommand), "EXISTS", "a device that is current")
	require.Equal(t, 0, current.searchFrom(3), "a device that is current")

	added := s.connectDeltaChat(selectCommand)
	require.Equal(t, 2, added.searchFrom(3), "a new device")
	require.Equal(t, 0, s.connect(loginCommand, otherID, selectCommand).searchFrom(3), "another client during the catch-up")
	require.Equal(t, 1, strings.Count(added.runCommand("UID FETCH 2 BODY.PEEK[]"), "BODY[]"), "a download")
	require.NotContains(t, added.runCommand(idleCommand), "EXISTS", "a device that has caught up")
	require.NotContains(t, s.connectDeltaChat(selectCommand).runCommand(idleCommand), "EXISTS", "its next session")
}

func TestCatchUpOutlastsALostConnectionAndAPowerLoss(t *testing.T) {
	for name, commands := range map[string][]string{
		"after SELECT":     {quotaCommand, selectCommand},
		"after the search": {selectCommand, "UID FETCH 3:502 (RFC822.SIZE)"},
	} {
		t.Run(name, func(t *testing.T) {
			s := startServer(t, 2)
			s.connectDeltaChat(commands...) // The relay does not notice that this connection is lost.
			s.SimulatePowerLoss()
			s = serveFixture(t, s.Fixture)

			reconnected := s.connectDeltaChat(quotaCommand, selectCommand)
			require.Contains(t, reconnected.runCommand(idleCommand), "* 2 EXISTS")
			require.NotContains(t, reconnected.runCommand(idleCommand), "EXISTS")
			require.Equal(t, 2, reconnected.searchFrom(3))

			for number := 3; number <= 504; number++ {
				s.deliverMessage(number)
			}
			require.Equal(t, 504, s.connectDeltaChat(selectCommand).searchFrom(3), "more new mail than one search covers")
			require.Equal(t, 1, s.connectDeltaChat(selectCommand).searchFrom(504), "a device that has passed its start")
		})
	}
}

func TestDeltaChatThatHasReadAnotherCopyOfTheRelayCatchesUp(t *testing.T) {
	s := startServer(t, 2)
	var otherUID uint32
	for range 2 {
		otherUID = s.GetStatus(alice).NextUID
		s.Update(mailbox.BeginIncarnation)
		s.SimulatePowerLoss()
		s = serveFixture(t, s.Fixture)
	}
	nextUID := s.GetStatus(alice).NextUID
	s.deliverMessage(3)
	require.Equal(t, 3, s.connectDeltaChat(selectCommand).searchFrom(otherUID+1), "a cursor from another restore")
	require.Equal(t, 1, s.connectDeltaChat(selectCommand).searchFrom(nextUID), "a cursor from this restore")
	stepping := s.connectDeltaChat(selectCommand)
	require.Equal(t, 0, stepping.searchFrom(40), "a cursor from the lost commits")
	require.Equal(t, 0, stepping.searchFrom(otherUID), "a later step through the skipped range")
}

// skipUIDs returns the server after a restore of its present state.
func (s *testServer) skipUIDs(t *testing.T) *testServer {
	s.Update(mailbox.BeginIncarnation)
	s.SimulatePowerLoss()
	return serveFixture(t, s.Fixture)
}

func TestCursorFromThisCopyOfTheRelayStartsNoCatchUpAfterAFurtherSkip(t *testing.T) {
	s := startServer(t, 2).skipUIDs(t)
	cursor := s.GetStatus(alice).NextUID
	require.Equal(t, 0, s.connectDeltaChat(selectCommand).searchFrom(40), "a cursor from the lost commits")
	for range 2 {
		s = s.skipUIDs(t)
		require.Equal(t, 0, s.connectDeltaChat(selectCommand).searchFrom(cursor))
	}
	require.Equal(t, 2, s.connectDeltaChat(selectCommand).searchFrom(cursor-1), "a cursor from another copy")
}

// The device looks like a new one, and the mailbox may have mail that it has deleted since the backup.
func TestKnownIssueLostConnectionAfterARestoreRepeatsDeletedMail(t *testing.T) {
	s := startServer(t, 2).skipUIDs(t)
	s.connectDeltaChat(quotaCommand, selectCommand)
	messageCount := s.connectDeltaChat(quotaCommand, selectCommand).searchFrom(s.GetStatus(alice).NextUID)
	knownissue.ExpectFailure(t, messageCount == 0, "a device that is current gets all mail of the backup")
}
