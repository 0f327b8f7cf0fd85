package cert_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
	openpgp "github.com/ProtonMail/go-crypto/openpgp/v2"

	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
)

func FuzzParseRecipientEqualsTheFullParser(f *testing.F) {
	user := certtest.NewUser(f, "alice@relay1.test")
	_, plain := certtest.NewPlainKey(f, "carol@mail.test")
	f.Add(user.Certificate.Bytes())
	f.Add(user.Certificate.CompactBytes())
	f.Add(takePackets(f, user.Certificate.Bytes(), 2))
	f.Add(plain.Bytes())
	config, farFuture := &packet.Config{Algorithm: packet.PubKeyAlgoEdDSA}, time.Unix(1<<40, 0)
	for _, edit := range []func(*openpgp.Entity) error{
		func(*openpgp.Entity) error { return nil },
		func(entity *openpgp.Entity) error { return entity.Revoke(packet.KeyCompromised, "", nil) },
		func(entity *openpgp.Entity) error { return entity.Subkeys[0].Revoke(packet.KeyCompromised, "", nil) },
		func(entity *openpgp.Entity) error { return entity.AddEncryptionSubkey(config) },
		func(entity *openpgp.Entity) error {
			entity.Subkeys = nil
			return entity.AddEncryptionSubkey(&packet.Config{Algorithm: packet.PubKeyAlgoEdDSA, KeyLifetimeSecs: 60})
		},
		func(entity *openpgp.Entity) error { entity.Subkeys = nil; return entity.AddSigningSubkey(config) },
	} {
		entity, _ := certtest.NewPlainKey(f, "carol@mail.test")
		direct := &packet.Signature{
			Version: 4, SigType: packet.SigTypeDirectSignature, PubKeyAlgo: entity.PrimaryKey.PubKeyAlgo, Hash: config.Hash(),
			CreationTime: entity.PrimaryKey.CreationTime, IssuerKeyId: &entity.PrimaryKey.KeyId, SEIPDv1: true, SEIPDv2: true,
		}
		if err := errors.Join(direct.SignDirectKeyBinding(entity.PrimaryKey, entity.PrivateKey, nil), edit(entity)); err != nil {
			f.Fatal(err)
		}
		entity.DirectSignatures = append(entity.DirectSignatures, packet.NewVerifiableSig(direct))
		f.Add(certtest.ParseEntity(f, entity).Bytes())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = cert.ParseRecipient(data) // Damaged data must not cause a panic.
		parsed, err := cert.ParseTrusted(data)
		if err != nil {
			return
		}
		expected, expectedErr := parsed.GetRecipient()
		actual, err := cert.ParseRecipient(parsed.Bytes())
		if (err == nil) != (expectedErr == nil) {
			t.Fatalf("error is %v, expected %v", err, expectedErr)
		}
		if err == nil && (!bytes.Equal(actual.Key.Fingerprint, expected.Key.Fingerprint) || (actual.CheckExpiry(farFuture) == nil) != (expected.CheckExpiry(farFuture) == nil) || actual.SupportsSEIPDv2 != parsed.SupportsSEIPDv2()) {
			t.Fatalf("recipient is %+v, expected key %X and SEIPD v2 %t", actual, expected.Key.Fingerprint, parsed.SupportsSEIPDv2())
		}
	})
}
