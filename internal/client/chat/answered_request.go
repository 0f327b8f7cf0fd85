package chat

import (
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
)

// ListAnsweredRequests returns the IDs of the user's join requests with an open delivery that received, the last step of a handshake, answers.
func ListAnsweredRequests(tx *store.Tx, received *pgpmime.Received) (answered []int64, err error) {
	step := received.Headers[headerStep]
	if step != stepMemberAdded && step != stepContactAdded {
		return nil, nil
	}
	open, err := tx.ListOpenHandshakeMessages(received.Sender.Fingerprint())
	for _, id := range open {
		request, _, err := tx.GetMessage(id)
		if err != nil {
			return nil, err
		}
		if headers := request.Details.Headers; isJoinRequest(headers) && headers[headerJoinedGroup] == received.Headers["chat-group-id"] {
			answered = append(answered, id)
		}
	}
	return answered, err
}
