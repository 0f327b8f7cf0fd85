package outbox

import (
	"cmp"
	"fmt"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
)

// The tables of the outbox. Keys start with the owner and the announcement ID.
const (
	// tableStates has the State of every announcement and tombstone.
	tableStates = store.TableAnnouncement + iota
	// tableContents has the payloads and the receipt, until the receipt is sent.
	tableContents
	// tableChunks has a row per chunk, until the release.
	tableChunks
	// tableFailures has a row per destination with deferred or refused addresses.
	tableFailures
	_ // unused
	tableTimers
	// tableStageCounts counts the held and the released announcements.
	tableStageCounts
	// tableRedirectCounts counts the redirects of each owner in tableStates.
	tableRedirectCounts
)

const rowVersion = 1

// identifier names one announcement on this relay.
type identifier struct {
	owner address.Address
	id    api.ID
}

func (i identifier) buildKey(table store.Table) store.Key {
	return store.NewKey(table).AppendString(i.owner.String()).AppendString(string(i.id))
}

func (i identifier) buildChunkKey(table store.Table, chunkIndex int) store.Key {
	return i.buildKey(table).AppendUint32(uint32(chunkIndex))
}

// encodeReference returns what timers and queue entries refer back with.
func (i identifier) encodeReference() []byte {
	return store.NewEncoder(rowVersion).PutString(i.owner.String()).PutString(string(i.id)).Bytes()
}

func decodeReference(reference []byte) (announcement identifier, err error) {
	decoder := store.NewDecoder(reference, rowVersion)
	announcement = identifier{address.Address(decoder.ReadString()), api.ID(decoder.ReadString())}
	return announcement, decoder.Finish()
}

func encodeState(s State) []byte {
	return store.NewEncoder(rowVersion).
		PutString(string(s.Stage)).PutUint(s.Revision).PutUint(uint64(s.Version)).PutString(s.Digest).
		PutTime(s.UpdatedAt).PutTime(s.ReleaseAt).PutTime(s.Deadline).PutInt(int64(s.Hold)).
		PutInt(int64(s.ChunkCount)).PutInt(int64(s.RecipientCount)).
		PutInt(int64(s.Progress.Delivered)).PutInt(int64(s.Progress.Refused)).PutInt(int64(s.Progress.Deferred)).
		Bytes()
}

func decodeState(value []byte) (State, error) {
	decoder := store.NewDecoder(value, rowVersion)
	state := State{
		Stage:          api.AnnouncementState(decoder.ReadString()),
		Revision:       decoder.ReadUint(),
		Version:        uint32(decoder.ReadUint()),
		Digest:         decoder.ReadString(),
		UpdatedAt:      decoder.ReadTime(),
		ReleaseAt:      decoder.ReadTime(),
		Deadline:       decoder.ReadTime(),
		Hold:           time.Duration(decoder.ReadInt()),
		ChunkCount:     int(decoder.ReadInt()),
		RecipientCount: int(decoder.ReadInt()),
		Progress:       Progress{int(decoder.ReadInt()), int(decoder.ReadInt()), int(decoder.ReadInt())},
	}
	return state, decoder.Finish()
}

// loadState returns the zero State for an unknown announcement.
func loadState(reader store.Reader, announcement identifier) (State, error) {
	value, found, err := reader.Get(announcement.buildKey(tableStates))
	if err != nil || !found {
		return State{}, err
	}
	return decodeState(value)
}

func encodeContent(content api.Content) []byte {
	encoder := store.NewEncoder(rowVersion).PutUint(uint64(content.Version)).
		PutBytes(content.Payloads.V1).PutBytes(content.Payloads.V2).PutBool(content.Receipt != nil)
	if content.Receipt != nil {
		encoder.PutBytes(content.Receipt.KeyPacket).PutAddresses(content.Receipt.To)
	}
	return encoder.Bytes()
}

func loadContent(reader store.Reader, announcement identifier) (api.Content, error) {
	decoder, err := openRow(reader, announcement.buildKey(tableContents))
	if err != nil {
		return api.Content{}, err
	}
	content := api.Content{
		Version:  uint32(decoder.ReadUint()),
		Payloads: api.Payloads{V1: decoder.ReadBytes(), V2: decoder.ReadBytes()},
	}
	if decoder.ReadBool() {
		content.Receipt = &api.Receipt{KeyPacket: decoder.ReadBytes(), To: decoder.ReadAddresses()}
	}
	return content, decoder.Finish()
}

func encodeChunk(chunk api.Chunk) []byte { return api.AppendChunk([]byte{rowVersion}, chunk) }

func loadChunks(reader store.Reader, announcement identifier, chunkCount int) ([]api.Chunk, error) {
	chunks := make([]api.Chunk, chunkCount)
	for chunkIndex := range chunks {
		decoder, err := openRow(reader, announcement.buildChunkKey(tableChunks, chunkIndex))
		if err != nil {
			return nil, err
		}
		chunks[chunkIndex], _, err = api.ReadChunk(decoder.ReadRemainingBytes())
		if err := cmp.Or(decoder.Finish(), err); err != nil {
			return nil, err
		}
	}
	return chunks, nil
}

// deleteChunkRows deletes the rows of table with a chunk index in [from, to).
func deleteChunkRows(tx *store.Tx, table store.Table, announcement identifier, from, to int) {
	for chunkIndex := from; chunkIndex < to; chunkIndex++ {
		tx.Delete(announcement.buildChunkKey(table, chunkIndex))
	}
}

// openRow returns a decoder for a row that must exist.
func openRow(reader store.Reader, key store.Key) (*store.Decoder, error) {
	value, found, err := reader.Get(key)
	if err != nil {
		return nil, err
	}
	if !found {
		return nil, fmt.Errorf("corrupt announcement: a row of table %#x is missing", key[0])
	}
	return store.NewDecoder(value, rowVersion), nil
}

func buildStageCountKey(stage api.AnnouncementState) store.Key {
	return store.NewKey(tableStageCounts).AppendString(string(stage))
}

// addStageCount counts only the stages that still have work to do.
func addStageCount(tx *store.Tx, stage api.AnnouncementState, delta int64) error {
	if stage != api.StateHeld && stage != api.StateReleased {
		return nil
	}
	return tx.AddUint(buildStageCountKey(stage), delta)
}
