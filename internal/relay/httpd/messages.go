package httpd

import (
	"context"
	"net/http"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

// MessagesAPI submits one small mail.
type MessagesAPI struct {
	Submit func(ctx context.Context, login address.Address, request api.MessageRequest) api.MessageResult
}

// ListRoutes returns the endpoint.
func (h MessagesAPI) ListRoutes() []Route {
	return []Route{{Pattern: "POST " + api.PathMessages, Access: AccessActive, Serve: h.postMessage}}
}

func (h MessagesAPI) postMessage(request *http.Request, owner address.Address) (any, error) {
	mail, err := decodeBody[api.MessageRequest](request, maxSmallBodySize)
	if err != nil {
		return nil, err
	}
	if len(mail.Recipients) == 0 || len(mail.Recipients) > api.MaxMessageRequestRecipients || len(mail.Message) > api.MaxMessageRequestSize {
		return nil, api.Errorf(api.CodeInvalidRequest, "a mail needs 1 to %d recipients and at most %d bytes; submit others by SMTP",
			api.MaxMessageRequestRecipients, api.MaxMessageRequestSize)
	}
	if len(mail.DeliveryIDs) > 0 && len(mail.DeliveryIDs) != len(mail.Recipients) {
		return nil, api.Errorf(api.CodeInvalidRequest, "delivery_ids has %d elements, expected none or %d", len(mail.DeliveryIDs), len(mail.Recipients))
	}
	for index, recipient := range mail.Recipients {
		if mail.Recipients[index], err = address.Parse(recipient.String()); err != nil {
			return nil, api.Errorf(api.CodeInvalidRequest, "recipient %d: %v", index, err)
		}
	}
	return h.Submit(request.Context(), owner, mail), nil
}
