package siblings

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
)

const (
	transfersStateName  = "history_transfers"
	uploadsStateName    = "history_uploads"
	fragmentStateFormat = 1

	maxTransferCount = 16
	// minFragmentSize is in bytes. With it, maxFragmentCount is above what the largest message needs.
	minFragmentSize  = 256 << 10
	maxFragmentCount = 1024
)

// fragment is the first attachment of a mail. The second is a range of the concatenated
// attachments of a history that does not fit one mail.
type fragment struct {
	Device profile.DeviceID `json:"device"`
	// Transfer is random, and the same in all fragments of a history.
	Transfer string `json:"transfer"`
	Index    int    `json:"index"`
	Count    int    `json:"count"`
	// Sizes has the size of each of the history's attachments, in bytes.
	Sizes []int `json:"sizes"`
}

// transfer is a history of which fragments have arrived. It remains after its completion, because
// each mailbox has a copy of each fragment.
type transfer struct {
	ID        string    `json:"id"`
	Indexes   []int     `json:"indexes"`
	UpdatedAt time.Time `json:"updated_at"`
}

func (t transfer) getStateName(index int) string {
	return fmt.Sprintf("history_fragment %s %d", t.ID, index)
}

func (t transfer) deleteFragments(tx *store.Tx) error {
	for _, index := range t.Indexes {
		if err := tx.DeleteState(t.getStateName(index)); err != nil {
			return err
		}
	}
	return nil
}

// joinFragments returns the attachments of a complete transfer.
func (t transfer) joinFragments(tx *store.Tx, sizes []int) (attachments []pgpmime.Attachment, err error) {
	var content []byte
	for index := range t.Indexes {
		data, err := tx.RequireState(t.getStateName(index), fragmentStateFormat)
		if err != nil {
			return nil, err
		}
		content = append(content, data...)
	}
	for _, size := range sizes {
		if size < 0 || size > len(content) {
			return nil, fmt.Errorf("history from another device has %d more bytes, expected %d", len(content), size)
		}
		attachments, content = append(attachments, pgpmime.Attachment{Data: content[:size]}), content[size:]
	}
	return attachments, nil
}

// upload is a transfer of which a relay has accepted some fragments, but not all.
type upload struct {
	Transfer  string    `json:"transfer"`
	NextIndex int       `json:"next_index"`
	UpdatedAt time.Time `json:"updated_at"`
}

// loadUploads returns the uploads by the digest of their fragments, without those that the siblings have deleted.
func (s *Service) loadUploads(tx *store.Tx) (map[string]upload, error) {
	stored, err := profile.LoadJSONState[map[string]upload](tx, uploadsStateName)
	uploads := make(map[string]upload)
	for digest, entry := range stored {
		if s.Clock.Now().Sub(entry.UpdatedAt).Abs() < digestInterval {
			uploads[digest] = entry
		}
	}
	return uploads, err
}

// submitFragments sends fragments of fragmentSize bytes. It continues an earlier call with the same arguments.
func (s *Service) submitFragments(ctx context.Context, document []byte, files []pgpmime.Attachment, fragmentSize int) error {
	content, sizes := slices.Clip(document), []int{len(document)}
	for _, file := range files {
		content, sizes = append(content, file.Data...), append(sizes, len(file.Data))
	}
	digest, ranges := fmt.Sprintf("%x %d", sha256.Sum256(content), fragmentSize), slices.Collect(slices.Chunk(content, fragmentSize))
	uploads, err := profile.Read(s.Profile, s.loadUploads)
	if err != nil {
		return err
	}
	transferID := cmp.Or(uploads[digest].Transfer, rand.Text())
	for index := uploads[digest].NextIndex; index < len(ranges); index++ {
		encoded, err := json.Marshal(fragment{Device: s.GetDeviceID(), Transfer: transferID, Index: index, Count: len(ranges), Sizes: sizes})
		if err == nil {
			err = s.send(ctx, formatFragment, encoded, []pgpmime.Attachment{{FileName: "fragment", Data: ranges[index]}})
		}
		if err != nil {
			return err
		}
		// The caller holds the lock of this package, so no other process changes uploads.
		if uploads[digest] = (upload{Transfer: transferID, NextIndex: index + 1, UpdatedAt: s.Clock.Now()}); index+1 == len(ranges) {
			delete(uploads, digest)
		}
		err = s.Store.Update(context.WithoutCancel(ctx), func(tx *store.Tx) error { return profile.SaveJSONState(tx, uploadsStateName, uploads) })
		if err != nil {
			return err
		}
	}
	return nil
}

// applyFragment keeps a fragment, and applies the history that it completes.
func (s *Service) applyFragment(tx *store.Tx, incoming *chat.IncomingMail) error {
	var received fragment
	if incoming.Err = json.Unmarshal(incoming.Received.Attachments[0].Data, &received); incoming.Err != nil || received.Device == s.GetDeviceID() {
		return nil //nolint:nilerr // The fault is that of the mail.
	}
	if received.Index < 0 || received.Index >= received.Count || received.Count > maxFragmentCount || len(received.Sizes) == 0 {
		incoming.Err = fmt.Errorf("history fragment has index %d, count %d and %d sizes", received.Index, received.Count, len(received.Sizes))
		return nil
	}
	current, isNew, err := s.storeFragment(tx, received, incoming.Received.Attachments[1].Data)
	if err != nil || !isNew || len(current.Indexes) != received.Count || slices.Max(current.Indexes) >= received.Count {
		return err
	}
	attachments, err := current.joinFragments(tx, received.Sizes)
	if err := errors.Join(err, current.deleteFragments(tx)); err != nil {
		return err
	}
	return s.applyHistory(tx, incoming, attachments)
}

// storeFragment evicts the oldest transfer beyond maxTransferCount.
func (s *Service) storeFragment(tx *store.Tx, received fragment, data []byte) (current transfer, isNew bool, err error) {
	transfers, err := profile.LoadJSONState[[]transfer](tx, transfersStateName)
	current.ID = received.Transfer
	if index := slices.IndexFunc(transfers, func(known transfer) bool { return known.ID == current.ID }); index >= 0 {
		current = transfers[index]
		transfers = slices.Delete(transfers, index, index+1)
	} else if len(transfers) >= maxTransferCount {
		err, transfers = transfers[0].deleteFragments(tx), transfers[1:]
	}
	if err != nil || slices.Contains(current.Indexes, received.Index) {
		return current, false, err
	}
	current.Indexes, current.UpdatedAt = append(current.Indexes, received.Index), s.Clock.Now()
	if err := tx.PutState(current.getStateName(received.Index), store.State{Format: fragmentStateFormat, Value: data}); err != nil {
		return current, false, err
	}
	return current, true, profile.SaveJSONState(tx, transfersStateName, append(transfers, current))
}

// deleteStaleTransfers deletes the transfers that the daily comparison repeats anyway.
func (s *Service) deleteStaleTransfers(ctx context.Context) error {
	return s.Store.Update(ctx, func(tx *store.Tx) error {
		transfers, err := profile.LoadJSONState[[]transfer](tx, transfersStateName)
		for err == nil && len(transfers) > 0 && s.Clock.Now().Sub(transfers[0].UpdatedAt).Abs() >= digestInterval {
			if err = transfers[0].deleteFragments(tx); err == nil {
				transfers = transfers[1:]
				err = profile.SaveJSONState(tx, transfersStateName, transfers)
			}
		}
		return err
	})
}
