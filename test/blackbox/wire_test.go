//go:build linux

package blackbox

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"

	"github.com/ProtonMail/go-crypto/openpgp/armor"
	"github.com/ProtonMail/go-crypto/openpgp/packet"
	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapclient"
	"github.com/emersion/go-sasl"
	"github.com/emersion/go-smtp"
)

// password is that of every account that the harness itself uses.
const password = "Q7ZK2WMX4JTB6RVC3HNY5DPLGF"

const keyPacketTag, payloadTag = 1, 18

func getDomain(address string) string { return address[strings.IndexByte(address, '@')+1:] }

// formatMail wraps OpenPGP packets in PGP/MIME.
func formatMail(from, messageID string, packets []byte) []byte {
	var text bytes.Buffer
	fmt.Fprintf(&text, `From: <%s>
Date: Fri, 08 Jan 2027 06:00:00 +0000
Message-ID: <%s@localhost>
To: "hidden-recipients": ;
Subject: [...]
MIME-Version: 1.0
Content-Type: multipart/encrypted; protocol="application/pgp-encrypted"; boundary="b"

--b
Content-Type: application/pgp-encrypted

Version: 1

--b
Content-Type: application/octet-stream

`, from, messageID)
	armored := must(armor.Encode(&text, "PGP MESSAGE", nil))
	must(armored.Write(packets))
	mustSucceed(armored.Close())
	text.WriteString("\n\n--b--\n")
	return bytes.ReplaceAll(text.Bytes(), []byte("\n"), []byte("\r\n"))
}

// parseMail returns the OpenPGP packets of a PGP/MIME message.
func parseMail(raw []byte) (packets []*packet.OpaquePacket, err error) {
	block, err := armor.Decode(bytes.NewReader(raw))
	if err != nil {
		return nil, err
	}
	for reader := packet.NewOpaqueReader(block.Body); ; {
		next, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return packets, nil
		}
		if err != nil {
			return nil, err
		}
		packets = append(packets, next)
	}
}

// submitter sends mail as one account, and reconnects after each failure.
type submitter struct {
	network *localNetwork
	address string
	session *smtp.Client
}

func (s *submitter) submit(recipients []string, mail []byte) (err error) {
	if s.session == nil {
		connection, dialErr := s.network.dialTLS(getDomain(s.address), "submission")
		if dialErr != nil {
			return dialErr
		}
		s.session = smtp.NewClient(connection)
		err = s.session.Auth(sasl.NewPlainClient("", s.address, password))
	}
	if err == nil {
		err = s.session.SendMail(s.address, recipients, bytes.NewReader(mail))
	}
	if err != nil {
		_ = s.session.Close() // The connection is already broken.
		s.session = nil
	}
	return err
}

// fetchMail calls onMessage for each message of address above afterUID, in order.
func (n *localNetwork) fetchMail(address string, afterUID uint32, onMessage func(uid uint32, raw []byte)) (uidValidity uint32, err error) {
	connection, err := n.dialTLS(getDomain(address), "imap")
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	session := imapclient.New(connection, nil)
	if err := session.Login(address, password).Wait(); err != nil {
		return 0, err
	}
	mailbox, err := session.Select("INBOX", nil).Wait()
	if err != nil {
		return 0, err
	}
	section := &imap.FetchItemBodySection{Peek: true}
	options := &imap.FetchOptions{UID: true, BodySection: []*imap.FetchItemBodySection{section}}
	messages, err := session.Fetch(imap.UIDSet{{Start: imap.UID(afterUID + 1)}}, options).Collect()
	if err != nil {
		return 0, err
	}
	for _, message := range messages {
		if uint32(message.UID) > afterUID {
			onMessage(uint32(message.UID), message.FindBodySection(section))
		}
	}
	return mailbox.UIDValidity, nil
}

// apiClient calls the HTTPS API as one account.
type apiClient struct {
	address string
	client  http.Client
}

func (n *localNetwork) newAPIClient(address string) *apiClient {
	dial := func(context.Context, string, string) (net.Conn, error) { return n.dialTLS(getDomain(address), "https") }
	return &apiClient{address, http.Client{Transport: &http.Transport{DialTLSContext: dial}}}
}

// call treats a conflict as a success, since its body has the current state.
func (c *apiClient) call(method, path string, body, result any) error {
	request := must(http.NewRequest(method, "https://"+getDomain(c.address)+"/vostok/v1"+path, bytes.NewReader(must(json.Marshal(body)))))
	request.SetBasicAuth(c.address, password)
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return err
	case response.StatusCode >= 300 && response.StatusCode != http.StatusConflict:
		return fmt.Errorf("%s %s as %s: %s: %s", method, path, c.address, response.Status, content)
	case result == nil:
		return nil
	}
	return json.Unmarshal(content, result)
}

// callUntilAnswered repeats a request, as the protocol permits for every one.
func (c *apiClient) callUntilAnswered(method, path string, body, result any) error {
	return waitUntil(func() error { return c.call(method, path, body, result) })
}

func (n *localNetwork) createAccount(address string) error {
	api := n.newAPIClient(address)
	defer api.client.CloseIdleConnections()
	return api.callUntilAnswered(http.MethodPut, "/account", struct{}{}, nil)
}
