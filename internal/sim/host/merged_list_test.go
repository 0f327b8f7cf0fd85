package host

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/relay/relaytest"
)

// Two devices each add an address to the same list. Neither's proposal has the list that the contacts get.
func TestHistoryHasTheVersionOfAMergedList(t *testing.T) {
	t.Parallel()
	ctx, relays, linkPath := t.Context(), relaytest.Start(t, 3, relaytest.Options{}), filepath.Join(t.TempDir(), "link")
	h := openSeedingHost(t, loadPopulation(t, "accounts.device_weights=[0,1]"))
	h.network, h.logger = relays.Network(), slog.New(slog.DiscardHandler)
	var err error
	h.history, err = history.Create(h.settings.GetHistoryDirectory())
	require.NoError(t, err)

	var sibling *device
	addOnSibling := sync.OnceFunc(func() {
		_, err := sibling.client.AddAddress(ctx, population.FormatRelayDomain(3))
		require.NoError(t, err)
	})
	first, err := h.newDevice(DeviceID{}, false, func(_ DeviceID, options client.Options) (*client.Client, error) {
		recordEvent := options.OnEvent
		options.Network, options.OnEvent = h.network, func(event client.Event) {
			recordEvent(event)
			if _, isProposal := event.(client.ChangeProposed); isProposal {
				addOnSibling()
			}
		}
		return client.Create(ctx, t.TempDir(), population.FormatRelayDomain(1), options)
	})
	require.NoError(t, err)
	require.NoError(t, first.client.ExportDevice(ctx, linkPath))
	linkFile, err := os.Open(linkPath)
	require.NoError(t, err)
	defer func() { require.NoError(t, linkFile.Close()) }()
	sibling, err = h.newDevice(DeviceID{Device: 1}, false, func(_ DeviceID, options client.Options) (*client.Client, error) {
		options.Network = h.network
		return client.ImportDevice(ctx, t.TempDir(), linkFile, "sibling", options)
	})
	require.NoError(t, err)
	contact, err := client.Create(ctx, t.TempDir(), population.FormatRelayDomain(1), client.Options{Network: h.network})
	require.NoError(t, err)
	card, err := contact.ExportContact()
	require.NoError(t, errors.Join(err, contact.Close()))
	for _, own := range []*device{first, sibling} {
		_, err = own.client.ImportContacts(bytes.NewReader(card))
		require.NoError(t, errors.Join(err, own.client.Sync(ctx)))
	}

	_, err = first.client.AddAddress(ctx, population.FormatRelayDomain(2))
	require.NoError(t, errors.Join(err, first.client.Sync(ctx), sibling.client.Sync(ctx)))
	merged := first.getOwnList()
	require.Len(t, merged.Addresses, 3)
	require.NoError(t, errors.Join(first.close(), sibling.close(), h.history.Close()))
	var events []history.Event
	require.NoError(t, history.ReadDirectory(h.settings.GetHistoryDirectory(), func(event history.Event) { events = append(events, event) }))
	require.True(t, slices.ContainsFunc(events, func(event history.Event) bool {
		return event.Kind == history.ChangeProposed && event.Version == merged.Version && event.List == history.DigestList(merged.Addresses)
	}), "no proposal has %+v: %v", merged, events)
}
