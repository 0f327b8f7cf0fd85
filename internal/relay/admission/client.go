package admission

import (
	"context"

	"example.org/vostok/internal/relay/budget"
)

// DescribeClient returns the key of the request's IP address, which is empty if that is
// exempt from the limits, and whether the request's account is still charged to it.
func DescribeClient(ctx context.Context) (name string, isNewAccount bool) {
	from := getOrigin(ctx)
	if !from.isLimited {
		return "", false
	}
	return from.client.String(), budget.GetOwner(ctx) == from.client
}
