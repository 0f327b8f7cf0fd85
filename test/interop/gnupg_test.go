package interop

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"net/mail"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/relay/relaytest"
)

// gnupgUser is a GnuPG key, which has no relay list, with a mailbox on a relay.
type gnupgUser struct {
	t             *testing.T
	program       string
	homeDirectory string
	login         api.Credentials
}

func newGnuPGUser(t *testing.T, login api.Credentials, algorithm string) gnupgUser {
	t.Helper()
	user := gnupgUser{t: t, program: findProgram(t, "gpg", "GPG"), login: login}
	// The path of t.TempDir is too long for the agent's socket.
	var err error
	user.homeDirectory, err = os.MkdirTemp("", "gpg")
	requireNoError(t, err)
	t.Cleanup(func() {
		requireNoError(t, exec.Command("gpgconf", "--homedir", user.homeDirectory, "--kill", "gpg-agent").Run())
		requireNoError(t, os.RemoveAll(user.homeDirectory))
	})
	user.runCommand(nil, "--passphrase", "", "--quick-generate-key", login.Address.String(), algorithm)
	return user
}

// runCommand returns GnuPG's output and its machine-readable status lines.
func (u gnupgUser) runCommand(input []byte, arguments ...string) (output []byte, status string) {
	u.t.Helper()
	command := exec.CommandContext(u.t.Context(), u.program, append([]string{
		"--homedir", u.homeDirectory, "--batch", "--no-tty", "--disable-dirmngr", "--status-fd", "2", "--trust-model", "always",
	}, arguments...)...)
	var diagnostics strings.Builder
	command.Stdin, command.Stderr = bytes.NewReader(input), &diagnostics
	output, err := command.Output()
	// GnuPG exits with status 2 after it has tried another recipient's anonymous
	// key packet, even if it then decrypts the message.
	if err != nil && !strings.Contains(diagnostics.String(), "[GNUPG:] DECRYPTION_OKAY") {
		u.t.Fatalf("gpg %s: %v\n%s", strings.Join(arguments, " "), err, diagnostics.String())
	}
	return output, diagnostics.String()
}

func (u gnupgUser) exportCard() []byte {
	u.t.Helper()
	key, _ := u.runCommand(nil, "--export", u.login.Address.String())
	return fmt.Appendf(nil, "BEGIN:VCARD\nVERSION:3.0\nFN:Carol\nEMAIL:%s\nKEY;TYPE=PGP;ENCODING=b:%s\nEND:VCARD\n",
		u.login.Address, base64.StdEncoding.EncodeToString(key))
}

// decryptOnlyMail decrypts the one mail in the user's mailbox.
func (u gnupgUser) decryptOnlyMail(relays *relaytest.Network) (content *mail.Message, status string) {
	u.t.Helper()
	relays.WaitUntilSettled()
	mails := relays.FetchMail(u.login)
	if len(mails) != 1 {
		u.t.Fatalf("the mailbox has %d mails, expected 1", len(mails))
	}
	output, status := u.runCommand(mails[0], "--decrypt")
	content, err := mail.ReadMessage(bytes.NewReader(output))
	requireNoError(u.t, err)
	return content, status
}

func TestGnuPGDecryptsAnUpdate(t *testing.T) {
	t.Parallel()
	for name, algorithm := range map[string]string{"default key": "default", "Curve25519": "future-default"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relays := relaytest.Start(t, 3, relaytest.Options{})
			carol, alice := newGnuPGUser(t, relays.CreateAccount(1), algorithm), newVostokUser(t, relays, 0, "Alice")
			alice.importCard(carol.exportCard())
			alice.importCard(newVostokUser(t, relays, 1, "Bob").exportCard())
			moved := alice.moveNow(2)

			content, _ := carol.decryptOnlyMail(relays)
			_, keyData, _ := strings.Cut(content.Header.Get("Autocrypt"), "keydata=")
			encoded, err := base64.StdEncoding.DecodeString(strings.ReplaceAll(keyData, " ", ""))
			requireNoError(t, err)
			certificate, err := cert.Parse(encoded)
			requireNoError(t, err)
			if certificate.Fingerprint() != alice.Fingerprint() || !slices.Equal(certificate.RelayList().Addresses, moved.Addresses) {
				t.Errorf("the update carries key %s with list %v", certificate.Fingerprint(), certificate.RelayList())
			}
		})
	}
}

func TestGnuPGChatsWithVostok(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	carol, alice := newGnuPGUser(t, relays.CreateAccount(1), "future-default"), newVostokUser(t, relays, 0, "Alice")
	aliceCard := parseCard(t, alice.exportCard())
	carol.runCommand(aliceCard.Certificate.Bytes(), "--import")

	alice.sendText(alice.importCard(carol.exportCard()), "hello")
	if _, status := carol.decryptOnlyMail(relays); !strings.Contains(status, "VALIDSIG "+alice.Fingerprint().String()) {
		t.Errorf("GnuPG did not verify the signature:\n%s", status)
	}

	armored, _ := carol.runCommand([]byte("Content-Type: text/plain\n\nanswer"), "--armor", "--textmode", "--sign", "--encrypt", "--recipient", alice.Fingerprint().String())
	answer := fmt.Sprintf("From: <%s>\nMessage-ID: <answer@mail.test>\n"+
		"Content-Type: multipart/encrypted; protocol=\"application/pgp-encrypted\"; boundary=b\n\n"+
		"--b\nContent-Type: application/pgp-encrypted\n\nVersion: 1\n\n--b\nContent-Type: application/octet-stream\n\n%s\n--b--\n", carol.login.Address, armored)
	requireNoError(t, relays.SubmitMail(carol.login, []byte(strings.ReplaceAll(answer, "\n", "\r\n")), aliceCard.Address))
	alice.waitForTexts("answer")
}
