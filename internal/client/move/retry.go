package move

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/internal/api"
)

// maxOverloadWait is how long one request waits for a relay that names a time to return.
const maxOverloadWait = 5 * time.Minute

// repeatWhileOverloaded calls request again when the relay asks for that. Such a relay is
// working, so failing, or turning to another, would only add to the load.
func (c *Service) repeatWhileOverloaded(ctx context.Context, request func() error) error {
	for waited := time.Duration(0); ; {
		err := request()
		refusal, isRefusal := errors.AsType[*api.Error](err)
		if !isRefusal || refusal.RetryAfter == 0 {
			return err
		}
		delay := max(time.Duration(refusal.RetryAfter), time.Second)
		if waited += delay; waited > maxOverloadWait || c.Clock.Sleep(ctx, delay) != nil {
			return err
		}
	}
}
