package federation

import "example.org/vostok/internal/api"

// MailboxPollID is wire format. No delivery has it, so its answer describes the mailbox: api.DeliveryWait
// with api.CauseNoMailbox means that it takes no mail from the asking relay.
var MailboxPollID = api.DeliveryID{1}

// applyBlock replaces the answers for MailboxPollID if the operator refuses the mail of sender.
func (r *Receiver) applyBlock(sender string, queries []api.DeliveryQuery, answers [][]api.DeliveryAnswer) {
	if !r.options.IsBlocked(sender) {
		return
	}
	for index, query := range queries {
		if query.IDs[0] == MailboxPollID {
			answers[index][0] = api.DeliveryAnswer{Status: api.DeliveryWait, Cause: api.CauseNoMailbox}
		}
	}
}
