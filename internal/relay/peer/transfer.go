package peer

import (
	"io"
	"net"
	"time"

	"example.org/vostok/internal/relay/budget"
)

// Timeouts measure progress, so that a transfer of any size succeeds on a slow path.
const (
	// ProgressTimeout is how long one read or write of a transfer may take.
	ProgressTimeout = time.Minute
	// maxBufferedBytes of a request may still be in buffers when its last write
	// returns, and leave them at minBytesPerSecond.
	maxBufferedBytes, minBytesPerSecond = 8 << 20, 16 << 10
)

// ComputeResponseTimeout returns how long to wait for the response to a request of
// length bytes, after its last write.
func ComputeResponseTimeout(length int64) time.Duration {
	return ProgressTimeout + time.Duration(min(length, maxBufferedBytes)/minBytesPerSecond)*time.Second
}

// NewProgressWriter returns a writer to connection whose writes fail once they move
// nothing for ProgressTimeout. If memory is not nil and expires, it calls interrupt.
func NewProgressWriter(connection net.Conn, memory *budget.Reservation, interrupt func()) io.Writer {
	if memory == nil {
		return progressWriter{connection}
	}
	return memory.Writer(progressWriter{connection}, interrupt)
}

type progressWriter struct{ connection net.Conn }

func (w progressWriter) Write(data []byte) (int, error) {
	return writeInSteps(w.connection, data, func() error { return w.connection.SetWriteDeadline(time.Now().Add(ProgressTimeout)) })
}

// linkWriter is progressWriter for a link.
type linkWriter link

func (w *linkWriter) Write(data []byte) (int, error) {
	defer w.writeDeadline.Store(0)
	return writeInSteps(w.stream, data, func() error {
		w.writeDeadline.Store(time.Now().Add(ProgressTimeout).UnixNano())
		return nil
	})
}

// writeInSteps calls beginStep before each part of data.
func writeInSteps(output io.Writer, data []byte, beginStep func() error) (writtenCount int, err error) {
	const maxStepBytes = 4 * recordBytes
	for writtenCount < len(data) && err == nil {
		if err = beginStep(); err == nil {
			var count int
			count, err = output.Write(data[writtenCount:min(len(data), writtenCount+maxStepBytes)])
			writtenCount += count
		}
	}
	return writtenCount, err
}

// progressReader reads a body of a known length, and reports an early end as an error.
type progressReader struct {
	link      *link
	remaining int
	// err is the first failure, after which the link is out of step.
	err error
}

func (r *progressReader) Read(buffer []byte) (count int, err error) {
	if r.err != nil {
		return 0, r.err
	} else if r.remaining == 0 {
		return 0, io.EOF
	}
	r.link.readDeadline.Store(time.Now().Add(ProgressTimeout).UnixNano())
	count, r.err = r.link.stream.Read(buffer[:min(len(buffer), r.remaining)])
	r.link.readDeadline.Store(0)
	if r.remaining -= count; r.remaining == 0 {
		r.err = nil
	} else if r.err == io.EOF { //nolint:errorlint // tls.Conn does not wrap it.
		r.err = io.ErrUnexpectedEOF
	}
	r.link.noteReceipt()
	return count, r.err
}
