package cert_test

import (
	"bytes"
	"crypto"
	"errors"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"crypto/dsa" //nolint:staticcheck // The test needs a key that must be refused.

	"github.com/ProtonMail/go-crypto/openpgp/elgamal"
	"github.com/ProtonMail/go-crypto/openpgp/packet"
	openpgp "github.com/ProtonMail/go-crypto/openpgp/v2"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgppacket"
)

const secondsPerDay = 86400

func getDay(day int) time.Time { return time.Unix(version+int64(day)*secondsPerDay, 0) }

// newConfig makes keys and signatures on a day. A lifetime of 0 days is unlimited.
func newConfig(day, lifetimeDays int) *packet.Config {
	return &packet.Config{
		Algorithm: packet.PubKeyAlgoEdDSA, Time: func() time.Time { return getDay(day) }, KeyLifetimeSecs: uint32(lifetimeDays * secondsPerDay),
	}
}

func TestRotatingSubkeysLeaveThePermanentOne(t *testing.T) {
	entity, stored := certtest.NewPlainKey(t, "carol@mail.test")
	permanent := entity.Subkeys[0].PublicKey
	for rotation := range 20 {
		entity.Subkeys = nil
		require.NoError(t, entity.AddEncryptionSubkey(newConfig(5*rotation, 10)))
		stored, _ = mergeCertificates(t, stored, certtest.ParseEntity(t, entity))
	}
	for day, expected := range map[int]*packet.PublicKey{96: entity.Subkeys[0].PublicKey, 105: permanent, -3650: permanent} {
		if key, err := stored.SelectEncryptionKey(getDay(day)); err != nil || key.KeyId != expected.KeyId {
			t.Errorf("day %d: key is not %X; error %v", day, expected.KeyId, err)
		}
	}
	if recipient, err := cert.ParseRecipient(stored.Bytes()); err != nil || recipient.Key.KeyId != permanent.KeyId {
		t.Errorf("updates do not use the permanent key; error %v", err)
	}
}

func TestExpiredKeyNeitherEncryptsNorSigns(t *testing.T) {
	entity, err := openpgp.NewEntity("", "", "carol@mail.test", newConfig(0, 10))
	require.NoError(t, err)
	parsed := certtest.ParseEntity(t, entity)
	recipient, err := cert.ParseRecipient(parsed.Bytes())
	require.NoError(t, err)
	for day, expected := range map[int]error{9: nil, 10: cert.ErrExpired} {
		_, encryptionError := parsed.SelectEncryptionKey(getDay(day))
		_, signingError := parsed.FindSigningKey(&packet.Signature{IssuerKeyId: &entity.PrimaryKey.KeyId, CreationTime: getDay(day)})
		for _, err := range []error{encryptionError, signingError, recipient.CheckExpiry(getDay(day))} {
			if !errors.Is(err, expected) {
				t.Errorf("day %d: error is %v, expected %v", day, err, expected)
			}
		}
	}
}

func TestOnlyARetiredKeyKeepsEarlierSignatures(t *testing.T) {
	entity, stored := certtest.NewPlainKey(t, "carol@mail.test")
	for _, step := range []struct {
		reason   packet.ReasonForRevocation
		expected error
	}{{packet.KeyRetired, nil}, {packet.KeyCompromised, cert.ErrRevoked}, {packet.KeySuperseded, cert.ErrRevoked}} {
		entity.Revocations = nil
		require.NoError(t, entity.Revoke(step.reason, "", newConfig(10, 0)))
		stored, _ = mergeCertificates(t, stored, certtest.ParseEntity(t, entity))
		for day, expected := range map[int]error{9: step.expected, 11: cert.ErrRevoked} {
			if _, err := stored.FindSigningKey(&packet.Signature{IssuerKeyId: &entity.PrimaryKey.KeyId, CreationTime: getDay(day)}); !errors.Is(err, expected) {
				t.Errorf("reason %d, day %d: error is %v, expected %v", step.reason, day, err, expected)
			}
		}
	}
}

func TestPaddedKeyCopiesChangeNothing(t *testing.T) {
	entity, _ := certtest.NewPlainKey(t, "carol@mail.test")
	require.NoError(t, errors.Join(entity.AddSigningSubkey(newConfig(1, 0)), entity.AddEncryptionSubkey(newConfig(2, 0))))
	original := certtest.ParseEntity(t, entity)
	require.NoError(t, entity.Subkeys[2].Revoke(packet.KeyCompromised, "", newConfig(3, 0)))
	stored := certtest.ParseEntity(t, entity)
	for paddingSize := range 10 {
		var padded []byte
		for rest := original.Bytes(); len(rest) > 0; {
			next, remaining, err := pgppacket.Cut(rest)
			require.NoError(t, err)
			if rest = remaining; next.Tag == pgppacket.TagPublicKey || next.Tag == pgppacket.TagPublicSubkey {
				next.Body = slices.Concat(next.Body, make([]byte, paddingSize))
			}
			padded = pgppacket.Append(padded, next.Tag, next.Body)
		}
		parsed, err := cert.Parse(padded)
		require.NoError(t, err)
		if _, changed := mergeCertificates(t, stored, parsed); changed || !bytes.Equal(parsed.Bytes(), original.Bytes()) {
			t.Fatalf("%d bytes of padding changed the certificate", paddingSize)
		}
	}
	if key, err := stored.SelectEncryptionKey(getDay(4)); err != nil || key.KeyId != entity.Subkeys[0].PublicKey.KeyId {
		t.Errorf("the key is not the unrevoked one; error %v", err)
	}
}

func TestObsoleteAlgorithmsAreRefused(t *testing.T) {
	large := new(big.Int).SetBit(big.NewInt(1), 8*1400, 1)
	var encoded bytes.Buffer
	require.NoError(t, packet.NewDSAPublicKey(getDay(0), &dsa.PublicKey{Parameters: dsa.Parameters{P: large, Q: large, G: big.NewInt(3)}, Y: big.NewInt(5)}).Serialize(&encoded))
	if _, err := cert.Parse(encoded.Bytes()); err == nil || !strings.Contains(err.Error(), "DSA") {
		t.Errorf("error for a DSA key is %v", err)
	}

	entity, original := certtest.NewPlainKey(t, "carol@mail.test")
	subkey := packet.NewElGamalPublicKey(getDay(1), &elgamal.PublicKey{P: large, G: big.NewInt(3), Y: big.NewInt(5)})
	subkey.IsSubkey = true
	binding := &packet.Signature{
		Version: 4, SigType: packet.SigTypeSubkeyBinding, PubKeyAlgo: packet.PubKeyAlgoEdDSA, Hash: crypto.SHA256, CreationTime: getDay(1),
		IssuerKeyId: &entity.PrimaryKey.KeyId, FlagsValid: true, FlagEncryptCommunications: true,
	}
	extended := bytes.NewBuffer(slices.Clone(original.Bytes()))
	require.NoError(t, errors.Join(binding.SignKey(subkey, entity.PrivateKey, nil), subkey.Serialize(extended), binding.Serialize(extended)))
	// An earlier release stored such subkeys.
	if recipient, err := cert.ParseRecipient(extended.Bytes()); err != nil || recipient.Key.KeyId != entity.Subkeys[0].PublicKey.KeyId {
		t.Errorf("the ElGamal subkey was selected; error %v", err)
	}
}

func TestCertificatesShareABudget(t *testing.T) {
	encoded, budget := certtest.NewUser(t, "alice@relay1.test").Certificate.Bytes(), cert.Budget(5)
	for _, expected := range []error{nil, cert.ErrBudgetExceeded} {
		if _, err := cert.ParseWithin(encoded, &budget); !errors.Is(err, expected) {
			t.Errorf("error is %v, expected %v", err, expected)
		}
	}
}
