package records

import (
	"io"
	"testing"

	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/peer"
)

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func TestLargePeerRequestIsChargedBeforeItIsRead(t *testing.T) {
	const length = 1 << 20
	memory := budget.New(64 << 20)
	var heldBytes int64
	body := readerFunc(func([]byte) (int, error) {
		heldBytes = memory.GetStats().Held
		return 0, io.ErrUnexpectedEOF
	})
	service := &Service{options: Options{Memory: memory}}
	service.ServePeer(t.Context(), peer.Request{Sender: "relay2.test", Length: length, Body: body, Interrupt: func() {}})
	if heldBytes < length || memory.GetStats().Held != 0 {
		t.Fatalf("%d bytes were held during the read and %d afterwards, expected at least %d and 0", heldBytes, memory.GetStats().Held, length)
	}
}
