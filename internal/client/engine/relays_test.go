package engine

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// signUpRefuser refuses the sign-ups on the first refusalCount relays that get one.
type signUpRefuser struct {
	next         http.RoundTripper
	refusalCount int

	mutex          sync.Mutex
	refusedDomains []string
}

func (r *signUpRefuser) RoundTrip(request *http.Request) (*http.Response, error) {
	r.mutex.Lock()
	isRefused := request.URL.Path == api.PathAccount && request.URL.Host != "relay1.test" && len(r.refusedDomains) < r.refusalCount
	if isRefused {
		r.refusedDomains = append(r.refusedDomains, request.URL.Host)
	}
	r.mutex.Unlock()
	if isRefused {
		return nil, api.Errorf(api.CodeForbidden, "this relay accepts no new accounts")
	}
	return r.next.RoundTrip(request)
}

// startWithPartners returns a user with one address, on relay1.test, who has read that relay's partners.
// Each relay has all others on its public list.
func startWithPartners(t *testing.T, relayCount int, partners ...string) (*relaytest.Network, *testDevice) {
	relays := relaytest.Start(t, relayCount, relaytest.Options{})
	alice := createTestDevice(t, relays, 0)
	relays.Reconfigure(0, func(config *relay.Config) { config.PartnerRelays = partners })
	relays.Clock().Jump(25 * time.Hour)
	syncDevices(alice)
	return relays, alice
}

func TestBareMoveTriesEverySuggestionAndThenThePartners(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for refusalCount := 1; refusalCount <= 3; refusalCount++ {
		t.Run(fmt.Sprint(refusalCount, " refusals"), func(t *testing.T) {
			t.Parallel()
			relays, alice := startWithPartners(t, 5, "relay4.test")
			announceClosing(t, relays, 0, "relay2.test", "relay3.test")
			refuser, options := &signUpRefuser{refusalCount: refusalCount}, alice.buildOptions()
			options.WrapHTTPTransport = func(next http.RoundTripper) http.RoundTripper {
				refuser.next = next
				return refuser
			}
			result, err := alice.adoptClient(Open(alice.directory, options)).ReplaceAddresses(t.Context(), "", types.MoveOptions{})
			tried := append(refuser.refusedDomains, listDomains(result.Addresses)...)
			slices.Sort(tried[:min(len(tried), 2)])
			expected := []string{"relay2.test", "relay3.test", "relay4.test"}[:min(refusalCount+1, 3)]
			if !slices.Equal(tried, expected) || errors.Is(err, ErrNoSuggestion) != (refusalCount == 3) {
				t.Errorf("the move tried %v and returned %v, expected %v and ErrNoSuggestion only if all refuse", tried, err, expected)
			}
		})
	}
}

func TestBareMoveReplacesADeadAddressWithARememberedPartner(t *testing.T) {
	t.Parallel()
	relays, alice := startWithPartners(t, 3, "relay2.test", "relay3.test")
	added, err := alice.AddSuggestedAddress(t.Context())
	require.NoError(t, err)
	if result, err := alice.ReplaceAddresses(t.Context(), "", types.MoveOptions{}); err == nil {
		t.Fatalf("ReplaceAddresses = %+v with two working relays, expected an error", result)
	}
	relays.Stop(0)
	if err := alice.Sync(t.Context()); err == nil {
		t.Fatal("Sync succeeded with a dead relay")
	}
	if advice, err := alice.DescribeUnreachableRelay(); err != nil || !strings.Contains(advice, "relay1.test") || !strings.Contains(advice, "'vostok move'") {
		t.Errorf("DescribeUnreachableRelay = %q, %v; expected the advice to leave relay1.test", advice, err)
	}
	result, err := alice.ReplaceAddresses(t.Context(), "", types.MoveOptions{})
	if domains := slices.Sorted(slices.Values(listDomains(result.Addresses))); err != nil || !slices.Contains(result.Addresses, added.Address) ||
		!slices.Equal(domains, []string{"relay2.test", "relay3.test"}) {
		t.Errorf("ReplaceAddresses = %+v, %v; expected %s and an address on the other partner", result, err, added.Address)
	}
}

func TestNoRelayIsSelectedFromThePublicListOrAfterItWasLeft(t *testing.T) {
	t.Parallel()
	relays, alice := startWithPartners(t, 3)
	alice.moveTo(1)
	announceClosing(t, relays, 1, "relay1.test")
	_, moveErr := alice.ReplaceAddresses(t.Context(), "", types.MoveOptions{})
	_, addErr := alice.AddSuggestedAddress(t.Context())
	_, suggestErr := alice.SuggestRelay(t.Context())
	for _, err := range []error{moveErr, addErr, suggestErr} {
		if !errors.Is(err, ErrNoSuggestion) {
			t.Errorf("error is %v, expected ErrNoSuggestion", err)
		}
	}
	result, err := alice.ReplaceAddresses(t.Context(), "https://RELAY3.test/", types.MoveOptions{})
	if err != nil || !slices.Equal(listDomains(result.Addresses), []string{"relay3.test"}) {
		t.Errorf("ReplaceAddresses = %+v, %v; expected an address on the named relay", result, err)
	}
}

func TestRelaysAreListedWithCapacityAndClosingDateAlsoAfterTheOwnHasDied(t *testing.T) {
	t.Parallel()
	relays, alice := startWithPartners(t, 4, "relay3.test")
	relays.Reconfigure(1, func(config *relay.Config) { config.Limits.Accounts = 7 })
	relays.Reconfigure(3, func(config *relay.Config) { config.Limits.Accounts = 9 })
	relays.Stop(2)
	announceClosing(t, relays, 0, "relay2.test")
	relays.WaitUntil("the notice has arrived", func() bool {
		syncDevices(alice)
		notices, err := alice.ListShutdownNotices()
		return err == nil && len(notices) > 0
	})
	expected := []string{"relay1.test current  0 closing", "relay2.test suggestion relay1.test 7", "relay3.test partner relay1.test unreachable", "relay4.test public  9"}
	for range 2 {
		listed, err := alice.ListRelays(t.Context())
		require.NoError(t, err)
		var rows []string
		for _, relay := range listed {
			row := fmt.Sprintf("%s %s %s unreachable", relay.Domain, relay.Source, relay.NamedBy)
			if relay.Problem == "" {
				row = strings.Replace(row, "unreachable", fmt.Sprint(*relay.FreeAccounts), 1)
			}
			if !relay.ClosingDate.IsZero() {
				row += " closing"
			}
			rows = append(rows, row)
		}
		if !slices.Equal(rows, expected) {
			t.Fatalf("the list is %q, expected %q", rows, expected)
		}
		relays.Stop(0)
		expected[0] = "relay1.test current  unreachable closing"
	}
}
