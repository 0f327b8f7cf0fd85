package engine

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
	openpgp "github.com/ProtonMail/go-crypto/openpgp/v2"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/client/outgoing"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
)

func TestOlderMessageDoesNotRollBackAnAddressOrAName(t *testing.T) {
	d := newOfflineDevice(t)
	carol, certificate := certtest.NewPlainKey(t, "carol@mail.test")
	// Each call of encryptPackets draws a new outer Message-ID and Date, as a replay can.
	signMail := func(from string, age time.Duration) []byte {
		content := append(pgpmime.AppendAutocryptHeader(nil, "carol@mail.test", certificate.Bytes()), "From: "+from+"\r\n\r\ntext"...)
		var signature bytes.Buffer
		config := &packet.Config{Time: func() time.Time { return time.Now().Add(-age) }}
		require.NoError(t, openpgp.DetachSign(&signature, []*openpgp.Entity{carol}, bytes.NewReader(content), config))
		return slices.Concat(pgpmime.NewLiteralPacket(content), signature.Bytes())
	}
	expectContact := func(raw []byte, expected string) {
		t.Helper()
		d.receiveMail(raw)
		contact, err := d.GetContact(certificate.Fingerprint())
		if actual := fmt.Sprint(contact.Name, contact.Addresses); err != nil || actual != expected {
			t.Errorf("contact is %s, expected %s; error %v", actual, expected, err)
		}
	}
	old := signMail("Craol <carol@old.test>", time.Hour)
	expectContact(d.encryptPackets(old), "Craol[carol@old.test]")
	stale, err := profile.Read(d.Profile, func(tx *store.Tx) (outgoing.SyncedContact, error) {
		contact, _, err := tx.GetContact(certificate.Fingerprint())
		return outgoing.NewSyncedContact(contact), err
	})
	stale.LastSeen = time.Now().Add(time.Minute)
	encoded, encodeErr := json.Marshal([]outgoing.SyncedContact{stale})
	require.NoError(t, errors.Join(err, encodeErr))
	for _, raw := range [][]byte{d.encryptPackets(signMail("Carol <carol@new.test>", time.Minute)), d.encryptPackets(old), d.buildContactSync(d.user, encoded)} {
		expectContact(raw, "Carol[carol@new.test]")
	}
	expectContact(d.encryptPackets(signMail("Carol <carol@fast.test>", -1000*time.Hour)), "Carol[carol@fast.test]")
	d.Clock.Jump(time.Hour)
	expectContact(d.encryptPackets(signMail("Carol <carol@last.test>", -time.Hour)), "Carol[carol@last.test]")
}
