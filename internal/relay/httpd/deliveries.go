package httpd

import (
	"net/http"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/deliveries"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

// maxDeliveriesBodySize fits the longest valid api.DeliveryRequest, which has one ID in each query.
const maxDeliveriesBodySize = (api.MaxDeliveryIDs + api.MaxDeliveryDomains) * (address.MaxLength + 96)

// DeliveriesAPI tells an account what has become of its deliveries.
type DeliveriesAPI struct {
	Deliveries *deliveries.Service
	Store      *store.Store
	Mailboxes  *mailbox.Service
	Gate       *admission.Gate
	Clock      *clock.Clock
}

// ListRoutes returns the endpoint.
func (h DeliveriesAPI) ListRoutes() []Route {
	return []Route{{Pattern: "POST " + api.PathDeliveries, Access: AccessAny, Serve: h.postDeliveries}}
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
