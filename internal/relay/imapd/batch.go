package imapd

import (
	"errors"
	"sync"
	"unsafe"

	"example.org/vostok/internal/format/mailbatch"
	"example.org/vostok/internal/relay/store"
)

const (
	// One XVOSTOK BATCH ends after mailbatch.MaxEntries messages, or with the message that reaches
	// maxBatchCommandBytes. The device can then keep all of them in memory.
	maxBatchCommandBytes = 2 << 20
	// batchPageMessages is the length of a run, so that a typical mailbox is scanned once.
	batchPageMessages = 128
	// A response is written once it has minResponseBytes. Slices then fit its buffer.
	minResponseBytes    = 16 << 10
	responseBufferBytes = 32 << 10
)

// batchBuffers is the memory of writeBatches.
type batchBuffers struct {
	response [responseBufferBytes]byte
	slice    store.ReadBuffer
}

var batchBufferPool = sync.Pool{New: func() any { return new(batchBuffers) }}

// errBatchFull ends the pages of XVOSTOK BATCH.
var errBatchFull = errors.New("the batch is full")

// runBatch serves XVOSTOK BATCH.
func (s *session) runBatch(c *command) error {
	c.expect(' ')
	afterUID := c.readNumber()
	if err := c.readEnd(); err != nil {
		return err
	}
	if err := s.confirmLeadership(); err != nil {
		return err
	}
	uids := &s.selection.uids
	start := uids.countThrough(afterUID)
	end := min(start+mailbatch.MaxEntries, uids.length)
	if start < end {
		s.conn.Flush() // The client's timeout for the commands before this one does not allow for the transfer.
	}
	var byteCount int64
	err := s.visitPages([]span{{start, end}}, batchPageMessages, func(page []entry) (err error) {
		for index := range page {
			if byteCount += getBatchedSize(&page[index]); byteCount >= maxBatchCommandBytes {
				page, end, err = page[:index+1], page[index].index+1, errBatchFull
				break
			}
		}
		if writeErr := s.writeBatches(page); writeErr != nil {
			return writeErr
		}
		return err
	})
	if err != nil && !errors.Is(err, errBatchFull) {
		return err
	}
	if end < uids.length {
		c.code = "XMORE " + formatNumber(uids.getUID(end-1))
	}
	return nil
}

// getBatchedSize returns 0 for a message whose content a batch omits.
func getBatchedSize(message *entry) int64 {
	if message.Size > mailbatch.MaxMessageBytes {
		return 0
	}
	return message.Size
}

// writeBatches is writePage for XVOSTOK BATCH responses.
func (s *session) writeBatches(page []entry) error {
	var largestSize int64
	for index := range page {
		largestSize = max(largestSize, getBatchedSize(&page[index]))
	}
	release, err := s.reserveMemory(int64(len(page))*entryBytes + int64(unsafe.Sizeof(batchBuffers{})) + 2*largestSize)
	if err != nil {
		return err
	}
	defer release()
	buffers := batchBufferPool.Get().(*batchBuffers)
	defer batchBufferPool.Put(buffers)
	batch := buffers.response[:0]
	for index := 0; index < len(page) && s.conn.Err() == nil; index++ {
		if batch, err = s.appendToBatch(batch, page[index], &buffers.slice); err != nil {
			return err
		}
		if len(batch) >= minResponseBytes || len(batch) > 0 && index == len(page)-1 {
			s.writeLiteralResponse("BATCH", batch)
			batch = buffers.response[:0]
		}
	}
	for index := 0; index < len(page) && s.conn.Err() == nil; index++ {
		if getBatchedSize(&page[index]) > 0 {
			s.recordDownload(page[index])
		}
	}
	return s.conn.Err()
}

// appendToBatch leaves out a message that was deleted after its page was read, or that it has quarantined.
func (s *session) appendToBatch(batch []byte, message entry, buffer *store.ReadBuffer) ([]byte, error) {
	if message.Size > mailbatch.MaxMessageBytes {
		omitted := mailbatch.Entry{UID: message.UID, ArrivedAt: message.Received, OmittedBytes: uint32(message.Size)}
		return omitted.AppendTo(batch), nil
	}
	content, err := s.Mailboxes.ReadEntry(s.ctx, message.Message, buffer)
	if err != nil {
		return batch, s.handleReadError(message, err)
	}
	return content.AppendTo(batch), nil
}
