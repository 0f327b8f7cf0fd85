package keyupdate

import (
	"bytes"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp"
	"pgregory.net/rapid"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/timing"
)

const updateSender = "keyupdate@relay2.test"

func newAddress(index int) address.Address {
	return address.Address(fmt.Sprintf("user%05d@relay1.test", index))
}

// newContacts returns count contacts that share one certificate.
func newContacts(certificate *cert.Certificate, firstIndex, count int) []Contact {
	contacts := make([]Contact, count)
	for index := range contacts {
		owner := newAddress(firstIndex + index)
		contacts[index] = Contact{Fingerprint: cert.Fingerprint(owner), Certificate: certificate.Bytes(), Addresses: []address.Address{owner}}
	}
	return contacts
}

func buildChunks(t certtest.Failer, contacts []Contact) []Chunk {
	t.Helper()
	chunks, skipped, err := BuildChunks(SessionKey{1}, contacts, time.Now(), certtest.NewRandom("chunks"))
	if err != nil || len(skipped) > 0 {
		t.Fatal(err, skipped)
	}
	return chunks
}

func buildPayloads(t certtest.Failer, certificate *cert.Certificate) Payloads {
	t.Helper()
	payloads, err := BuildPayloads(SessionKey{1}, certificate, updateSender, certtest.NewRandom(string(certificate.Bytes())))
	if err != nil {
		t.Fatal(err)
	}
	return payloads
}

func assembleChunk(chunk Chunk, payloads Payloads) []byte {
	var keyPackets [][]byte
	for _, recipient := range chunk.Recipients {
		keyPackets = append(keyPackets, recipient.KeyPacket)
	}
	return Assemble(updateSender, "id@localhost", time.Unix(certtest.InitialVersion, 0), keyPackets, payloads.Select(chunk.SEIPDVersion))
}

func TestSelectEligibleKeepsTheFreshest5000(t *testing.T) {
	now := time.Unix(certtest.InitialVersion, 0)
	candidates := newContacts(certtest.NewUser(t, "bob@relay1.test").Certificate, 0, 5200)
	for index := range candidates {
		candidates[index].LastSeen = now.Add(-time.Duration(index/2) * time.Hour)
	}
	candidates[0].Blocked = true
	candidates[1].Addresses = nil
	candidates[2].LastSeen = now.Add(-timing.MaxContactAge - time.Second)
	expected := slices.Clone(candidates[3:5003])
	slices.Reverse(candidates)
	if actual := SelectEligible(candidates, now); !reflect.DeepEqual(actual, expected) {
		t.Errorf("selected %d contacts from %s, expected contacts 3 to 5002", len(actual), actual[0].Fingerprint)
	}
	threeYearsAgo := Contact{Addresses: []address.Address{"a@r.test"}, LastSeen: now.AddDate(-3, 0, 0)}
	if len(SelectEligible([]Contact{threeYearsAgo}, now)) != 1 {
		t.Error("a contact seen exactly three years ago is not eligible")
	}
}

func TestChunksMeetTheBudgetForAnyVersionMix(t *testing.T) {
	version2 := certtest.NewUser(t, "bob@relay1.test").Certificate
	_, version1 := certtest.NewPlainKey(t, "carol@mail.test")
	for _, counts := range [][2]int{{0, 0}, {0, 1}, {1, 1}, {1, 199}, {1, 200}, {200, 200}, {201, 199}, {201, 200}, {401, 0}} {
		contacts := append(newContacts(version1, 0, counts[0]), newContacts(version2, counts[0], counts[1])...)
		chunks := buildChunks(t, contacts)
		seipdVersions := make(map[address.Address]int)
		for _, chunk := range chunks {
			if len(chunk.Recipients) > ChunkSize {
				t.Errorf("%v: a chunk has %d recipients", counts, len(chunk.Recipients))
			}
			for _, recipient := range chunk.Recipients {
				seipdVersions[recipient.Address] = chunk.SEIPDVersion
			}
		}
		if len(chunks) != CountChunks(len(contacts)) || len(seipdVersions) != len(contacts) {
			t.Errorf("%v: %d chunks with %d addresses", counts, len(chunks), len(seipdVersions))
		}
		for index := range counts[0] {
			if seipdVersions[newAddress(index)] != 1 {
				t.Fatalf("%v: a version 1 contact is in a version 2 chunk", counts)
			}
		}
	}
}

func TestChunksAreShuffledAndIgnoreActivity(t *testing.T) {
	contacts := newContacts(certtest.NewUser(t, "bob@relay1.test").Certificate, 0, 400)
	chunks := buildChunks(t, contacts)
	firstHalfCount := 0
	for _, recipient := range chunks[0].Recipients {
		if recipient.Address < newAddress(200) {
			firstHalfCount++
		}
	}
	// The count is hypergeometric, with mean 100 and standard deviation 5.
	if firstHalfCount < 80 || firstHalfCount > 120 {
		t.Errorf("the first chunk has %d of the first 200 contacts", firstHalfCount)
	}
	for index := range contacts {
		contacts[index].LastSeen = time.Unix(int64(index), 0)
	}
	if !reflect.DeepEqual(buildChunks(t, contacts), chunks) {
		t.Error("the chunks depend on LastSeen")
	}
}

func TestUnusableKeyBlocksNoOtherContact(t *testing.T) {
	contacts := newContacts(certtest.NewUser(t, "bob@relay1.test").Certificate, 0, 3)
	contacts[0].Certificate = []byte("junk")
	contacts[1].Certificate = contacts[1].Certificate[:bytes.Index(contacts[1].Certificate, []byte("\xcd\x06Vostok"))]
	chunks, skipped, err := BuildChunks(SessionKey{1}, contacts, time.Now(), certtest.NewRandom("chunks"))
	if err != nil || len(skipped) != 2 || len(chunks) != 1 || len(chunks[0].Recipients) != 1 || chunks[0].Recipients[0].Address != newAddress(2) {
		t.Errorf("chunks %v, skipped %v, error %v", chunks, skipped, err)
	}
}

func TestChunksAndSlicesCarryAmendedPayloads(t *testing.T) {
	alice, bob := certtest.NewUser(t, "alice@relay1.test"), certtest.NewUser(t, "bob@relay1.test")
	_, version1 := certtest.NewPlainKey(t, "carol@mail.test")
	bobAddresses := []address.Address{"bob@relay1.test", "bob@relay3.test"}
	for seipdVersion, other := range map[int]*cert.Certificate{1: version1, 2: certtest.NewUser(t, "dave@relay1.test").Certificate} {
		chunk := buildChunks(t, append(newContacts(other, 0, 9), Contact{Certificate: bob.Certificate.Bytes(), Addresses: bobAddresses}))[0]
		own := slices.DeleteFunc(slices.Clone(chunk.Recipients), func(recipient Recipient) bool { return !slices.Contains(bobAddresses, recipient.Address) })
		if chunk.SEIPDVersion != seipdVersion || len(own) != 2 || bytes.Equal(own[0].KeyPacket, own[1].KeyPacket) {
			t.Fatalf("SEIPD version %d: each address must have its own key packet", chunk.SEIPDVersion)
		}
		for change := range uint32(2) {
			moved := alice.Certify(t, certtest.InitialVersion+1+change, newAddress(int(change)))
			for _, recipients := range [][]Recipient{chunk.Recipients, own[:1], own[1:]} {
				received, err := pgpmime.Decrypt(bob.Identity, assembleChunk(Chunk{seipdVersion, recipients}, buildPayloads(t, moved)), nil)
				if err != nil {
					t.Fatal(err)
				}
				merged, _, err := cert.Merge(alice.Certificate, received.Certificate)
				if err != nil || received.Kind != pgpmime.KindUpdate || received.KeyPacketCount != len(recipients) || !bytes.Equal(merged.Bytes(), moved.Bytes()) {
					t.Errorf("SEIPD version %d: received %+v, error %v", seipdVersion, received, err)
				}
			}
		}
	}
}

func TestPayloadSizeHidesTheListLength(t *testing.T) {
	alice := certtest.NewUser(t, "alice@relay1.test")
	domains := []string{"nine.chatrun.test", "mehl.test", "chat.sus.test", "mailchat.test", "chat.admins.test"}
	rapid.Check(t, func(t *rapid.T) {
		random := certtest.NewRandom(rapid.String().Draw(t, "seed"))
		readRandom := func(byteCount int) []byte {
			data, _ := io.ReadAll(io.LimitReader(random, int64(byteCount)))
			return data
		}
		list := cert.RelayList{Version: certtest.InitialVersion}
		for _, domain := range domains[:rapid.IntRange(1, cert.MaxAddresses).Draw(t, "address_count")] {
			list.Addresses = append(list.Addresses, address.Address(fmt.Sprintf("%x@%s", readRandom(7), domain)))
		}
		certificate, err := alice.Identity.Certify(list, cert.Notations{Locator: append(readRandom(49), strings.Join(domains[:3], ",")...), Flagged: list.Addresses})
		if err != nil {
			t.Fatal(err)
		}
		if payloads := buildPayloads(t, certificate); len(payloads.V1) != 940 || len(payloads.V2) != 967 {
			t.Fatalf("payloads have %d and %d bytes, expected 940 and 967", len(payloads.V1), len(payloads.V2))
		}
	})
}

func TestCompressedContentHasAPaddedSize(t *testing.T) {
	random := certtest.NewRandom("content")
	for contentSize := 200; contentSize < 1500; contentSize++ {
		content, _ := io.ReadAll(io.LimitReader(random, int64(contentSize)))
		plaintext, err := compressContent(content)
		if err != nil || (len(plaintext)-minPlaintextSize)%plaintextSizeStep != 0 {
			t.Fatalf("content of %d bytes became %d bytes, error %v", contentSize, len(plaintext), err)
		}
		message, err := openpgp.ReadMessage(bytes.NewReader(plaintext), nil, nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		padded, err := io.ReadAll(message.UnverifiedBody)
		if padding, hasContent := bytes.CutPrefix(padded, content); err != nil || !hasContent || len(bytes.Trim(padding, " ")) > 0 {
			t.Fatalf("content of %d bytes was read as %q, error %v", contentSize, padded, err)
		}
	}
}

func TestAssembleKeepsMessageIDOnOneLine(t *testing.T) {
	raw := Assemble(updateSender, "<a@b>\r\nBcc: c", time.Unix(0, 0), nil, nil)
	if !bytes.Contains(raw, []byte("\r\nMessage-ID: <a@bBcc:c>\r\n")) {
		t.Errorf("message is:\n%s", raw)
	}
}

// FuzzCheckPackets verifies that whatever a relay accepts in an upload passes the
// encryption filter of the destination.
func FuzzCheckPackets(f *testing.F) {
	bob := certtest.NewUser(f, "bob@relay1.test")
	keyPacket := buildChunks(f, newContacts(bob.Certificate, 0, 1))[0].Recipients[0].KeyPacket
	payloads := buildPayloads(f, bob.Certificate)
	if CheckKeyPacket(keyPacket, 2) != nil || CheckPayload(payloads.V1, 1) != nil || CheckKeyPacket(keyPacket, 1) == nil || CheckPayload(payloads.V1, 2) == nil {
		f.Fatal("the checks do not tell the SEIPD versions apart")
	}
	f.Add(keyPacket, payloads.V2, 2)
	f.Add([]byte("\x87\x06"), payloads.V2, 2)
	f.Fuzz(func(t *testing.T, keyPacket, payload []byte, seipdVersion int) {
		if CheckKeyPacket(keyPacket, seipdVersion) != nil || CheckPayload(payload, seipdVersion) != nil {
			return
		}
		if err := pgpmime.CheckEncrypted(Assemble(updateSender, "a@b", time.Unix(0, 0), [][]byte{keyPacket, keyPacket}, payload)); err != nil {
			t.Fatal(err)
		}
	})
}

func BenchmarkBuild5000Contacts(b *testing.B) {
	alice := certtest.NewUser(b, "alice@relay1.test")
	var contacts []Contact
	for index := range MaxContacts {
		contacts = append(contacts, newContacts(certtest.NewUser(b, newAddress(index)).Certificate, index, 1)...)
	}
	for addressCount := 1; addressCount <= 3; addressCount += 2 {
		b.Run(fmt.Sprintf("addresses=%d", addressCount), func(b *testing.B) {
			for index := range contacts {
				for len(contacts[index].Addresses) < addressCount {
					contacts[index].Addresses = append(contacts[index].Addresses, newAddress(len(contacts[index].Addresses)*MaxContacts+index))
				}
			}
			for b.Loop() {
				buildChunks(b, contacts)
				buildPayloads(b, alice.Certificate)
			}
		})
	}
}

func BenchmarkApply(b *testing.B) {
	alice, bob := certtest.NewUser(b, "alice@relay1.test"), certtest.NewUser(b, "bob@relay1.test")
	payloads := buildPayloads(b, alice.Certify(b, certtest.InitialVersion+1, "alice@relay2.test"))
	own := buildChunks(b, newContacts(bob.Certificate, 0, 1))[0].Recipients
	others := buildChunks(b, newContacts(alice.Certificate, 0, ChunkSize-1))[0].Recipients
	for name, recipients := range map[string][]Recipient{"slice": own, "chunk": slices.Concat(others[:100], own, others[100:])} {
		raw := assembleChunk(Chunk{SEIPDVersion: 2, Recipients: recipients}, payloads)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				received, err := pgpmime.Decrypt(bob.Identity, raw, nil)
				if err != nil {
					b.Fatal(err)
				}
				stored, err := cert.ParseTrusted(alice.Certificate.Bytes())
				if err != nil {
					b.Fatal(err)
				}
				if _, changed, err := cert.Merge(stored, received.Certificate); err != nil || !changed {
					b.Fatal("the update was not applied", err)
				}
			}
			b.ReportMetric(float64(len(raw)), "message-bytes")
		})
	}
}

func BenchmarkAssembleSlice(b *testing.B) {
	bob := certtest.NewUser(b, "bob@relay1.test")
	chunk, payloads := buildChunks(b, newContacts(bob.Certificate, 0, 1))[0], buildPayloads(b, bob.Certificate)
	for b.Loop() {
		assembleChunk(chunk, payloads)
	}
}
