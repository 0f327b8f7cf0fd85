package interop

import (
	"html"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/relay/relaytest"
)

// addStoppedDevice returns a second device of the profile, which is offline until start_io.
func (u *deltaChatUser) addStoppedDevice() *deltaChatUser {
	directory := u.t.TempDir()
	u.callMethod(nil, "export_backup", directory, nil)
	backups, err := filepath.Glob(filepath.Join(directory, "*.tar"))
	require.NoError(u.t, err)
	if len(backups) != 1 {
		u.t.Fatalf("the backups are %q, expected one", backups)
	}
	device := &deltaChatUser{t: u.t, relays: u.relays, process: startCore(u.t), login: u.login}
	device.process.callMethod(u.t, &device.accountID, "add_account")
	device.callMethod(nil, "import_backup", backups[0], nil)
	return device
}

// The app starts reading a new mailbox at its UIDNEXT, and the removal of the old address is sent only to the new one.
func TestOfflineDeltaChatDeviceCatchesUpAfterAMove(t *testing.T) {
	relays, phone, carol := startMoveNetwork(t)
	_, chatWithCarol := phone.importCard(carol.exportCard())
	carolToBob := carol.importCard(phone.exportCard())
	var view string
	relays.WaitUntil("the view has the link", func() bool {
		phone.callMethod(&view, "get_connectivity_html")
		return relaytest.FindMoveLink(view) != ""
	})
	tablet := phone.addStoppedDevice()
	phone.callMethod(nil, "add_transport_from_qr", phone.openMoveLink(html.UnescapeString(view)))
	relays.WaitUntil("the drain has started", func() bool { return relays.GetStatus(0).Drains == 1 })
	phone.sendText(chatWithCarol, "after the addition")
	carol.waitForTexts("after the addition")
	pair{relays: relays}.waitForNextVersion()
	phone.callMethod(nil, "delete_transport", phone.login.Address)
	phone.sendText(chatWithCarol, "after the removal")
	carol.waitForTexts("after the addition", "after the removal")
	carol.sendText(carolToBob, "while offline")
	phone.waitForTexts(chatWithCarol, "while offline")
	relays.WaitUntilSettled()

	tablet.callMethod(nil, "start_io")
	tablet.waitForTexts(chatWithCarol, "while offline")
	relays.WaitUntil("the tablet has removed the old address", func() bool { return tablet.countTransports() == 1 })
	carol.sendText(carolToBob, "while online")
	tablet.waitForTexts(chatWithCarol, "while offline", "while online")
	phone.waitForTexts(chatWithCarol, "while offline", "while online")
}
