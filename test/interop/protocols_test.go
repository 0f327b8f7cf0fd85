package interop

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/network"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func startRelayWithAllPorts(t *testing.T) *relaytest.Network {
	t.Parallel()
	return relaytest.Start(t, 1, relaytest.Options{Configure: func(config *relay.Config) {
		config.Listen.SubmissionSTARTTLS = "127.0.0.1:0"
		config.Apps.Comment, config.Apps.AdminContact = "Relay of the test suite", "mailto:operator@relay1.test"
	}})
}

func TestDeltaChatUsesOnlyTheHTTPSPortAndReadsMetadataAndQuota(t *testing.T) {
	relays := startRelayWithAllPorts(t)
	node := findNode(t, relays, relays.Domain(0))
	node.IMAPPort, node.SubmissionPort = node.HTTPSPort, node.HTTPSPort
	alice, bob := newDeltaChatUserOn(t, relays, node, "Alice"), newDeltaChatUserOn(t, relays, node, "Bob")
	_, aliceChat := alice.importCard(bob.exportCard())
	_, bobChat := bob.importCard(alice.exportCard())
	alice.sendText(aliceChat, "through one port")
	bob.waitForTexts(bobChat, "through one port")

	var info map[string]string
	bob.callMethod(&info, "get_info")
	for _, expected := range []string{"Relay of the test suite", "mailto:operator@relay1.test", "Vostok"} {
		if !strings.Contains(fmt.Sprint(info), expected) {
			t.Errorf("Delta Chat's information lacks %q: %v", expected, info)
		}
	}
	var page string
	if bob.callMethod(&page, "get_connectivity_html"); !strings.Contains(page, "of 1 GiB used") {
		t.Errorf("Delta Chat's connectivity page lacks the quota: %s", page)
	}
}

func runProgram(t *testing.T, name string, arguments ...string) []byte {
	t.Helper()
	command := exec.CommandContext(t.Context(), findProgram(t, name, strings.ToUpper(name)), arguments...)
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", name, err, output, &diagnostics)
	}
	return output
}

func TestCurlSubmitsWithSTARTTLSAndFetches(t *testing.T) {
	relays := startRelayWithAllPorts(t)
	login, path := relays.CreateAccount(0), filepath.Join(t.TempDir(), "message")
	message := relaytest.NewMail(t, login.Address)
	require.NoError(t, os.WriteFile(path, message, 0o600))
	runCurl := func(arguments ...string) []byte {
		return runProgram(t, "curl", append(arguments, "-sSk", "--noproxy", "*", "--ssl-reqd", "--user", login.Address.String()+":"+login.Password)...)
	}
	runCurl("smtp://"+relays.Server(0).Addr(network.SubmissionSTARTTLS).String(),
		"--mail-from", login.Address.String(), "--mail-rcpt", login.Address.String(), "--upload-file", path)
	inbox := "imaps://" + relays.Addr(0, network.IMAP).String() + "/INBOX"
	if found := runCurl(inbox + "?UNSEEN"); string(found) != "* SEARCH 1\r\n" {
		t.Fatalf("curl found %q, expected message 1", found)
	}
	if fetched := runCurl(inbox + "/;MAILINDEX=1"); !bytes.Equal(fetched, message) {
		t.Errorf("curl fetched %q, expected %q", fetched, message)
	}
}

func TestMbsyncSynchronizesInBothDirections(t *testing.T) {
	relays := startRelayWithAllPorts(t)
	login, directory := relays.CreateAccount(0), t.TempDir()
	require.NoError(t, relays.SubmitMail(login, relaytest.NewMail(t, login.Address), login.Address))
	// mbsync trusts a server whose own certificate is in CertificateFile.
	connection, err := relays.Network().DialTLS(t.Context(), relays.Domain(0), network.IMAP)
	require.NoError(t, err)
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: connection.(*tls.Conn).ConnectionState().PeerCertificates[0].Raw})
	connection.Close()
	writeFile := func(name string, content []byte) string {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
		return filepath.Join(directory, name)
	}
	configPath := writeFile("mbsyncrc", fmt.Appendf(nil, `IMAPStore far
Host 127.0.0.1
Port %d
User %s
Pass %s
AuthMechs LOGIN
SSLType IMAPS
CertificateFile %s

MaildirStore near
Inbox %s/inbox

Channel all
Far :far:
Near :near:
Create Near
Expunge Both
SyncState *
`, relays.Addr(0, network.IMAP).Port, login.Address, login.Password, writeFile("relay.pem", certificate), directory))
	runProgram(t, "mbsync", "-c", configPath, "all")
	fetched, err := filepath.Glob(filepath.Join(directory, "inbox", "new", "*"))
	if err != nil || len(fetched) != 1 {
		t.Fatalf("mbsync fetched %v and returned %v, expected one message", fetched, err)
	}

	require.NoError(t, os.Remove(fetched[0]))
	uploaded := relaytest.NewMail(t, login.Address)
	writeFile("inbox/new/1.local", bytes.ReplaceAll(uploaded, []byte("\r\n"), []byte("\n")))
	runProgram(t, "mbsync", "-c", configPath, "all")
	runProgram(t, "mbsync", "-c", configPath, "all")
	_, body, _ := bytes.Cut(uploaded, []byte("\r\n\r\n"))
	if stored := relays.FetchMail(login); len(stored) != 1 || !bytes.HasSuffix(stored[0], body) {
		t.Errorf("the mailbox has %q, expected only the uploaded message", stored)
	}
}
