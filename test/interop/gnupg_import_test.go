package interop

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/vcard"
	"example.org/vostok/relay/relaytest"
)

func requireKeyAddresses(t *testing.T, file []byte, expected ...address.Address) {
	t.Helper()
	cards, cardErrors, err := vcard.Parse(bytes.NewReader(file))
	var addresses []address.Address
	for _, card := range cards {
		addresses = append(addresses, card.Address)
	}
	if err != nil || len(cardErrors) > 0 || !slices.Equal(addresses, expected) {
		t.Errorf("the file has the addresses %v and the errors %v, %v, expected %v", addresses, cardErrors, err, expected)
	}
}

func TestAddressOfAGnuPGKeyIsThatOfItsBestUserID(t *testing.T) {
	t.Parallel()
	user, year := newGnuPGUser(t, api.Credentials{Address: "first@a.test"}, "future-default"), 2040
	for _, step := range []struct {
		command, userID string
		expected        address.Address
	}{
		{"--quick-add-uid", "second@a.test", "second@a.test"},
		{"--quick-add-uid", "Only A Name", "second@a.test"},
		{"--quick-revoke-uid", "second@a.test", "first@a.test"},
		{"--quick-set-primary-uid", "first@a.test", "first@a.test"},
		{"--quick-add-uid", "third@a.test", "first@a.test"},
		{"--quick-revoke-uid", "first@a.test", "third@a.test"},
	} {
		fakedTime := fmt.Sprintf("--faked-system-time=%d0101T000000", year)
		year++
		user.runCommand(nil, fakedTime, step.command, "first@a.test", step.userID)
		key, _ := user.runCommand(nil, fakedTime, "--export")
		requireKeyAddresses(t, key, step.expected)
	}
}

func TestEveryKeyOfAGnuPGExportIsRead(t *testing.T) {
	t.Parallel()
	user := newGnuPGUser(t, api.Credentials{Address: "first@a.test"}, "future-default")
	user.runCommand(nil, "--passphrase", "", "--quick-generate-key", "second@a.test", "future-default")
	exportKeys := func(arguments ...string) []byte {
		output, _ := user.runCommand(nil, append([]string{"--export"}, arguments...)...)
		return output
	}
	first, second := exportKeys("--armor", "first@a.test"), exportKeys("--armor", "second@a.test")
	for _, file := range [][]byte{exportKeys(), exportKeys("--armor"), slices.Concat(first, second)} {
		requireKeyAddresses(t, file, "first@a.test", "second@a.test")
	}
	cards, cardErrors, err := vcard.Parse(bytes.NewReader(slices.Concat(first[:100], []byte("\n"), second)))
	if err != nil || len(cards) != 1 || len(cardErrors) != 1 {
		t.Errorf("a file with a truncated key has %d cards and the errors %v, %v, expected one of each", len(cards), cardErrors, err)
	}
}

func TestOlderKeyFileRestoresNoRevokedAddress(t *testing.T) {
	t.Parallel()
	alice := newVostokUser(t, relaytest.Start(t, 1, relaytest.Options{}), 0, "Alice")
	user := newGnuPGUser(t, api.Credentials{Address: "home@a.test"}, "future-default")
	exportAfter := func(year int, command, userID string) []byte {
		fakedTime := fmt.Sprintf("--faked-system-time=%d0101T000000", year)
		user.runCommand(nil, fakedTime, command, "home@a.test", userID)
		key, _ := user.runCommand(nil, fakedTime, "--export")
		return key
	}
	added, revoked := exportAfter(2040, "--quick-add-uid", "work@a.test"), exportAfter(2041, "--quick-revoke-uid", "work@a.test")
	withHandle := exportAfter(2042, "--quick-add-uid", "Handle @user@social")
	for index, step := range []struct {
		file     []byte
		expected address.Address
	}{{added, "work@a.test"}, {revoked, "home@a.test"}, {added, "home@a.test"}, {withHandle, "home@a.test"}} {
		contact, err := alice.GetContact(alice.importCard(step.file))
		if err != nil || !slices.Equal(contact.Addresses, []address.Address{step.expected}) {
			t.Errorf("after import %d the addresses are %v (error %v), expected %s", index, contact.Addresses, err, step.expected)
		}
	}
}

func TestRevocationOfAStrangerBlocksNoOtherInItsFile(t *testing.T) {
	t.Parallel()
	alice := newVostokUser(t, relaytest.Start(t, 1, relaytest.Options{}), 0, "Alice")
	known := newGnuPGUser(t, api.Credentials{Address: "known@a.test"}, "future-default")
	stranger := newGnuPGUser(t, api.Credentials{Address: "stranger@a.test"}, "future-default")
	contact := alice.importCard(known.exportCard())
	var file []byte
	for _, user := range []gnupgUser{stranger, known} {
		revocation, err := os.ReadFile(filepath.Join(user.homeDirectory, "openpgp-revocs.d", user.getFingerprint()+".rev"))
		require.NoError(t, err)
		file = append(file, revocation...)
	}
	if result, err := alice.ImportContacts(bytes.NewReader(file)); err != nil || len(result.Rejected) != 1 {
		t.Fatalf("ImportContacts = %+v, %v, expected one rejected revocation", result, err)
	}
	if message, err := alice.Send(t.Context(), contact, "hello"); err != nil || !strings.Contains(message.Failure, "revoked") {
		t.Errorf("Send = %+v, %v, expected a failure that names the revocation", message, err)
	}
}
