package httpd

import (
	"net/http"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/partner"
)

// OutagesAPI reports the outages of partner relays. It answers from stored state, and connects to nobody.
type OutagesAPI struct{ Partners *partner.Monitor }

// ListRoutes returns the endpoint.
func (a OutagesAPI) ListRoutes() []Route {
	return []Route{{"GET " + api.PathOutages + "{domain}", AccessPublic, a.getOutage}}
}

func (a OutagesAPI) getOutage(request *http.Request, _ address.Address) (any, error) {
	report, isObserved := a.Partners.GetOutage(request.PathValue("domain"))
	if !isObserved {
		return nil, api.Errorf(api.CodeNotFound, "%.80q is no partner of this relay", request.PathValue("domain"))
	}
	return report, nil
}
