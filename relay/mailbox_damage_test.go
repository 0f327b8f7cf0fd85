package relay_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/relay/relaytest"
)

// flipStoredByte damages the stored copy of marker in the files of a running relay.
func flipStoredByte(t *testing.T, directory string, marker []byte) {
	paths, err := filepath.Glob(filepath.Join(directory, "store", "segments", "*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if index := bytes.Index(content, marker); err == nil && index >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{^marker[0]}, int64(index))
			require.NoError(t, err)
			require.NoError(t, file.Close())
			return
		}
	}
	t.Fatalf("no file has %q", marker)
}

// submitDamagedMail stores a small and a large message on the first relay, and damages both.
func submitDamagedMail(t *testing.T, relays *relaytest.Network, sender api.Credentials, recipient address.Address) {
	random := rand.NewChaCha8([32]byte{})
	for _, size := range []int{1000, 600_000} {
		payload := make([]byte, size)
		_, _ = random.Read(payload) // It never fails.
		payload = append(binary.BigEndian.AppendUint32([]byte{0xd2, 0xff}, uint32(size)), payload...)
		raw := pgpmime.Envelope{From: sender.Address, MessageID: pgpmime.NewMessageID(), KeyPackets: [][]byte{{0xc1, 1, 3}}, Payload: payload}.Encode()
		require.NoError(t, relays.SubmitMail(sender, raw, recipient))
		flipStoredByte(t, relays.Config(0).Directory, raw[len(raw)-400:][:16])
	}
}

func TestDamagedBodiesBlockNeitherTheirMailboxNorItsDrain(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	sender, owner, target := relays.CreateAccount(0), relays.CreateAccount(0), relays.CreateAccount(1)
	submitDamagedMail(t, relays, sender, owner.Address)
	intact := relaytest.NewMail(t, sender.Address)
	require.NoError(t, relays.SubmitMail(sender, intact, owner.Address))

	// The first reader of the large message finds the damage only after its length is sent.
	fetched, err := relaytest.FetchMail(t.Context(), relays.Network(), owner)
	if err != nil {
		fetched = relays.FetchMail(owner)
	}
	if len(fetched) != 3 || !bytes.Contains(fetched[0], []byte("has damaged")) || !bytes.Contains(fetched[1], []byte("has damaged")) || !bytes.Equal(fetched[2], intact) {
		t.Fatalf("the mailbox has %.60q, expected two notices and the intact message", fetched)
	}
	_, err = relays.API().PutDrain(t.Context(), owner, api.DrainRequest{ForwardTo: []address.Address{target.Address}, Version: 1})
	require.NoError(t, err)
	relays.WaitUntil("the intact message is forwarded", func() bool {
		relays.Clock().Jump(time.Second)
		return len(relays.FetchMail(target)) == 1
	})
}

func TestOneSyncFetchesTheMailBehindDamagedBodies(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	createDevice := func() *client.Client {
		device, err := client.Create(t.Context(), filepath.Join(t.TempDir(), "profile"), relays.Domain(0), client.Options{Network: relays.Network()})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, device.Close()) })
		return device
	}
	sender, recipient := createDevice(), createDevice()
	card, err := recipient.ExportContact()
	require.NoError(t, err)
	imported, err := sender.ImportContacts(bytes.NewReader(card))
	require.NoError(t, err)
	submitDamagedMail(t, relays, relays.CreateAccount(0), imported.Contacts[0].Addresses[0])
	_, err = sender.Send(t.Context(), imported.Contacts[0].Fingerprint, "intact")
	require.NoError(t, err)

	require.NoError(t, recipient.Sync(t.Context()))
	if messages, err := recipient.ListMessages(client.MessageQuery{}); err != nil || len(messages) != 1 || messages[0].Text != "intact" {
		t.Fatalf("the device has %+v and the error %v, expected the intact message", messages, err)
	}
}
