package interop

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestDeltaChatShowsForwardedImportedChatOnce(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{})
	alice, bob := newDeltaChatUser(t, relays, 0, "Alice"), newDeltaChatUser(t, relays, 0, "Bob")
	_, aliceToBob := alice.importCard(bob.exportCard())
	_, bobToAlice := bob.importCard(alice.exportCard())
	alice.sendText(aliceToBob, "fetched")
	bob.waitForTexts(bobToAlice, "fetched")
	bob.callMethod(nil, "stop_io")
	alice.submitText(aliceToBob, "unfetched")
	alice.callMethod(nil, "stop_io")
	relays.WaitUntilSettled()

	// Relay 1 imports Bob's mailbox, and Bob can reach only the drain's target.
	const passwordHash = "$6$XrIelqbUfzcygFTa$uH9neZqXiMJan1Rawu7A.2rqE49IVM2/BzblYlc99fUtIW4EMgUEc13cmGF3Lr/6GMQaqCvc2J7cNC6lDETQt0"
	imported, source := api.Credentials{Address: "bob@relay2.test", Password: "stock password"}, t.TempDir()
	files := fstest.MapFS{"password": {Data: []byte(passwordHash)}}
	for index, message := range relays.FetchMail(bob.login) {
		files["new/"+strconv.Itoa(index)] = &fstest.MapFile{Data: message}
	}
	require.NoError(t, os.CopyFS(filepath.Join(source, imported.Address.String()), files))
	relays.Stop(0)
	relays.Stop(1)
	_, err := relay.Import(t.Context(), relays.Config(1).Directory, relay.ImportOptions{MailboxesDirectory: source})
	require.NoError(t, err)
	relays.Restart(1)
	target := bob.addTransport(findNode(t, relays, relays.Domain(2)))
	_, err = relays.API().PutDrain(t.Context(), imported, api.DrainRequest{ForwardTo: []address.Address{target.Address}, Version: 1})
	require.NoError(t, err)
	bob.waitForTexts(bobToAlice, "fetched", "unfetched")
}
