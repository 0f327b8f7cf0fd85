package imapd

import (
	"context"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

// MoveLinks is the part of [movelink.Service] that the server uses.
type MoveLinks interface {
	FormatAdvice(reader store.Reader, owner address.Address) (line string, hasLink bool, _ error)
	IsAwaitingSelection(reader store.Reader, owner address.Address) (bool, error)
	ConfirmSelection(ctx context.Context, owner address.Address) error
}

// confirmSelection precedes a command that the client has sent after reading the earlier responses. The response
// to a SELECT may be lost, and Delta Chat would then skip the forwarded mail at its next one. After an error,
// the next command tries again.
func (s *session) confirmSelection() {
	s.isAwaitingSelection = s.MoveLinks.ConfirmSelection(s.ctx, s.owner) != nil
}
