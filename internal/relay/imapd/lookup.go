package imapd

import (
	"context"
	"slices"
	"time"

	"example.org/vostok/internal/api"
)

// attachWatcher returns the context of a request whose lookups this session can watch.
func (s *session) attachWatcher(ctx context.Context) context.Context {
	if s.Records == nil {
		return ctx
	}
	if s.watcher == nil {
		s.watcher = s.Records.NewWatcher(func() { s.conn.Wake(time.Now()) })
	}
	return s.watcher.Attach(ctx)
}

func (s *session) reportLookupChanges() {
	for keys := range slices.Chunk(s.watcher.TakeChanges(), api.MaxRecordOperations) {
		s.conn.Print("* XVOSTOK CHANGED")
		for _, key := range keys {
			s.conn.Print(" ", key.String())
		}
		s.conn.Print("\r\n")
	}
}
