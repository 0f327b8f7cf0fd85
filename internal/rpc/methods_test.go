package rpc

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/relay/relaytest"
)

func requireEqual[Value comparable](t testing.TB, subject string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", subject, actual, expected)
	}
}

func TestChatThroughJSON(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	alice, bob := createUsers(t, relays)
	requireEqual(t, "an empty list", string(alice.call("list_groups", nil)), "[]")
	contact := strings.ToLower(decode[string](t, bob.call("fingerprint", nil)))
	content := []byte{0, 0xff, '\n'}
	sent := decode[client.Message](t, alice.call("send_draft", object{"draft": object{
		"contact": contact, "text": "<a>\n\"b\"", "file": object{"name": "a.bin", "data": content},
	}}))
	requireEqual(t, "the confirmed ID", decode[[]client.Message](t, alice.call("confirm_deliveries", object{"ids": []int64{sent.ID}}))[0].ID, sent.ID)
	relays.WaitUntilSettled()
	bob.call("sync", nil)
	received := decode[[]client.Message](t, bob.call("list_messages", object{"query": object{"incoming_only": true}}))[0]
	requireEqual(t, "the text", received.Text, "<a>\n\"b\"")
	requireEqual(t, "the file", string(decode[client.File](t, bob.call("read_attachment", []any{received.ID, 0})).Data), string(content))
	bob.requireError("read_attachment", []any{received.ID, 1}, 114)
	bob.requireError("edit_message", []any{received.ID, "a"}, 115)
	bob.requireError("get_message", []any{1000}, 113)
	bob.requireError("find_contact", []any{"nobody"}, 107)
	bob.requireError("join", []any{"no link"}, -32602)
	bob.requireError("import_contacts", []any{"no card"}, -32602)
	bob.requireError("create", []any{relays.Domain(0)}, 101)

	chat := object{"contact": contact}
	alice.call("set_timer", object{"chat": chat, "duration": 86400})
	requireEqual(t, "the timer", string(alice.call("get_timer", object{"chat": chat})), "86400")
	group := decode[client.Group](t, alice.call("create_group", object{"name": "Crew", "members": []string{contact}}))
	requireEqual(t, "the member count", len(group.Members), 2)
	requireEqual(t, "the member count", len(decode[client.Group](t, alice.call("create_group", []any{"Alone"})).Members), 1)

	refusal := alice.requireError("send_drafts", object{"drafts": []object{{"group": group.ID, "text": "saved"}, {"group": group.ID}}}, -32602)
	saved := decode[struct {
		Messages []client.Message `json:"partial_result"`
	}](t, refusal.Error.Data).Messages
	requireEqual(t, "the number of saved messages", len(saved), 1)
	alice.call("block", []any{contact})
	alice.requireError("send", []any{contact, "a"}, 109)
	for _, method := range []string{
		"rpc.discover", "get_status", "get_config", "get_invite_link", "list_contacts", "list_devices", "list_relays", "list_auto_moves",
		"list_shutdown_notices", "list_groups_with_blocked_members", "describe_unreachable_relay", "publish_contact_changes",
	} {
		alice.call(method, nil)
	}
}

func TestMoveThroughJSON(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{})
	alice, _ := createUsers(t, relays)
	moved := decode[client.ChangeResult](t, alice.call("move", object{"relay": relays.Domain(1), "options": object{"now": true}}))
	requireEqual(t, "the new relay", moved.Address.Domain(), relays.Domain(1))
	requireEqual(t, "the state", decode[client.Status](t, alice.call("wait_until_served", object{"notify": true})).State, client.ChangeStateServed)
	last := alice.notifications[len(alice.notifications)-1]
	requireEqual(t, "the notification", last.Method, "status")
	requireValid(t, "Status", last.Params)
	relays.Stop(2)
	alice.requireError("move", object{"relay": relays.Domain(2)}, 6)
}

func TestWaitingCallsEndOnCancellationAndOnClose(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	alice := startServer(t, relays, t.TempDir())
	alice.call("create", []any{relays.Domain(0)})
	alice.call("enable_event_log", nil)
	requireEqual(t, "the result after a timeout", string(alice.call("wait_for_events", object{"timeout": 0.001})), "[]")

	// As a notification, run must not delay the later requests.
	alice.call("set_event_notifications", []any{[]string{"mailbox_online"}})
	require.NoError(t, json.NewEncoder(alice.input).Encode(object{"jsonrpc": "2.0", "method": "run"}))
	for len(alice.notifications) == 0 {
		alice.readMessage()
	}
	requireValid(t, "MailboxOnline", alice.notifications[0].Params)
	alice.requireError("run", nil, 102)
	alice.call("close", nil)

	// Any of these calls can be the one beyond the limit. The new log stays empty.
	var ids []int
	alice.call("disable_event_log", nil)
	alice.call("enable_event_log", nil)
	for range maxWaitingCalls + 1 {
		ids = append(ids, alice.sendRequest("wait_for_events", nil))
	}
	for len(alice.responses) == 0 {
		alice.readMessage()
	}
	var codes []int
	for _, id := range ids {
		alice.call("cancel_request", []any{id})
		codes = append(codes, alice.readResponse(id).Error.Code)
	}
	slices.Sort(codes)
	if expected := append(slices.Repeat([]int{-32097}, maxWaitingCalls), 3); !slices.Equal(codes, expected) {
		t.Errorf("codes are %v, expected %v", codes, expected)
	}

	// The end of the input ends these.
	alice.sendRequest("run", nil)
	alice.sendRequest("wait_for_events", nil)
	alice.stop()
}

// listEvents returns the unacknowledged events after afterID.
func (c *caller) listEvents(afterID int64) []loggedEvent {
	c.t.Helper()
	return decode[[]loggedEvent](c.t, c.call("wait_for_events", object{"query": object{"after_id": afterID}, "timeout": 0}))
}

// summarizeEvents returns the type and the text of each event about a message.
func summarizeEvents(events []loggedEvent) string {
	var summaries []string
	for _, logged := range events {
		if logged.Event.Message.ID != 0 {
			summaries = append(summaries, logged.Event.Type+":"+logged.Event.Message.Text)
		}
	}
	return strings.Join(summaries, " ")
}

func TestEventsResumeAfterARestartWithoutLossOrRepeat(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	alice, bob := createUsers(t, relays)
	contact := bob.call("fingerprint", nil)
	sendText := func(text string) int64 {
		defer relays.WaitUntilSettled()
		return decode[client.Message](t, alice.call("send", []any{contact, text})).ID
	}
	bob.requireError("wait_for_events", nil, 118)
	bob.call("enable_event_log", nil)
	waitID := bob.sendRequest("wait_for_events", nil)
	sendText("first")
	bob.call("sync", nil)
	requireEqual(t, "the awaited events", summarizeEvents(decode[[]loggedEvent](t, bob.readResponse(waitID).Result)), "message_stored:first")
	events := bob.listEvents(0)
	firstID := events[len(events)-1].ID
	bob.call("acknowledge_events", []any{firstID})
	bob.stop()

	// Another program stores a message, an edit, and a message that is then deleted.
	device, err := client.Open(bob.directory, client.Options{Network: relays.Network()})
	require.NoError(t, err)
	const secret = "erasable content"
	editedID, deletedID := sendText("second"), sendText(secret)
	require.NoError(t, device.Sync(t.Context()))
	alice.call("edit_message", []any{editedID, "edited"})
	relays.WaitUntilSettled()
	alice.call("delete_message", []any{deletedID})
	relays.WaitUntilSettled()
	require.NoError(t, device.Sync(t.Context()))
	require.NoError(t, device.Close())
	database, err := os.ReadFile(filepath.Join(bob.directory, "profile.db"))
	require.NoError(t, err)
	requireEqual(t, "the deleted text in the profile", bytes.Contains(database, []byte(secret)), false)

	bob = startServer(t, relays, bob.directory)
	bob.call("enable_event_log", nil)
	const expected = "message_stored:edited message_stored: message_changed:edited message_deleted:"
	events = bob.listEvents(0)
	requireEqual(t, "the events", summarizeEvents(events), expected)
	requireEqual(t, "the events after the first", summarizeEvents(bob.listEvents(firstID)), expected)
	lastID := events[len(events)-1].ID
	requireEqual(t, "the count of later events", len(bob.listEvents(lastID)), 0)
	bob.requireError("acknowledge_events", []any{lastID + 1}, 119)
	bob.requireError("wait_for_events", []any{object{"after_id": lastID + 1}}, 119)
	bob.requireError("wait_for_events", []any{object{"limit": -1}}, -32602)
	bob.call("acknowledge_events", []any{lastID})
	bob.call("acknowledge_events", []any{firstID})
	bob.requireError("wait_for_events", []any{object{"after_id": firstID}}, 119)
	requireEqual(t, "the count of unacknowledged events", len(bob.listEvents(0)), 0)

	// A wait also ends for the event of another process.
	waitID = bob.sendRequest("wait_for_events", []any{object{"after_id": lastID}})
	startServer(t, relays, bob.directory).call("queue_draft", []any{object{"contact": alice.call("fingerprint", nil), "text": "reply"}})
	requireEqual(t, "the awaited events", summarizeEvents(decode[[]loggedEvent](t, bob.readResponse(waitID).Result)), "message_queued:reply")
}

func TestBackupKeepsTheEventLogAndALinkDoesNot(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	alice, bob := createUsers(t, relays)
	alice.call("enable_event_log", nil)
	alice.call("queue_draft", []any{object{"contact": bob.call("fingerprint", nil), "text": "a"}})
	backupFile, linkFile := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "link")
	alice.call("backup", object{"path": backupFile, "passphrase": "secret"})
	alice.call("export_device", []any{linkFile})

	linked := startServer(t, relays, t.TempDir())
	linked.requireError("import_device", []any{backupFile}, -32602)
	linked.requireError("restore", []any{linkFile, object{"passphrase": "secret"}}, 105)
	linked.call("import_device", []any{linkFile, "phone"})
	linked.requireError("wait_for_events", nil, 118)
	restored := startServer(t, relays, t.TempDir())
	restored.call("restore", object{"path": backupFile, "restore_options": object{"passphrase": "secret"}})
	requireEqual(t, "the restored events", summarizeEvents(restored.listEvents(0)), "message_queued:a")
}
