package intake

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/store"
)

const joinRequest = "From: <a@origin.test>\r\nMessage-ID: <1@localhost>\r\nSecure-Join: vc-request\r\n" +
	"Content-Type: multipart/mixed; boundary=\"part\"\r\n\r\n--part\r\nContent-Type: text/plain; charset=utf-8\r\n\r\n" +
	"Secure-Join: vc-request\r\n\r\n--part--\r\n"

func encodeEncrypted(from address.Address, payloadBytes int) string {
	payload := append(binary.BigEndian.AppendUint32([]byte{0xD2, 255}, uint32(payloadBytes)), make([]byte, payloadBytes)...)
	return string(pgpmime.Envelope{From: from, MessageID: "1", KeyPackets: [][]byte{{0xC1, 1, 6}}, Payload: payload}.Encode())
}

func TestInboundMailIsJudgedAsOnStockRelays(t *testing.T) {
	database, err := store.Open("store", store.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = database.Close() })
	key, err := mailauth.GenerateKey()
	if err != nil {
		t.Fatal(err)
	}
	records := map[string]string{}
	signMessage := func(domain, message string) string {
		signer, err := mailauth.NewSigner(domain, "opendkim", key)
		if err != nil {
			t.Fatal(err)
		}
		name, value := signer.GetRecord()
		records[name] = value
		signature, err := signer.Sign([]byte(message))
		if err != nil {
			t.Fatal(err)
		}
		return signature + message
	}
	lookupTXT := func(_ context.Context, name string) ([]string, error) {
		if record, found := records[name]; found {
			return []string{record}, nil
		}
		return nil, &net.DNSError{IsNotFound: true}
	}
	large := encodeEncrypted("a@origin.test", 3*store.ChunkBytes)
	for name, test := range map[string]struct {
		data         string
		expectedCode int
	}{
		"large":                    {signMessage("origin.test", large), 0},
		"large and changed":        {strings.Replace(signMessage("origin.test", large), "AAAAAAAA\r\nAAAAAAAA", "AAAAAAAA\r\nBBBBBBBB", 1), 554},
		"large cleartext":          {signMessage("origin.test", "From: a@origin.test\r\n\r\n"+strings.Repeat("text\r\n", store.ChunkBytes)), 523},
		"join request":             {signMessage("origin.test", joinRequest), 0},
		"unsigned join request":    {joinRequest, 554},
		"join request with text":   {signMessage("origin.test", strings.Replace(joinRequest, "\r\n\r\n--part--", "\r\nspam\r\n--part--", 1)), 523},
		"join request with a part": {signMessage("origin.test", strings.Replace(joinRequest, "--part--", "--part\r\n\r\nspam\r\n--part--", 1)), 523},
		"relay with an underscore": {signMessage("_test.origin.test", encodeEncrypted("a@_test.origin.test", 9)), 0},
		"relay without a domain":   {encodeEncrypted("a@[192.0.2.1]", 9), 0},
		"cleartext from a literal": {"From: a@[192.0.2.1]\r\n\r\ntext\r\n", 523},
	} {
		t.Run(name, func(t *testing.T) {
			received, err := ReadMessage(t.Context(), database, strings.NewReader(test.data))
			if err != nil || received.HasBody() != (len(test.data) > store.ChunkBytes) {
				t.Fatalf("ReadMessage of %d bytes returned body %v and %v", len(test.data), received.Body, err)
			}
			received.Recipients = []address.Address{"b@local.test"}
			message, refusal := CheckInboundBody(t.Context(), database, received, lookupTXT)
			if (refusal == nil) != (test.expectedCode == 0) || refusal != nil && refusal.Code != test.expectedCode {
				t.Fatalf("refusal is %v, expected code %d", refusal, test.expectedCode)
			}
			inMemory, _ := CheckInbound(t.Context(), envelope.Envelope{Data: []byte(test.data), Recipients: received.Recipients}, lookupTXT)
			if refusal == nil && (!bytes.Equal(message.DeduplicationKey, inMemory.DeduplicationKey) || !slices.Equal(message.Recipients, received.Recipients)) {
				t.Errorf("message has key %x and recipients %v, expected %x and %v", message.DeduplicationKey, message.Recipients, inMemory.DeduplicationKey, received.Recipients)
			}
		})
	}
}
