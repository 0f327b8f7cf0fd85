package cert_test

import (
	"bytes"
	"crypto"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
	openpgp "github.com/ProtonMail/go-crypto/openpgp/v2"
	"pgregory.net/rapid"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgppacket"
)

const version = certtest.InitialVersion

// takePackets returns the first count packets of data.
func takePackets(t testing.TB, data []byte, count int) []byte {
	t.Helper()
	rest := data
	for range count {
		var err error
		if _, rest, err = pgppacket.Cut(rest); err != nil {
			t.Fatal(err)
		}
	}
	return slices.Clone(data[:len(data)-len(rest)])
}

// addDirectSignature signs an arbitrary relay list notation, as another
// implementation might. An empty value omits the notation.
func addDirectSignature(t *testing.T, entity *openpgp.Entity, creationTime int64, value string) *cert.Certificate {
	t.Helper()
	direct := &packet.Signature{
		Version: entity.PrimaryKey.Version, SigType: packet.SigTypeDirectSignature, PubKeyAlgo: entity.PrimaryKey.PubKeyAlgo,
		Hash: crypto.SHA256, CreationTime: time.Unix(creationTime, 0), IssuerKeyId: &entity.PrimaryKey.KeyId,
	}
	if value != "" {
		direct.Notations = []*packet.Notation{{Name: "relays@chatmail.at", Value: []byte(value), IsHumanReadable: true}}
	}
	if err := direct.SignDirectKeyBinding(entity.PrimaryKey, entity.PrivateKey, nil); err != nil {
		t.Fatal(err)
	}
	entity.DirectSignatures = []*packet.VerifiableSignature{packet.NewVerifiableSig(direct)}
	return certtest.ParseEntity(t, entity)
}

func mergeCertificates(t certtest.Failer, stored, incoming *cert.Certificate) (*cert.Certificate, bool) {
	t.Helper()
	result, changed, err := cert.Merge(stored, incoming)
	if err != nil {
		t.Fatal(err)
	}
	return result, changed
}

// A change of these values changes every account's key, or makes devices with
// different program versions disagree about the bytes of one list version.
func TestIdentityAndCertificateMatchVectors(t *testing.T) {
	user := certtest.NewUser(t, "alice@relay1.test")
	actual := fmt.Sprintf("%s %x %x", user.Identity.Fingerprint(), sha256.Sum256(user.Certificate.Bytes()), user.Identity.DeriveSecret("label"))
	const expected = "192703AF2605A62C38B2170C4D2F9EE14A645ED6 " +
		"d71bf7c8829cacc9a61794fabdc57e0dfa0f74dcc82f62fa0bdbe82cbad7b3ac " +
		"5cbb97c816161c8f87859fa7834385403227208a56aa1df515a19e271686d4cd"
	if actual != expected {
		t.Errorf("fingerprint, certificate digest and secret are %s", actual)
	}
}

func TestCertifyIsReproducibleAndParses(t *testing.T) {
	user := certtest.NewUser(t, "alice@relay1.test")
	sibling, err := cert.ParseIdentity(user.Identity.Marshal())
	if err != nil {
		t.Fatal(err)
	}
	list := cert.RelayList{Addresses: []address.Address{"b@relay2.test", "a@relay1.test"}, Version: 1<<32 - 1}
	notations := cert.Notations{Locator: []byte{0, 1, 2}, Flagged: []address.Address{"a@relay1.test", "c@relay3.test"}, Salt: 7}
	first, firstError := user.Identity.Certify(list, notations)
	second, secondError := sibling.Certify(list, notations)
	if firstError != nil || secondError != nil || !bytes.Equal(first.Bytes(), second.Bytes()) {
		t.Fatalf("devices made different certificates; errors %v, %v", firstError, secondError)
	}
	for _, encoded := range [][]byte{first.Bytes(), first.CompactBytes()} {
		parsed, err := cert.Parse(encoded)
		if err != nil {
			t.Fatal(err)
		}
		if !parsed.RelayList().Equal(list) || !bytes.Equal(parsed.Locator(), []byte{0, 1, 2}) || !bytes.Equal(parsed.Bytes(), encoded) ||
			parsed.Fingerprint() != sibling.Fingerprint() || !parsed.SupportsSEIPDv2() || !parsed.CanEncrypt() {
			t.Errorf("parsed certificate differs: list %v, locator %v", parsed.RelayList(), parsed.Locator())
		}
		if !parsed.IsFlagged("a@relay1.test") || parsed.IsFlagged("b@relay2.test") || parsed.IsFlagged("c@relay3.test") || parsed.Salt() != 7 {
			t.Errorf("parsed certificate has other flags, or salt %d", parsed.Salt())
		}
	}
}

func TestCertifyRefusesInvalidLists(t *testing.T) {
	identity := certtest.NewUser(t, "alice@relay1.test").Identity
	for name, list := range map[string]cert.RelayList{
		"empty":        {Version: version},
		"version zero": {Addresses: []address.Address{"a@r.test"}},
		"repeated":     {Addresses: []address.Address{"a@r.test", "a@r.test"}, Version: version},
		"comma":        {Addresses: []address.Address{"a@r.test,b@r.test"}, Version: version},
		"six":          {Addresses: []address.Address{"a@r.test", "b@r.test", "c@r.test", "d@r.test", "e@r.test", "f@r.test"}, Version: version},
	} {
		if _, err := identity.Certify(list, cert.Notations{}); err == nil {
			t.Errorf("%s: the list was signed", name)
		}
	}
}

func TestMergeNeverRegresses(t *testing.T) {
	user := certtest.NewUser(t, "alice@relay1.test")
	rapid.Check(t, func(t *rapid.T) {
		stored, expected := user.Certificate, user.Certificate.RelayList()
		for step := range rapid.IntRange(1, 8).Draw(t, "step_count") {
			offset := rapid.SampledFrom([]int64{-1, 0, 1, 2, 3, 10 * 365 * 86400}).Draw(t, "version_offset")
			incoming := user.Certify(t, uint32(version+offset), address.Address(fmt.Sprintf("step%d@relay2.test", step)))
			isNewer := incoming.RelayList().Version > expected.Version
			if isNewer {
				expected = incoming.RelayList()
			}
			var changed bool
			if stored, changed = mergeCertificates(t, stored, incoming); changed != isNewer || !stored.RelayList().Equal(expected) {
				t.Fatalf("stored list is %v and changed is %t, expected %v and %t", stored.RelayList(), changed, expected, isNewer)
			}
		}
	})
}

func TestMergeCompletesTheShortFormInBothOrders(t *testing.T) {
	user := certtest.NewUser(t, "alice@relay1.test")
	moved := user.Certify(t, version+1, "alice@relay2.test")
	short, err := cert.Parse(takePackets(t, moved.Bytes(), 2))
	if err != nil || short.CanEncrypt() {
		t.Fatalf("the short form must parse and have no encryption key; error %v", err)
	}
	for _, pair := range [][2]*cert.Certificate{{user.Certificate, short}, {short, user.Certificate}} {
		if merged, changed := mergeCertificates(t, pair[0], pair[1]); !changed || !bytes.Equal(merged.Bytes(), moved.Bytes()) {
			t.Errorf("merged certificate has list %v and %d bytes, expected the whole new certificate", merged.RelayList(), len(merged.Bytes()))
		}
	}
	if _, _, err := cert.Merge(user.Certificate, certtest.NewUser(t, "bob@relay1.test").Certificate); err == nil {
		t.Error("certificates of different keys were merged")
	}
}

func TestNoAlteredByteChangesTheList(t *testing.T) {
	user := certtest.NewUser(t, "alice@relay1.test")
	for index := range user.Certificate.Bytes() {
		altered := slices.Clone(user.Certificate.Bytes())
		altered[index] ^= 1
		parsed, err := cert.Parse(altered)
		if err == nil && parsed.RelayList().Version != 0 && !parsed.RelayList().Equal(user.Certificate.RelayList()) {
			t.Errorf("altering byte %d gave the list %v", index, parsed.RelayList())
		}
	}
}

func TestSubkeyOfAnotherKeyIsDropped(t *testing.T) {
	alice, mallory := certtest.NewUser(t, "alice@relay1.test"), certtest.NewUser(t, "mallory@relay1.test")
	foreignSubkey := mallory.Certificate.Bytes()[len(takePackets(t, mallory.Certificate.Bytes(), 4)):]
	parsed, err := cert.Parse(slices.Concat(alice.Certificate.Bytes(), foreignSubkey))
	if err != nil || !bytes.Equal(parsed.Bytes(), alice.Certificate.Bytes()) {
		t.Errorf("the foreign subkey was not dropped; error %v", err)
	}
}

func TestListsFromOtherImplementations(t *testing.T) {
	entity, plain := certtest.NewPlainKey(t, "carol@mail.test")
	if plain.RelayList().Version != 0 || plain.SupportsSEIPDv2() || !plain.CanEncrypt() {
		t.Fatalf("plain key has list %v, SEIPD v2 %t", plain.RelayList(), plain.SupportsSEIPDv2())
	}
	stored, _ := mergeCertificates(t, plain, addDirectSignature(t, entity, version, "A@R.test,junk,a@r.test,b@r.test,c@r.test,d@r.test,e@r.test,f@r.test"))
	expected := cert.RelayList{Addresses: []address.Address{"a@r.test", "b@r.test", "c@r.test", "d@r.test", "e@r.test"}, Version: version}
	for _, unusable := range []string{"", ",", "junk"} {
		if stored, _ = mergeCertificates(t, stored, addDirectSignature(t, entity, version+9, unusable)); !stored.RelayList().Equal(expected) {
			t.Errorf("after a newer signature with notation %q the list is %v", unusable, stored.RelayList())
		}
	}
}

func TestVersion6KeyParses(t *testing.T) {
	entity, err := openpgp.NewEntity("", "", "dave@mail.test", &packet.Config{V6Keys: true, Algorithm: packet.PubKeyAlgoEd25519})
	if err != nil {
		t.Fatal(err)
	}
	parsed := addDirectSignature(t, entity, version, "dave@relay1.test")
	if len(parsed.Fingerprint()) != 64 || !parsed.SupportsSEIPDv2() || !parsed.CanEncrypt() || parsed.RelayList().Version != version {
		t.Errorf("fingerprint %s, list %v", parsed.Fingerprint(), parsed.RelayList())
	}
}

func TestRevocationSurvivesReplay(t *testing.T) {
	for name, revoke := range map[string]func(*openpgp.Entity) error{
		"primary key": func(entity *openpgp.Entity) error { return entity.Revoke(packet.KeyCompromised, "", nil) },
		"subkey":      func(entity *openpgp.Entity) error { return entity.Subkeys[0].Revoke(packet.KeyCompromised, "", nil) },
	} {
		entity, original := certtest.NewPlainKey(t, "carol@mail.test")
		if err := revoke(entity); err != nil {
			t.Fatal(err)
		}
		revoked, _ := mergeCertificates(t, original, certtest.ParseEntity(t, entity))
		if replayed, changed := mergeCertificates(t, revoked, original); changed || replayed.CanEncrypt() || !original.CanEncrypt() {
			t.Errorf("%s: the revocation was lost, or modified the original", name)
		}
	}
}

func TestParseNamesTheCause(t *testing.T) {
	valid := certtest.NewUser(t, "alice@relay1.test").Certificate.Bytes()
	primary := takePackets(t, valid, 1)
	direct := takePackets(t, valid, 2)[len(primary):]
	for expected, data := range map[string][]byte{
		"truncated":               valid[:len(valid)-1],
		"does not start":          []byte("hello"),
		"no valid self-signature": primary,
		"more than one primary":   slices.Concat(valid, valid),
		"expected a public key":   direct,
		"secret key":              pgppacket.Append(nil, pgppacket.TagSecretKey, []byte{4}),
		"self-signatures":         slices.Concat(primary, bytes.Repeat(direct, 101)),
		"the limit is":            make([]byte, cert.MaxSize+1),
	} {
		if _, err := cert.Parse(data); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestParseFingerprintNormalizes(t *testing.T) {
	expected := certtest.NewUser(t, "alice@relay1.test").Identity.Fingerprint()
	typed := strings.ToLower(expected.String()[:4] + " " + expected.String()[4:])
	if actual, err := cert.ParseFingerprint(typed); err != nil || actual != expected {
		t.Errorf("ParseFingerprint(%q) = %s, %v", typed, actual, err)
	}
	if _, err := cert.ParseFingerprint("ABCD"); err == nil {
		t.Error("a short fingerprint was accepted")
	}
}

func FuzzParse(f *testing.F) {
	user := certtest.NewUser(f, "alice@relay1.test")
	_, plain := certtest.NewPlainKey(f, "carol@mail.test")
	f.Add(user.Certificate.Bytes())
	f.Add(takePackets(f, user.Certificate.Bytes(), 2))
	f.Add(plain.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := cert.Parse(data)
		if err != nil {
			return
		}
		stored, err := cert.ParseTrusted(parsed.Bytes())
		if err != nil || !bytes.Equal(stored.Bytes(), parsed.Bytes()) || !stored.RelayList().Equal(parsed.RelayList()) {
			t.Fatalf("the certificate does not survive storage; error %v", err)
		}
		if merged, _, err := cert.Merge(user.Certificate, parsed); err == nil && !merged.RelayList().Equal(user.Certificate.RelayList()) {
			t.Fatalf("forged list %v", merged.RelayList())
		}
	})
}

func FuzzParseIdentity(f *testing.F) {
	f.Add(certtest.NewUser(f, "alice@relay1.test").Identity.Marshal())
	f.Add([]byte{2})
	f.Fuzz(func(t *testing.T, data []byte) {
		if identity, err := cert.ParseIdentity(data); err == nil && !bytes.Equal(identity.Marshal(), data) {
			t.Fatal("Marshal differs from the input")
		}
	})
}

func BenchmarkGenerateAndCertify(b *testing.B) {
	for b.Loop() {
		certtest.NewUser(b, "alice@relay1.test")
	}
}

func BenchmarkParse(b *testing.B) {
	encoded := certtest.NewUser(b, "alice@relay1.test").Certificate.Bytes()
	for name, parse := range map[string]func([]byte) (*cert.Certificate, error){"verified": cert.Parse, "trusted": cert.ParseTrusted} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := parse(encoded); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
