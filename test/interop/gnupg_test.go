package interop

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/mail"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/vcard"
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
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, exec.Command("gpgconf", "--homedir", user.homeDirectory, "--kill", "gpg-agent").Run())
		require.NoError(t, os.RemoveAll(user.homeDirectory))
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
	require.NoError(u.t, err)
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
			require.NoError(t, err)
			certificate, err := cert.Parse(encoded)
			require.NoError(t, err)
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

	carol.submitMail(relays, aliceCard, "Content-Type: text/plain\n\nanswer", "--textmode", "--sign")
	alice.waitForTexts("answer")
}

// submitMail encrypts content to the holder of card, with further arguments for GnuPG.
func (u gnupgUser) submitMail(relays *relaytest.Network, card vcard.Card, content string, arguments ...string) {
	u.t.Helper()
	armored, _ := u.runCommand([]byte(content), append(arguments, "--armor", "--encrypt", "--recipient", card.Certificate.Fingerprint().String())...)
	raw := fmt.Sprintf("From: <%s>\nMessage-ID: <%s@mail.test>\n"+
		"Content-Type: multipart/encrypted; protocol=\"application/pgp-encrypted\"; boundary=b\n\n"+
		"--b\nContent-Type: application/pgp-encrypted\n\nVersion: 1\n\n--b\nContent-Type: application/octet-stream\n\n%s\n--b--\n", u.login.Address, rand.Text(), armored)
	require.NoError(u.t, relays.SubmitMail(u.login, []byte(strings.ReplaceAll(raw, "\n", "\r\n")), card.Address))
	relays.WaitUntilSettled()
}

func (u gnupgUser) getFingerprint() string {
	u.t.Helper()
	return parseCard(u.t, u.exportCard()).Certificate.Fingerprint().String()
}

func TestGnuPGSignsWithASubkeyUntilItsRevocationIsImported(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	carol, alice := newGnuPGUser(t, relays.CreateAccount(0), "future-default"), newVostokUser(t, relays, 0, "Alice")
	aliceCard := parseCard(t, alice.exportCard())
	carol.runCommand(aliceCard.Certificate.Bytes(), "--import")
	carol.runCommand(nil, "--passphrase", "", "--quick-add-key", carol.getFingerprint(), "rsa3072", "sign")
	keyFile, _ := carol.runCommand(nil, "--armor", "--export", carol.getFingerprint())
	contact := alice.importCard(keyFile)

	carol.submitMail(relays, aliceCard, "\ncombined", "--sign", "--compress-algo", "bzip2")
	const signed = "Content-Type: text/plain\r\n\r\ndetached"
	signature, _ := carol.runCommand([]byte(signed), "--armor", "--detach-sign")
	carol.submitMail(relays, aliceCard, fmt.Sprintf("Content-Type: multipart/signed; protocol=\"application/pgp-signature\"; boundary=s\r\n\r\n"+
		"--s\r\n%s\r\n--s\r\nContent-Type: application/pgp-signature\r\n\r\n%s\r\n--s--\r\n", signed, signature))
	alice.waitForTexts("combined", "detached")

	revocation, err := os.ReadFile(filepath.Join(carol.homeDirectory, "openpgp-revocs.d", contact.String()+".rev"))
	require.NoError(t, err)
	alice.importCard(revocation)
	carol.submitMail(relays, aliceCard, "\nrevoked", "--sign")
	alice.waitForTexts("combined", "detached")
	if message, err := alice.Send(t.Context(), contact, "hello"); err != nil || message.State != client.MessageStateFailed || !strings.Contains(message.Failure, "revoked") {
		t.Errorf("Send = %+v, %v", message, err)
	}
}

func TestExpiredGnuPGKeyIsUsedAgainOnceExtended(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	carol, alice := newGnuPGUser(t, relays.CreateAccount(0), "future-default"), newVostokUser(t, relays, 0, "Alice")
	carol.login = relays.CreateAccount(0)
	carol.runCommand(nil, "--faked-system-time", "20200101T000000", "--passphrase", "", "--quick-generate-key", carol.login.Address.String(), "future-default", "default", "1y")
	contact := alice.importCard(carol.exportCard())
	if message, err := alice.Send(t.Context(), contact, "hello"); err != nil || message.State != client.MessageStateFailed || !strings.Contains(message.Failure, "expired") {
		t.Errorf("Send = %+v, %v", message, err)
	}
	carol.runCommand(nil, "--quick-set-expire", contact.String(), "1y")
	alice.sendText(alice.importCard(carol.exportCard()), "again")
}
