package cert_test

import (
	"testing"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
)

func TestMergedCertificateStaysParsableAndUsable(t *testing.T) {
	entity, stored := certtest.NewPlainKey(t, "carol@mail.test")
	encryptionKey := entity.Subkeys[0].PublicKey
	for day := range 12 {
		config := newConfig(day, 0)
		config.SignatureNotations = []*packet.Notation{{Name: "padding@example.org", Value: make([]byte, 30_000)}}
		entity.Subkeys = nil
		require.NoError(t, entity.AddEncryptionSubkey(config))
		require.NoError(t, entity.Subkeys[0].Revoke(packet.KeyRetired, "", config))
		stored, _ = mergeCertificates(t, stored, certtest.ParseEntity(t, entity))
	}
	parsed, err := cert.Parse(stored.Bytes())
	require.NoError(t, err)
	if key, err := parsed.SelectEncryptionKey(getDay(20)); err != nil || key.KeyId != encryptionKey.KeyId {
		t.Errorf("encryption key is not %X; error %v", encryptionKey.KeyId, err)
	}
}
