package api

import (
	"context"
	"net/http"
)

// PathDrainOrders takes a POST with a [DrainOrder], without a login.
const PathDrainOrders = PathPrefix + "/drain-orders"

// DrainOrder is the signed state of one address.
type DrainOrder struct {
	// Signed has the format of package drainorder.
	Signed []byte `json:"signed"`
}

// DrainReceipt answers a DrainOrder. It says nothing about the address, since an order can be replayed.
type DrainReceipt struct {
	// Position is in the lineage of a relay that has the order's state, or a newer one.
	Position Position `json:"position"`
	// Proof shows that the server has the account, and is not a later owner of the domain.
	Proof []byte `json:"proof"`
}

// PostDrainOrder sends order to the relay at domain. CodeNotFound means that no account there has signed it.
func (c *Client) PostDrainOrder(ctx context.Context, domain string, order DrainOrder) (DrainReceipt, error) {
	var receipt DrainReceipt
	err := c.send(ctx, request{domain: domain, method: http.MethodPost, path: PathDrainOrders, body: order}, &receipt)
	return receipt, err
}
