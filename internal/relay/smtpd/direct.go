package smtpd

import (
	"context"
	"strconv"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/wire"
)

// SubmitMessage treats request as a transaction of login on the submission server would, and returns
// the final reply. The caller has authenticated login and reserved the memory.
func (s *Server) SubmitMessage(ctx context.Context, login address.Address, request api.MessageRequest) api.MessageResult {
	direct := &session{Options: &s.options, policy: s.policy, ctx: ctx, login: login}
	message := &wire.Message{Envelope: envelope.Envelope{From: login, Data: request.Message}}
	recipients := make([]recipient, len(request.Recipients))
	for index := range recipients {
		if recipients[index].address = request.Recipients[index]; len(request.DeliveryIDs) > 0 {
			recipients[index].id = request.DeliveryIDs[index]
		}
	}
	setRecipients(&message.Envelope, recipients)
	var pending pendingMessage
	var err error
	if pending.store, err = s.policy.prepareMessage(direct, message); err == nil {
		messageCount.Add(1)
		err = direct.commitBatch(ctx, []*pendingMessage{&pending})
	}
	if err == nil {
		s.policy.reachCrashPoint()
	} else if pending.reply = convertRefusal(err); pending.reply == nil {
		if pending.reply = replyLocalFailure; ctx.Err() == nil {
			s.options.Logger.Error("cannot store a message", "error", err)
		}
	}
	digits, text, _ := strings.Cut(strings.TrimSpace(pending.reply.text), " ")
	code, _ := strconv.Atoi(digits) // newReply wrote them.
	return api.MessageResult{Code: code, Text: text}
}
