package engine

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/automove"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// createOnFirstRelay returns a new device, and the domains of its addresses.
func createOnFirstRelay(ctx context.Context, t *testing.T, relays *relaytest.Network, options types.Options) (*Client, []string) {
	t.Helper()
	options.Network = relays.Network()
	device, err := Create(ctx, t.TempDir(), relays.Domain(0), options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, device.Close()) })
	addresses, err := device.ListAddresses()
	require.NoError(t, err)
	return device, listDomains(addresses)
}

func TestCreateAddsAnAddressOnThePartnerThatAccepts(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 4, relaytest.Options{HasPartners: true})
	relays.Stop(1)
	_, err := relays.Server(2).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: relays.Clock().Now().AddDate(0, 2, 0)})
	require.NoError(t, err)
	device, domains := createOnFirstRelay(t.Context(), t, relays, types.Options{})
	if expected := []string{"relay1.test", "relay4.test"}; !slices.Equal(domains, expected) {
		t.Fatalf("addresses are on %q, expected %q", domains, expected)
	}
	remembered, err := profile.Read(device.Profile, automove.LoadRelays)
	require.NoError(t, err)
	if len(remembered["relay1.test"].Partners) != 3 || len(remembered["relay4.test"].Partners) != 3 {
		t.Errorf("the device remembers %+v, expected three partners of each of its relays", remembered)
	}
	require.NoError(t, device.Sync(t.Context()))
	if status, err := device.GetStatus(t.Context()); err != nil || status.Problem != "" || status.WaitingFor != "" || status.SecondAddressRelays != nil {
		t.Errorf("GetStatus = %+v, %v; expected no problem, no change to announce and no hint", status, err)
	}
}

func TestProfileWithASingleAddressGetsOnlyAHint(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{HasPartners: true})
	device, _ := createOnFirstRelay(t.Context(), t, relays, types.Options{SingleAddress: true})
	require.NoError(t, device.Sync(t.Context()))
	status, err := device.GetStatus(t.Context())
	if err != nil || len(status.Addresses) != 1 || !slices.Equal(status.SecondAddressRelays, []string{"relay2.test", "relay3.test"}) {
		t.Errorf("GetStatus = %+v, %v; expected one address and both partners", status, err)
	}
}

func TestCreateKeepsTheFirstAddressIfItIsInterruptedWhileAPartnerHangs(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{HasPartners: true})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	device, domains := createOnFirstRelay(ctx, t, relays, types.Options{WrapHTTPTransport: func(next http.RoundTripper) http.RoundTripper {
		return transportFunc(func(request *http.Request) (*http.Response, error) {
			if request.URL.Host == "relay2.test" && ctx.Err() == nil {
				cancel()
				return nil, ctx.Err()
			}
			return next.RoundTrip(request)
		})
	}})
	if !slices.Equal(domains, []string{"relay1.test"}) {
		t.Errorf("addresses are on %q, expected relay1.test", domains)
	}
	require.NoError(t, device.Sync(t.Context()))
}

// What a second process finds during the first request to the partner is what a kill would leave.
func TestCreateStoresTheProfileBeforeItAsksAPartner(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		syncs           bool
		expectedDomains []string
	}{"read": {false, []string{"relay1.test", "relay2.test"}}, "sync": {true, []string{"relay1.test"}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relays, directory := relaytest.Start(t, 2, relaytest.Options{HasPartners: true}), t.TempDir()
			var earlyVersion uint32
			useProfile := sync.OnceValue(func() error {
				other, err := Open(directory, types.Options{Network: relays.Network()})
				if err != nil {
					return err
				}
				a, err := other.Records.ReadAccount()
				if err == nil {
					if earlyVersion = a.State.Version(); test.syncs {
						err = other.Sync(t.Context())
					}
				}
				return errors.Join(err, other.Close())
			})
			device, err := Create(t.Context(), directory, relays.Domain(0), types.Options{Network: relays.Network(), WrapHTTPTransport: func(next http.RoundTripper) http.RoundTripper {
				return transportFunc(func(request *http.Request) (*http.Response, error) {
					if request.URL.Host == "relay2.test" {
						_ = useProfile() // The test reads the result after Create.
					}
					return next.RoundTrip(request)
				})
			}})
			require.NoError(t, err)
			defer func() { require.NoError(t, device.Close()) }()
			require.NoError(t, useProfile())
			a, err := device.Records.ReadAccount()
			require.NoError(t, err)
			if domains := listDomains(a.State.ListAddresses()); !slices.Equal(domains, test.expectedDomains) || a.State.Version() > earlyVersion == test.syncs {
				t.Errorf("version %d follows %d and has addresses on %q, expected %q, and a greater version for a second address", a.State.Version(), earlyVersion, domains, test.expectedDomains)
			}
			require.NoError(t, device.Sync(t.Context()))
		})
	}
}
