package queue

import (
	"slices"

	"example.org/vostok/internal/relay/envelope"
)

const (
	// maxBufferedBytes bounds the buffers of all destinations together.
	maxBufferedBytes = 32 << 20
	// maxBufferedDataBytes is the size of the largest data that an entry keeps.
	maxBufferedDataBytes = 16 << 10
)

// A destination that keeps up gets its entries from a buffer, and never reads the
// store. One that falls behind, or fails, reads them with its cursors.
//
// A buffered entry is also in tableReady, so a scan must not coexist with it:
// each scan first empties the buffer, and an entry that a scan may have seen is
// not buffered. The functions below require q.mutex.

func (e *entry) estimateMemory() int {
	const entryBytes, recipientBytes = 512, 48
	return entryBytes + e.CountBytes() + recipientBytes*len(e.Recipients)
}

// tryBuffer reports whether it added e, which has just been committed.
func (q *Queue) tryBuffer(d *destination, e *entry) bool {
	if d.cursors[e.Class][cursorSend] != nil || d.isScanning || e.id <= d.maxScannedID ||
		len(d.buffers[e.Class]) >= 2*MaxBatchMessages || q.bufferedBytes+e.estimateMemory() > maxBufferedBytes {
		return false
	}
	d.buffers[e.Class] = append(d.buffers[e.Class], e)
	q.bufferedBytes += e.estimateMemory()
	return true
}

// takeBuffered removes entries up to the first that admit rejects.
func (q *Queue) takeBuffered(d *destination, class envelope.Class, admit func(*entry) bool) []*entry {
	buffer, count := d.buffers[class], 0
	for count < len(buffer) && admit(buffer[count]) {
		q.bufferedBytes -= buffer[count].estimateMemory()
		count++
	}
	d.buffers[class] = slices.Clone(buffer[count:])
	return buffer[:count]
}

// spillBuffer leaves the buffered entries to the send cursor.
func (q *Queue) spillBuffer(d *destination, class envelope.Class) {
	for _, e := range q.takeBuffered(d, class, func(*entry) bool { return true }) {
		d.rewindCursor(class, cursorSend, e.key)
	}
}

func (d *destination) hasUnsent(class envelope.Class) bool {
	return d.cursors[class][cursorSend] != nil || len(d.buffers[class]) > 0
}
