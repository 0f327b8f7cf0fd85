package httpd

import (
	"fmt"
	"net/http"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/deliveries"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

// maxDeliveriesBodySize fits the longest valid api.DeliveryRequest, which has one ID in each query.
const maxDeliveriesBodySize = (api.MaxDeliveryIDs + api.MaxDeliveryDomains) * (address.MaxLength + 96)

const upgradeRequestInterval = 7 * 24 * time.Hour

// DeliveriesAPI tells an account what has become of its deliveries.
type DeliveriesAPI struct {
	Deliveries *deliveries.Service
	Store      *store.Store
	Mailboxes  *mailbox.Service
	Gate       *admission.Gate
	Clock      *clock.Clock
}

// ListRoutes returns the endpoint, and the one that it has replaced.
func (h DeliveriesAPI) ListRoutes() []Route {
	return []Route{
		{Pattern: "POST " + api.PathDeliveries, Access: AccessAny, Serve: h.postDeliveries},
		{Pattern: "POST " + api.PathPrefix + "/progress", Access: AccessAny, Serve: h.rejectProgress},
	}
}

// rejectProgress also mails the account once per upgradeRequestInterval, because the clients that
// call it do not display its errors.
func (h DeliveriesAPI) rejectProgress(request *http.Request, owner address.Address) (any, error) {
	now := h.Clock.Now()
	key := fmt.Sprintf("upgrade.%d.%s", now.Truncate(upgradeRequestInterval).Unix(), owner)
	message := envelope.Envelope{
		Recipients: []address.Address{owner}, SourceDomain: owner.Domain(), DeduplicationKey: []byte(key),
		Data: notice.FormatUpgradeRequest(owner.Domain(), key, now),
	}
	var isRetry []bool
	err := h.Store.ViewLocal(request.Context(), func(reader store.Reader) (err error) {
		isRetry, err = h.Mailboxes.ListRetries(reader, message)
		return err
	})
	if err == nil && !isRetry[0] {
		// The next request repeats it after a failure. Any other error code would make the client distrust its relay.
		_ = h.Store.Update(request.Context(), func(tx *store.Tx) error {
			_, err := h.Mailboxes.Deliver(tx, message)
			return err
		})
	}
	return rejectUnknownPath(request, owner)
}

func (h DeliveriesAPI) postDeliveries(request *http.Request, owner address.Address) (any, error) {
	query, err := decodeBody[api.DeliveryRequest](request, maxDeliveriesBodySize)
	if err != nil {
		return nil, err
	}
	if err := query.Validate(); err != nil {
		return nil, api.Errorf(api.CodeInvalidRequest, "%v", err)
	}
	ctx, cost := request.Context(), len(query.Domains)/4
	for _, each := range query.Queries {
		cost += len(each.IDs)
	}
	h.Gate.Throttle(ctx, cost)
	report, err := h.Deliveries.Answer(ctx, owner, query)
	if err == nil && query.IncludesMailbox {
		err = h.Store.ViewLocal(ctx, func(reader store.Reader) error {
			status, err := h.Mailboxes.GetStatus(reader, owner)
			report.IsMailboxFull = status.IsFull
			return err
		})
	}
	report.Time = h.Clock.Now().UTC()
	return report, err
}
