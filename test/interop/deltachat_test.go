package interop

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/format/vcard"
	"example.org/vostok/relay/relaytest"
)

// pair is Alice, who uses Vostok on the first relay, and Bob, who uses Delta
// Chat on the second. The third relay is free.
type pair struct {
	relays         *relaytest.Network
	alice          vostokUser
	bob            *deltaChatUser
	bobFingerprint client.Fingerprint
	aliceContactID int
	chatID         int
}

// newPair returns two users who have exchanged their vCards.
func newPair(t *testing.T) pair {
	t.Helper()
	p := pair{relays: relaytest.Start(t, 3, relaytest.Options{})}
	p.bob = newDeltaChatUser(t, p.relays, 1, "Bob")
	p.alice = newVostokUser(t, p.relays, 0, "Alice")
	p.bobFingerprint = p.alice.importCard(p.bob.exportCard())
	p.aliceContactID, p.chatID = p.bob.importCard(p.alice.exportCard())
	return p
}

// waitForNextVersion waits for the next second. The core dates its lists in whole
// seconds, and receivers keep the first of two lists with the same date.
func (p pair) waitForNextVersion() {
	start := time.Now().Unix()
	p.relays.WaitUntil("the next second", func() bool { return time.Now().Unix() > start })
}

func TestDeltaChatChatsWithVostok(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	texts := []string{"hello", "Grüße 🚀\n\nsecond paragraph\n.\nFrom here", "above\n-- \nbelow"}
	for _, text := range texts {
		p.alice.sendText(p.bobFingerprint, text)
		p.bob.sendText(p.chatID, text)
	}
	p.bob.waitForTexts(p.chatID, texts...)
	p.alice.waitForTexts(texts...)
}

func TestDeltaChatSendsToTheNewAddressAfterOurMove(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	chatIDs := p.bob.listChats()
	moved := p.alice.moveNow(2)
	p.bob.waitForAddresses(p.aliceContactID, moved.Address)
	if actual := p.bob.listChats(); !slices.Equal(actual, chatIDs) || len(p.bob.listMessages(p.chatID)) > 0 {
		t.Errorf("the update is visible: chats are %v, expected %v", actual, chatIDs)
	}

	p.relays.Stop(0) // Without the old relay, nothing can be forwarded.
	p.bob.sendText(p.chatID, "to the new address")
	p.alice.waitForTexts("to the new address")
}

func TestMailFromDeltaChatIsDrainedOnce(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	_, err := p.alice.Move(t.Context(), p.relays.Domain(2), client.MoveOptions{})
	require.NoError(t, err)
	p.bob.sendText(p.chatID, "to the old address") // The update is still held.
	p.alice.waitForTexts("to the old address")

	p.relays.Clock().Jump(20 * time.Minute)
	p.relays.WaitUntilSettled()
	addresses, err := p.alice.ListAddresses()
	require.NoError(t, err)
	p.bob.waitForAddresses(p.aliceContactID, addresses...)
	p.bob.sendText(p.chatID, "to the new address")
	p.alice.waitForTexts("to the old address", "to the new address")
}

func TestVostokFollowsAMoveOfDeltaChat(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	p.bob.sendText(p.chatID, "before the move") // Delta Chat updates only contacts that it has written to.
	p.alice.waitForTexts("before the move")

	p.waitForNextVersion()
	added := p.bob.addTransport(findNode(t, p.relays, p.relays.Domain(2)))
	p.alice.waitForAddresses(p.bobFingerprint, added.Address, p.bob.login.Address)
	p.waitForNextVersion()
	p.bob.callMethod(nil, "delete_transport", p.bob.login.Address)
	p.alice.waitForAddresses(p.bobFingerprint, added.Address)
	p.alice.waitForTexts("before the move")

	p.alice.sendText(p.bobFingerprint, "after the move")
	p.bob.waitForTexts(p.chatID, "after the move")
}

func TestOldCardDoesNotUndoOurMoveInDeltaChat(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{})
	bob, alice := newDeltaChatUser(t, relays, 1, "Bob"), newVostokUser(t, relays, 0, "Alice")
	oldCard := alice.exportCard()
	bobFingerprint := alice.importCard(bob.exportCard())
	moved := alice.moveNow(2)
	alice.sendText(bobFingerprint, "first message")
	relays.WaitUntil("Delta Chat has emptied its mailbox", func() bool {
		relays.WaitUntilSettled()
		return len(relays.FetchMail(bob.login)) == 0
	})

	contactID, chatID := bob.importCard(oldCard)
	bob.waitForTexts(chatID, "first message")
	bob.waitForAddresses(contactID, moved.Address)
	bob.sendText(chatID, "answer")
	alice.waitForTexts("answer")
}

func TestDeltaChatAppliesChunksAndSlicesOfBothVersions(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	bob, sender := newDeltaChatUser(t, relays, 0, "Bob"), relays.CreateAccount(0)
	alice := certtest.NewUser(t, "alice@relay1.test")
	contactID, _ := bob.importCard(vcard.Format(vcard.Card{Certificate: alice.Certificate}))
	bobContact := keyupdate.Contact{Certificate: parseCard(t, bob.exportCard()).Certificate.Bytes(), Addresses: []address.Address{bob.login.Address}}
	_, plainKey := certtest.NewPlainKey(t, "carol@mail.test")

	version := uint32(certtest.InitialVersion)
	for _, other := range [][]byte{plainKey.Bytes(), alice.Certificate.Bytes()} {
		sessionKey, err := keyupdate.NewSessionKey(rand.Reader)
		require.NoError(t, err)
		others := slices.Repeat([]keyupdate.Contact{{Certificate: other, Addresses: []address.Address{"other@mail.test"}}}, keyupdate.ChunkSize-1)
		chunks, _, err := keyupdate.BuildChunks(sessionKey, append(others, bobContact), time.Now(), rand.Reader)
		require.NoError(t, err)
		for _, isSlice := range []bool{false, true} {
			var keyPackets [][]byte
			for _, recipient := range chunks[0].Recipients {
				if !isSlice || recipient.Address == bob.login.Address {
					keyPackets = append(keyPackets, recipient.KeyPacket)
				}
			}
			version++
			expected := address.Address(pgpmime.NewMessageID()[:9] + "@relay2.test")
			payloads, err := keyupdate.BuildPayloads(sessionKey, alice.Certify(t, version, expected), sender.Address, rand.Reader)
			require.NoError(t, err)
			update := keyupdate.Assemble(sender.Address, pgpmime.NewMessageID(), time.Now(), keyPackets, payloads.Select(chunks[0].SEIPDVersion))
			require.NoError(t, relays.SubmitMail(sender, update, bob.login.Address))
			bob.waitForAddresses(contactID, expected)
		}
	}
}
