package httpd

import (
	"net/http"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/drain"
)

// DrainAPI serves api.PathDrain and api.PathDrainOrders.
type DrainAPI struct {
	Drains *drain.Service
}

// ListRoutes returns the endpoints.
func (h DrainAPI) ListRoutes() []Route {
	return []Route{
		{"PUT " + api.PathDrain, AccessActive, h.putDrain},
		{"GET " + api.PathDrain, AccessAny, h.getDrain},
		{"DELETE " + api.PathDrain, AccessAny, h.deleteDrain},
		{"POST " + api.PathDrainOrders, AccessPublic, h.postOrder},
	}
}

func (h DrainAPI) putDrain(request *http.Request, owner address.Address) (any, error) {
	body, err := decodeBody[*api.DrainRequest](request, maxSmallBodySize)
	if err != nil {
		return nil, err
	}
	if body == nil {
		return nil, api.Errorf(api.CodeInvalidRequest, "request body is missing")
	}
	return h.Drains.Start(request.Context(), owner, *body)
}

func (h DrainAPI) getDrain(request *http.Request, owner address.Address) (any, error) {
	return h.Drains.GetStatus(request.Context(), owner)
}

func (h DrainAPI) deleteDrain(request *http.Request, owner address.Address) (any, error) {
	version, err := parseVersion(request, api.QueryVersion)
	if err != nil {
		return nil, err
	}
	return nil, h.Drains.Stop(request.Context(), owner, version)
}

func (h DrainAPI) postOrder(request *http.Request, _ address.Address) (any, error) {
	order, err := decodeBody[api.DrainOrder](request, maxSmallBodySize)
	if err != nil {
		return nil, err
	}
	return h.Drains.ApplyOrder(request.Context(), order.Signed)
}
