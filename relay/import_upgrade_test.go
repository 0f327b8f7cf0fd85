package relay_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// Release dcdf494 has imported a, c and the unlisted d into the store in the archive.
func TestImportContinuesOneOfStoreFormat3(t *testing.T) {
	for hasServed, expected := range map[bool]string{false: "abcde", true: "acde"} {
		t.Run(fmt.Sprint("hasServed=", hasServed), func(t *testing.T) {
			relays := relaytest.Start(t, 1, relaytest.Options{})
			alice := api.Credentials{Address: "alice@relay1.test", Password: "stock password"}
			if installStore(t, relays, "testdata/import-format3.zip"); hasServed {
				relays.Restart(0)
				relays.FetchMail(alice)
				relays.Stop(0)
			}
			files, source := fstest.MapFS{
				"password":        {Data: []byte("$6$XrIelqbUfzcygFTa$uH9neZqXiMJan1Rawu7A.2rqE49IVM2/BzblYlc99fUtIW4EMgUEc13cmGF3Lr/6GMQaqCvc2J7cNC6lDETQt0")},
				"dovecot-uidlist": {Data: []byte("3 V7 N1\n1 :a\n2 :b\n3 :c\n4 :d\n5 :e\n")},
			}, t.TempDir()
			for _, name := range []byte("abcde") {
				files["new/"+string(name)] = &fstest.MapFile{Data: []byte{name}}
			}
			require.NoError(t, os.CopyFS(filepath.Join(source, alice.Address.String()), files))
			_, err := relay.Import(t.Context(), relays.Config(0).Directory, relay.ImportOptions{MailboxesDirectory: source})
			require.NoError(t, err)
			relays.RestartWithoutWitnesses(0)
			if actual := string(bytes.Join(relays.FetchMail(alice), nil)); actual != expected {
				t.Fatalf("the mailbox has %q, expected %q", actual, expected)
			}
		})
	}
}
