package outbox

import (
	"fmt"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/keyupdate"
	"example.org/vostok/internal/relay/store"
)

const (
	// maxHeldPerAccount is far above the one announcement per device that
	// concurrent changes can open.
	maxHeldPerAccount = 32
	// maxStatesPerAccount bounds the announcements and tombstones of an account.
	maxStatesPerAccount = 1000
)

// checkRequest turns validationErr into a refusal, and checks that the packets
// can only form an encrypted message. content and recipients may be nil.
func checkRequest(validationErr error, content *api.Content, recipients *api.Recipients) error {
	err := validationErr
	if err == nil && content != nil {
		err = checkContent(*content)
	}
	if err == nil && recipients != nil {
		err = checkRecipients(*recipients)
	}
	if err != nil {
		return api.Errorf(api.CodeInvalidRequest, "%v", err)
	}
	return nil
}

func checkContent(content api.Content) error {
	if err := keyupdate.CheckPayload(content.Payloads.V1, 1); err != nil {
		return fmt.Errorf("content.payloads.v1: %w", err)
	}
	if err := keyupdate.CheckPayload(content.Payloads.V2, 2); err != nil {
		return fmt.Errorf("content.payloads.v2: %w", err)
	}
	if content.Receipt != nil {
		if err := keyupdate.CheckKeyPacket(content.Receipt.KeyPacket, 2); err != nil {
			return fmt.Errorf("content.receipt.key_packet: %w", err)
		}
	}
	return nil
}

func checkRecipients(recipients api.Recipients) error {
	for chunkIndex, chunk := range recipients.Chunks {
		for index, recipient := range chunk.Recipients {
			if err := keyupdate.CheckKeyPacket(recipient.KeyPacket, chunk.SEIPDVersion); err != nil {
				return fmt.Errorf("recipients.chunks[%d].recipients[%d].key_packet: %w", chunkIndex, index, err)
			}
		}
	}
	return nil
}

// admitAnnouncement enforces the limits of an account before it gets the new
// state. At the limit of states, the oldest finished one makes room.
func admitAnnouncement(tx *store.Tx, owner address.Address, added State) error {
	var (
		stateCount, heldCount int
		oldest                State
		oldestID              api.ID
	)
	prefix := store.NewKey(tableStates).AppendString(owner.String())
	err := tx.Scan(prefix, prefix.End(), func(key, value []byte) (bool, error) {
		state, err := decodeState(value)
		stateCount++
		if state.Stage == api.StateHeld {
			heldCount++
		}
		isFinished := state.Stage == api.StateDone || state.Stage == api.StateCancelled
		if isFinished && (!oldest.Exists() || state.UpdatedAt.Before(oldest.UpdatedAt)) {
			decoder := store.NewKeyDecoder(key)
			decoder.ReadString()
			oldest, oldestID = state, api.ID(decoder.ReadString())
		}
		return true, err
	})
	switch {
	case err != nil:
		return err
	case added.Stage == api.StateHeld && heldCount >= maxHeldPerAccount:
		return api.Errorf(api.CodeRateLimited, "account has %d held announcements, the limit is %d", heldCount, maxHeldPerAccount)
	case stateCount < maxStatesPerAccount:
		return nil
	case !oldest.Exists():
		return api.Errorf(api.CodeRateLimited, "account has %d unfinished announcements, the limit is %d", stateCount, maxStatesPerAccount)
	}
	evicted := identifier{owner, oldestID}
	tx.Delete(evicted.buildKey(tableStates))
	eraseTrackers(tx, evicted, oldest.ChunkCount)
	return nil
}
