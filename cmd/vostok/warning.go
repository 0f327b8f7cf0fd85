package main

import (
	"context"
	"log/slog"
	"slices"
	"strings"

	"example.org/vostok/internal/terminal"
)

// warningHandler prints the client's log records as the commands print their own
// warnings: one line of the form "warning: MESSAGE (KEY: VALUE): ERROR".
type warningHandler struct {
	app        *application
	attributes []slog.Attr
}

func (warningHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelWarn
}

func (h warningHandler) Handle(_ context.Context, record slog.Record) error {
	var details []string
	var cause string
	for _, attribute := range slices.AppendSeq(slices.Clone(h.attributes), record.Attrs) {
		if value := attribute.Value.Resolve().String(); attribute.Key == "error" {
			cause = ": " + value
		} else {
			details = append(details, attribute.Key+": "+value)
		}
	}
	line := record.Message
	if len(details) > 0 {
		line += " (" + strings.Join(details, ", ") + ")"
	}
	h.app.printWarning(terminal.EscapeLine(line + cause))
	return nil
}

func (h warningHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return warningHandler{h.app, slices.Concat(h.attributes, attributes)}
}

// WithGroup leaves keys unqualified, because the lines are not parsed.
func (h warningHandler) WithGroup(string) slog.Handler { return h }
