package relay

import (
	"context"
	"errors"
	"log/slog"

	"example.org/vostok/internal/relay/store"
)

// interruptionFilter drops the records about requests that failed because the
// services were stopping. A change of leader interrupts every request in
// progress, and its sender repeats it.
type interruptionFilter struct{ slog.Handler }

func (f interruptionFilter) Handle(ctx context.Context, record slog.Record) error {
	for attribute := range record.Attrs {
		if err, isError := attribute.Value.Any().(error); isError && (errors.Is(err, ErrNotLeader) || errors.Is(err, store.ErrClosed)) {
			return nil
		}
	}
	return f.Handler.Handle(ctx, record)
}

func (f interruptionFilter) WithAttrs(attributes []slog.Attr) slog.Handler {
	return interruptionFilter{f.Handler.WithAttrs(attributes)}
}

func (f interruptionFilter) WithGroup(name string) slog.Handler {
	return interruptionFilter{f.Handler.WithGroup(name)}
}
