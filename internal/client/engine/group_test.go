package engine

import (
	"bytes"
	"crypto/rand"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/testutil"
)

func (d *testDevice) sendDraft(draft types.Draft) {
	d.t.Helper()
	if message, err := d.SendDraft(d.t.Context(), draft); err != nil || message.State != types.MessageStateSubmitted {
		d.t.Fatalf("SendDraft = %+v, %v", message, err)
	}
}

// startGroup returns a group that Alice has created and written to. Bob and Carol
// know each other only from it.
func startGroup(t *testing.T) (group types.Group, alice, bob, carol *testDevice) {
	t.Helper()
	relays, alice, bob := startChat(t, 4)
	carol = createTestDevice(t, relays, 2)
	alice.importDevice(carol)
	group, err := alice.CreateGroup("Hiking", bob.Fingerprint(), carol.Fingerprint())
	require.NoError(t, err)
	alice.sendDraft(types.Draft{Group: group.ID, Text: "1"})
	bob.syncAndExpectInbox("1")
	carol.syncAndExpectInbox("1")
	return group, alice, bob, carol
}

func TestGroupMemberGetsUpdatesOnceTheUserHasWritten(t *testing.T) {
	group, _, bob, carol := startGroup(t)
	if contact, err := bob.GetContact(carol.Fingerprint()); err != nil || !contact.LastSeen.IsZero() {
		t.Fatalf("a silent member counts as seen: %+v, %v", contact, err)
	}
	bob.sendDraft(types.Draft{Group: group.ID, Text: "2"})
	bob.moveTo(3)
	carol.syncAndExpectInbox("1", "2")
	bob.relays.Stop(1)
	carol.sendDraft(types.Draft{Group: group.ID, Text: "3"})
	bob.syncAndExpectInbox("1", "3")
}

func TestRemovedMemberGetsNoFurtherMessage(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	phone := alice.linkSibling()
	_, err := phone.RemoveGroupMember(t.Context(), group.ID, carol.Fingerprint())
	require.NoError(t, err)
	syncDevices(alice)
	alice.sendDraft(types.Draft{Group: group.ID, Text: "2"})
	notice := "Removed " + carol.getFirstLogin().Address.String() + "."
	bob.syncAndExpectInbox("1", "2", notice)
	carol.syncAndExpectInbox("1", notice)
	if _, err := carol.SendDraft(t.Context(), types.Draft{Group: group.ID, Text: "3"}); !errors.Is(err, chat.ErrNotMember) {
		t.Errorf("SendDraft returned %v", err)
	}
	if messages, err := bob.ListMessages(types.MessageQuery{Contact: alice.Fingerprint()}); err != nil || len(messages) > 0 {
		t.Errorf("the one-to-one chat has %+v, %v", messages, err)
	}
}

func TestUndeliveredGroupMessageGoesOnlyToTheMemberWhoMoved(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	bob.relays.Stop(1)
	alice.sendDraft(types.Draft{Group: group.ID, Text: "2"})
	bob.moveTo(3)
	bob.syncUntilInbox([]*testDevice{alice, carol}, "1", "2")
	submissions := listEvents[types.MessageSubmitted](alice)
	if last := submissions[len(submissions)-1]; !slices.Equal(last.Recipients, []profile.Address{bob.getFirstLogin().Address}) {
		t.Errorf("the message was sent again to %v", last.Recipients)
	}
}

func TestLargestFileArrivesIntact(t *testing.T) {
	testutil.SkipIfShort(t)
	_, alice, bob := startChat(t, 2)
	data := make([]byte, chat.MaxFileSize+1)
	_, err := rand.Read(data)
	require.NoError(t, err)
	if _, err := alice.SendDraft(t.Context(), types.Draft{Contact: bob.Fingerprint(), File: &types.File{Data: data}}); err == nil {
		t.Error("a file above the limit was accepted")
	}
	text := strings.Repeat("x", chat.MaxTextSize)
	alice.sendDraft(types.Draft{Contact: bob.Fingerprint(), Text: text, File: &types.File{Name: "../Grüße.png", Data: data[:chat.MaxFileSize]}})
	bob.relays.WaitUntilSettled()
	syncDevices(bob)
	file, err := bob.ReadAttachment(1, 0)
	if err != nil || file.Name != "Grüße.png" || file.MediaType != "image/png" || !bytes.Equal(file.Data, data[:chat.MaxFileSize]) {
		t.Errorf("file %q of type %q with %d bytes, error %v", file.Name, file.MediaType, len(file.Data), err)
	}
	if _, err := bob.ReadAttachment(1, 1); !errors.Is(err, chat.ErrAttachmentNotFound) {
		t.Errorf("second attachment: %v", err)
	}
}

func FuzzSanitizeFileName(f *testing.F) {
	for _, seed := range []string{"", "..", "a/../../.ssh", `C:\x`, "\x1b[2J\u202egpj.exe", "-rf", strings.Repeat("ü", 300) + ".txt", "\xff"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input string) {
		name := chat.SanitizeFileName(input)
		if !filepath.IsLocal(name) || filepath.Base(name) != name || name[0] == '.' || len(name) > chat.MaxFileNameSize ||
			!utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
			t.Errorf("sanitizeFileName(%q) = %q", input, name)
		}
	})
}
