package outbox

import (
	"fmt"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/relay/store"
)

const (
	// maxHeldPerAccount is far above the one announcement per device that
	// concurrent changes can open.
	maxHeldPerAccount = 32
	// maxStatesPerAccount bounds the announcements and tombstones of an account.
	maxStatesPerAccount = 1000
	// maxRedirectsPerAccount lets every eligible contact move twice.
	maxRedirectsPerAccount = 2 * keyupdate.MaxContacts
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
func admitAnnouncement(tx *store.Tx, announcement identifier, added State) error {
	if announcement.id.IsRedirect() {
		return admitRedirect(tx, announcement.owner, added)
	}
	var (
		stateCount, heldCount int
		oldest                State
		oldestID              api.ID
	)
	all, redirects := buildStatePrefixes(announcement.owner)
	for _, bounds := range [][2]store.Key{{all, redirects}, {redirects.End(), all.End()}} {
		err := scanStates(tx, bounds[0], bounds[1], func(id api.ID, state State) bool {
			stateCount++
			if state.Stage == api.StateHeld {
				heldCount++
			}
			if state.isFinished() && (!oldest.Exists() || state.UpdatedAt.Before(oldest.UpdatedAt)) {
				oldest, oldestID = state, id
			}
			return true
		})
		if err != nil {
			return err
		}
	}
	switch {
	case added.Stage == api.StateHeld && heldCount >= maxHeldPerAccount:
		return api.Errorf(api.CodeRateLimited, "account has %d held announcements, the limit is %d", heldCount, maxHeldPerAccount)
	case stateCount < maxStatesPerAccount:
		return nil
	case !oldest.Exists():
		return api.Errorf(api.CodeRateLimited, "account has %d unfinished announcements, the limit is %d", stateCount, maxStatesPerAccount)
	}
	return evictState(tx, identifier{announcement.owner, oldestID})
}

// admitRedirect counts instead of scanning, because one move can cause
// thousands of redirects. At the limit, any finished one makes room.
func admitRedirect(tx *store.Tx, owner address.Address, added State) error {
	if added.Stage == api.StateHeld || added.RecipientCount > api.MaxAddresses {
		return api.Errorf(api.CodeInvalidRequest, "a redirect has no hold and at most %d recipients", api.MaxAddresses)
	}
	countKey := store.NewKey(tableRedirectCounts).AppendString(owner.String())
	count, err := store.GetUint(tx, countKey)
	if err != nil {
		return err
	}
	if count < maxRedirectsPerAccount {
		tx.SetUint(countKey, count+1)
		return nil
	}
	const maxCandidates = 100
	var finished State
	var finishedID api.ID
	candidateCount := 0
	_, redirects := buildStatePrefixes(owner)
	err = scanStates(tx, redirects, redirects.End(), func(id api.ID, state State) bool {
		finished, finishedID = state, id
		candidateCount++
		return !state.isFinished() && candidateCount < maxCandidates
	})
	if err != nil {
		return err
	}
	if !finished.isFinished() {
		return api.Errorf(api.CodeRateLimited, "account has %d redirects, the limit is %d", count, maxRedirectsPerAccount)
	}
	return evictState(tx, identifier{owner, finishedID})
}

// buildStatePrefixes returns the prefix of all states of owner, and that of its
// redirects, whose IDs have the same length and the same start.
func buildStatePrefixes(owner address.Address) (all, redirects store.Key) {
	all = store.NewKey(tableStates).AppendString(owner.String())
	example := all.AppendString(string(api.FormatRedirectID([12]byte{})))
	return all, example[:len(example)-api.RedirectIDLength+len(api.RedirectPrefix)]
}

func scanStates(reader store.Reader, lower, upper store.Key, visit func(api.ID, State) (more bool)) error {
	return reader.Scan(lower, upper, func(key, value []byte) (bool, error) {
		state, err := decodeState(value)
		decoder := store.NewKeyDecoder(key)
		decoder.ReadString()
		return err == nil && visit(api.ID(decoder.ReadString()), state), err
	})
}

func (s State) isFinished() bool { return s.Stage == api.StateDone || s.Stage == api.StateCancelled }

func evictState(tx *store.Tx, announcement identifier) error {
	tx.Delete(announcement.buildKey(tableStates))
	return eraseFailures(tx, announcement)
}
