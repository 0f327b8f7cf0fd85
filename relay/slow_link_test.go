package relay_test

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/listener"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/relay"
)

// slowConnection takes the time of a link of 250 kbit/s, at which 25 MB need 800 s.
type slowConnection struct{ net.Conn }

const slowByteTime = 32 * time.Microsecond

func (c slowConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	time.Sleep(time.Duration(count) * slowByteTime)
	return count, err
}

func (c slowConnection) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * slowByteTime)
	return c.Conn.Write(data)
}

// startRelayOnSlowLinks returns the function that connects to a relay without sockets.
// The relay's only network has no other relay.
func startRelayOnSlowLinks(t *testing.T) (dial func(network.Service) net.Conn) {
	authority, err := testnet.NewAuthority()
	require.NoError(t, err)
	initOptions := relay.InitOptions{Domain: "relay1.test"}
	initOptions.CertificatePEM, initOptions.KeyPEM, err = authority.Issue(initOptions.Domain)
	require.NoError(t, err)
	config, err := relay.Init(filepath.Join(t.TempDir(), "relay"), initOptions)
	require.NoError(t, err)
	file := network.File{CAFile: filepath.Join(t.TempDir(), "ca.pem")}
	require.NoError(t, os.WriteFile(file.CAFile, authority.CertificatePEM(), 0o600))
	options := relay.Options{FS: vfs.NewMem(), DisableAdminSocket: true, Listeners: map[network.Service]net.Listener{}}
	options.Network, err = network.FromFile(file)
	require.NoError(t, err)
	queues := map[network.Service]*listener.Queue{}
	for _, service := range network.Services() {
		queues[service] = listener.NewQueue(&net.TCPAddr{})
		options.Listeners[service] = queues[service].Attach()
	}
	relay, err := relay.Start(context.Background(), config, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, relay.Close()) })
	return func(service network.Service) net.Conn {
		local, remote := net.Pipe()
		t.Cleanup(func() { local.Close() })
		queues[service].Offer(remote)
		return tls.Client(slowConnection{local}, options.Network.TLSConfig(initOptions.Domain))
	}
}

func TestTimeoutsMeasureProgressOnEachPort(t *testing.T) {
	t.Parallel()
	realTime := time.Now().Round(0)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(realTime)) // Certificates are not valid at the start of virtual time.
		dial, login := startRelayOnSlowLinks(t), api.Credentials{Address: "slow@relay1.test", Password: rand.Text()}
		var connection net.Conn
		var reader *bufio.Reader
		connect := func(service network.Service) {
			connection = dial(service)
			reader = bufio.NewReader(connection)
		}
		exchange := func(request, expectedPrefix string) (byteCount int) {
			t.Helper()
			_, err := io.WriteString(connection, request)
			for line := ""; !strings.HasPrefix(line, expectedPrefix); byteCount += len(line) {
				previous := line
				if err == nil {
					line, err = reader.ReadString('\n')
				}
				if err != nil {
					t.Fatalf("expected %q, got %q and %v", expectedPrefix, previous, err)
				}
			}
			return byteCount
		}
		buildMessage := func(id string) string {
			const payloadBytes = 18_500_000
			payload := append(binary.BigEndian.AppendUint32([]byte{0xd2, 0xff}, payloadBytes), make([]byte, payloadBytes)...)
			return string(pgpmime.Envelope{From: login.Address, MessageID: id, KeyPackets: [][]byte{{0xc1, 1, 3}}, Payload: payload}.Encode())
		}

		connect(network.Submission)
		exchange("", "220")
		exchange("EHLO client\r\nAUTH PLAIN "+base64.StdEncoding.EncodeToString([]byte("\x00"+login.Address.String()+"\x00"+login.Password))+"\r\n", "235")
		exchange(fmt.Sprintf("MAIL FROM:<%s>\r\nRCPT TO:<%[1]s>\r\nDATA\r\n", login.Address), "354")
		exchange(buildMessage("first")+".\r\n", "250")
		exchange(fmt.Sprintf("MAIL FROM:<%s>\r\nRCPT TO:<%[1]s>\r\nDATA\r\n", login.Address), "354")
		if _, err := reader.ReadByte(); err == nil {
			t.Error("a stalled transfer got a reply, expected the end of its connection")
		}

		connect(network.IMAP)
		exchange("", "* OK")
		exchange(fmt.Sprintf("a LOGIN %s %s\r\n", login.Address, login.Password), "a OK")
		appended := buildMessage("second")
		exchange(fmt.Sprintf("b APPEND INBOX {%d+}\r\n%s\r\n", len(appended), appended), "b OK")
		exchange("c SELECT INBOX\r\n", "c OK")
		if byteCount := exchange("d FETCH 1:2 BODY.PEEK[]\r\n", "d OK"); byteCount < 2*25_000_000 {
			t.Errorf("fetched %d bytes, expected two messages of 25 MB", byteCount)
		}

		connect(network.HTTPS)
		body := `{"operations":[]}` + strings.Repeat(" ", 16_000_000)
		exchange(fmt.Sprintf("POST %s HTTP/1.1\r\nHost: relay1.test\r\nAuthorization: Basic %s\r\nContent-Length: %d\r\n\r\n%s", api.PathRecordExchange,
			base64.StdEncoding.EncodeToString([]byte(login.Address.String()+":"+login.Password)), len(body), body), "HTTP/1.1 200")

		// A client that fails at a write error gets each refusal.
		for status, credentials := range map[string]string{"401": "none", "429": login.Address.String() + ":" + login.Password} {
			connect(network.HTTPS)
			exchange(fmt.Sprintf("PUT %s HTTP/1.1\r\nHost: relay1.test\r\nAuthorization: Basic %s\r\nContent-Length: 1000000\r\n\r\n",
				api.PathUploads, base64.StdEncoding.EncodeToString([]byte(credentials))), "HTTP/1.1 "+status)
			go func(unread io.Reader) { _, _ = io.Copy(io.Discard, unread) }(reader)
			if _, err := io.WriteString(connection, body[:1_000_000]); err != nil {
				t.Errorf("the body of a request that was refused with %s: %v", status, err)
			}
		}
		time.Sleep(time.Second) // net/http lingers before it closes a connection.
	})
}
