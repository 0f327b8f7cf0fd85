package deliveries_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/deliveries"
)

func TestAccountAddsALimitedNumberOfDomains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := deliveries.New(deliveries.Options{Domain: "own.test", Queue: scriptedQueue{}})
		countStates := func(owner address.Address, format string, domainCount int) (stateCount int) {
			request := api.DeliveryRequest{Domains: map[string]api.Epoch{}}
			for index := range domainCount {
				request.Domains[fmt.Sprintf(format, index)] = 0
			}
			report, err := service.Answer(t.Context(), owner, request)
			require.NoError(t, err)
			for _, domain := range report.Domains {
				if domain.State != api.DomainUnknown {
					stateCount++
				}
			}
			return stateCount
		}
		require.Equal(t, 4096, countStates("mallory@own.test", "%d.invalid", 5000))
		require.Equal(t, 10, countStates("mallory@own.test", "known%d.test", 10))
		require.Equal(t, 10, countStates("alice@own.test", "%d.invalid", 10))
	})
}
