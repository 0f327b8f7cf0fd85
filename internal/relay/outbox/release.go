package outbox

import (
	"errors"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// refusalRetention is how long a finished announcement keeps its refused
// addresses, so that the owner's devices can look those contacts up.
const refusalRetention = 30 * 24 * time.Hour

// applyTransition stores the new state and carries out what follows from it.
func (s *Service) applyTransition(tx *store.Tx, announcement identifier, before, after State) error {
	if after == before {
		return nil
	}
	tx.Set(announcement.buildKey(tableStates), encodeState(after))
	if after.Stage != before.Stage {
		if err := errors.Join(addStageCount(tx, before.Stage, -1), addStageCount(tx, after.Stage, 1)); err != nil {
			return err
		}
	}
	switch {
	case after.Stage == api.StateHeld:
		s.timers.Add(tx, after.ReleaseAt, announcement.encodeReference())
	case after.Stage == api.StateCancelled:
		tx.Delete(announcement.buildKey(tableContents))
		deleteChunkRows(tx, tableChunks, announcement, 0, before.ChunkCount)
	case after.Stage == api.StateDone && after.Progress.Refused > 0:
		s.timers.Add(tx, after.UpdatedAt.Add(refusalRetention), announcement.encodeReference())
	}
	if after.IsReleased() && !before.IsReleased() {
		// The queue can call RecordOutcomes from here, which makes after stale.
		if err := s.enqueueChunks(tx, announcement, after.ChunkCount); err != nil {
			return err
		}
		tx.OnCommit(func() { crashpoint.Reach("relay.outbox.after-release") })
	}
	if after.IsServed() && !before.IsServed() {
		return s.sendReceipt(tx, announcement, after)
	}
	return nil
}

// handleTimer does whatever is due for an announcement.
func (s *Service) handleTimer(tx *store.Tx, reference []byte) error {
	announcement, err := decodeReference(reference)
	if err != nil {
		return err
	}
	state, err := loadState(tx, announcement)
	if err != nil {
		return err
	}
	now := s.options.Clock.Now()
	switch state.Stage {
	case api.StateHeld:
		crashpoint.Reach("relay.outbox.before-release")
		// The timer is renewed even if nothing changes: the clock may have
		// stepped back since it fired.
		if now.Before(state.ReleaseAt) {
			s.timers.Add(tx, state.ReleaseAt, reference)
		}
		return s.applyTransition(tx, announcement, state, state.Advance(now, s.restart))
	case api.StateDone:
		if eraseAt := state.UpdatedAt.Add(refusalRetention); state.Progress.Refused > 0 && now.Before(eraseAt) {
			s.timers.Add(tx, eraseAt, reference)
		} else {
			return eraseFailures(tx, announcement)
		}
	}
	return nil
}

// enqueueChunks replaces the held chunks with one sliced update per payload, so
// that each destination gets a payload once, however the chunks are drawn.
func (s *Service) enqueueChunks(tx *store.Tx, announcement identifier, chunkCount int) error {
	defer tx.UseReserve(store.HalfReserve)()
	content, err := loadContent(tx.BypassCache(), announcement)
	if err != nil {
		return err
	}
	chunks, err := loadChunks(tx.BypassCache(), announcement, chunkCount)
	if err != nil {
		return err
	}
	deleteChunkRows(tx, tableChunks, announcement, 0, chunkCount)
	origin := queue.Origin{Kind: queue.KindAnnouncement, Reference: announcement.encodeReference()}
	for _, seipdVersion := range []int{1, 2} {
		message := s.buildEnvelope(keyupdate.Payloads(content.Payloads).Select(seipdVersion))
		for _, chunk := range chunks {
			if chunk.SEIPDVersion != seipdVersion {
				continue
			}
			for _, recipient := range chunk.Recipients {
				message.Recipients = append(message.Recipients, recipient.Address)
				message.KeyPackets = append(message.KeyPackets, recipient.KeyPacket)
			}
		}
		if err := s.options.Queue.Enqueue(tx, message, origin); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) buildEnvelope(data []byte) envelope.Envelope {
	return envelope.Envelope{From: address.UpdateSender(s.options.Domain), Class: envelope.Update, Data: data, SourceDomain: s.options.Domain}
}

// sendReceipt enqueues the receipt, if one was requested, and deletes the
// payloads, which nothing needs afterwards.
func (s *Service) sendReceipt(tx *store.Tx, announcement identifier, state State) error {
	defer tx.UseReserve(store.WholeReserve)()
	content, err := loadContent(tx.BypassCache(), announcement)
	if err != nil {
		return err
	}
	tx.Delete(announcement.buildKey(tableContents))
	if content.Receipt == nil || len(content.Receipt.To) == 0 {
		return nil
	}
	messageID := api.FormatReceiptID(announcement.id, content.Version, state.Progress.Delivered == state.RecipientCount, s.options.Domain)
	from, keyPackets := address.UpdateSender(s.options.Domain), [][]byte{content.Receipt.KeyPacket}
	message := s.buildEnvelope(keyupdate.Assemble(from, messageID, s.options.Clock.Now(), keyPackets, content.Payloads.V2))
	message.Recipients = content.Receipt.To
	return s.options.Queue.Enqueue(tx, message, queue.Origin{Kind: queue.KindNone})
}

// RecordOutcomes is the queue's result handler for queue.KindAnnouncement.
func (s *Service) RecordOutcomes(tx *store.Tx, reference []byte, outcomes []queue.Outcome) error {
	announcement, err := decodeReference(reference)
	if err != nil {
		return err
	}
	state, err := loadState(tx, announcement)
	if err != nil {
		return err
	}
	if err := recordFailures(tx, announcement, outcomes); err != nil {
		return err
	}
	delta := countOutcomes(outcomes)
	return s.applyTransition(tx, announcement, state, state.AddProgress(delta, s.options.Clock.Now()))
}
