package record

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"testing"

	"pgregory.net/rapid"
)

func TestSealedRecordOpensOnlyUnchanged(t *testing.T) {
	signer, encryptionKey := NewSigner([32]byte{1}), [32]byte{2}
	rapid.Check(t, func(t *rapid.T) {
		plaintext := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, paddingMarker}), 0, 600).Draw(t, "plaintext")
		sealed, err := signer.Seal(encryptionKey, rapid.Uint64Range(1, 1<<63).Draw(t, "sequence"), plaintext)
		if err != nil {
			t.Fatal(err)
		}
		if opened, err := sealed.Open(signer.Key(), encryptionKey); err != nil || !bytes.Equal(opened, plaintext) {
			t.Fatalf("Open returned %x, %v; expected %x", opened, err, plaintext)
		}
		if _, err := sealed.Open(signer.Key(), [32]byte{3}); err == nil {
			t.Fatal("record opens with another encryption key")
		}
		key := signer.Key()
		switch rapid.IntRange(0, 3).Draw(t, "field") {
		case 0:
			sealed.Sequence++
		case 1:
			sealed.Ciphertext[rapid.IntRange(0, len(sealed.Ciphertext)-1).Draw(t, "index")] ^= 1
		case 2:
			sealed.Signature[rapid.IntRange(0, len(sealed.Signature)-1).Draw(t, "index")] ^= 1
		case 3:
			key = NewSigner([32]byte{4}).Key()
		}
		if sealed.Verify(key) == nil {
			t.Fatal("altered record verifies")
		}
	})
}

// Earlier releases verify with crypto/ed25519. The key of small order has signatures that verifiers disagree on.
func TestSignaturesAgreeWithTheStandardLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seed := [32]byte(rapid.SliceOfN(rapid.Byte(), 32, 32).Draw(t, "seed"))
		signer := NewSigner(seed)
		sealed, err := signer.Seal(seed, 1, nil)
		if expected := ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), sealed.buildSignedMessage()); err != nil || !bytes.Equal(sealed.Signature, expected) {
			t.Fatalf("the signature is %x, %v; expected %x", sealed.Signature, err, expected)
		}
		smallOrderPoints := rapid.SampledFrom([]Key{{}, {1}, {31: 0x80}, {0: 1, 31: 0x80}})
		key, point := smallOrderPoints.Draw(t, "key"), smallOrderPoints.Draw(t, "point")
		sealed.Signature = append(point[:], make([]byte, 32)...)
		if isValid, expected := sealed.Verify(key) == nil, ed25519.Verify(key[:], sealed.buildSignedMessage(), sealed.Signature); isValid != expected {
			t.Fatalf("the validity of %x under %x is %t, expected %t", sealed.Signature, key, isValid, expected)
		}
	})
}

func TestSizeLimit(t *testing.T) {
	signer := NewSigner([32]byte{1})
	if sealed, err := signer.Seal([32]byte{}, 1, make([]byte, MaxPlaintextSize)); err != nil || len(sealed.Ciphertext) != MaxCiphertextSize {
		t.Errorf("largest record has %d bytes, %v; expected %d", len(sealed.Ciphertext), err, MaxCiphertextSize)
	}
	if _, err := signer.Seal([32]byte{}, 1, make([]byte, MaxPlaintextSize+1)); err == nil {
		t.Error("record past the limit was sealed")
	}
}

// FuzzOpen signs its input, so that it reaches the code behind the signature check.
func FuzzOpen(f *testing.F) {
	signer := NewSigner([32]byte{1})
	valid, err := signer.Seal([32]byte{}, 1, []byte("content"))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(valid.Ciphertext[:headerSize])
	f.Add([]byte(`"` + signer.Key().String() + `"`))
	f.Fuzz(func(t *testing.T, input []byte) {
		var key Key
		if json.Unmarshal(input, &key) == nil {
			if parsed, err := ParseKey(key.String()); err != nil || parsed != key {
				t.Fatalf("key %s parses as %s, %v", key, parsed, err)
			}
		}
		forged := Record{Sequence: 1, Ciphertext: input}
		forged.Signature = ed25519.Sign(signer.private, forged.buildSignedMessage())
		if plaintext, err := forged.Open(signer.Key(), [32]byte{9}); err == nil {
			t.Fatalf("ciphertext made without the key opens as %x", plaintext)
		}
	})
}
