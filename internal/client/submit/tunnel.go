package submit

import (
	"context"
	"encoding/json"
	"net/http"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

// Tunnel sends an API request on a connection of owner that is open anyway. It fails if there is none.
type Tunnel func(ctx context.Context, owner address.Address, method, target string, body []byte) (status int, content []byte, err error)

// submitThroughTunnel returns false if mail has to go by SMTP, though the relay may have accepted it.
func (s *Submitter) submitThroughTunnel(ctx context.Context, owner address.Address, mail Mail) (Result, bool) {
	if s.Tunnel == nil || len(mail.Raw) > api.MaxMessageRequestSize || len(mail.Recipients) > api.MaxMessageRequestRecipients {
		return Result{}, false
	}
	request := api.MessageRequest{Recipients: mail.Recipients, Message: mail.Raw}
	if len(mail.IDs) > 0 {
		for _, recipient := range mail.Recipients {
			request.DeliveryIDs = append(request.DeliveryIDs, mail.IDs[recipient])
		}
	}
	body, err := json.Marshal(request)
	if err != nil {
		return Result{}, false
	}
	var reply api.MessageResult
	status, content, err := s.Tunnel(ctx, owner, http.MethodPost, api.PathMessages, body)
	if err != nil || status != http.StatusOK || json.Unmarshal(content, &reply) != nil {
		return Result{}, false
	}
	switch reply.Code / 100 {
	case 2:
		return Result{}, true
	case 4, 5:
		_, err = classifyReply(&replyError{reply.Code, reply.Text})
		return Result{Err: err, Rejections: findLaggingRecipients(mail, err)}, true
	}
	return Result{}, false
}
