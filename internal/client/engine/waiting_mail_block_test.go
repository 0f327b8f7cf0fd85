package engine

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/profile"
)

// listInboxesAfterBlock calls block on one of two siblings while a message of the contact waits in their mailbox.
func listInboxesAfterBlock(t *testing.T, block func(*Client, profile.Fingerprint) error) (blocking, sibling []string) {
	relays, bob, laptop := startChat(t, 2)
	laptop.importDevice(bob)
	phone := laptop.linkSibling()
	bob.sendText(laptop, "1", types.MessageStateSubmitted)
	relays.WaitUntilSettled()
	require.NoError(t, block(laptop.Client, bob.Fingerprint()))
	runComparison(laptop, phone)
	return laptop.listInbox(), phone.listInbox()
}

func TestSiblingsAgreeOnMailThatPrecedesABlock(t *testing.T) {
	block := func(c *Client, contact profile.Fingerprint) error { return c.BlockAfterRefresh(t.Context(), contact) }
	if blocking, sibling := listInboxesAfterBlock(t, block); !slices.Equal(blocking, sibling) {
		t.Errorf("the inbox is %q, expected the sibling's %q", blocking, sibling)
	}
}

func TestSiblingsAgreeOnMailThatPrecedesAnOfflineBlock(t *testing.T) {
	if blocking, sibling := listInboxesAfterBlock(t, (*Client).Block); !slices.Equal(blocking, sibling) {
		t.Errorf("the inbox is %q, expected the sibling's %q", blocking, sibling)
	}
}

func TestOfflineBlockDiscardsLaterMail(t *testing.T) {
	relays, bob, laptop := startChat(t, 2)
	laptop.importDevice(bob)
	laptop.linkSibling()
	require.NoError(t, laptop.Block(bob.Fingerprint()))
	relays.Clock().Jump(time.Millisecond)
	bob.sendText(laptop, "1", types.MessageStateSubmitted)
	laptop.syncAndExpectInbox()
}
