package host

import (
	"context"

	"example.org/vostok/client"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/internal/sim/observe"
	"example.org/vostok/internal/testnet"
)

// getAutoMoveOptions disables automatic moves unless the scenario has an automatic wave.
func (h *Host) getAutoMoveOptions() client.AutoMoveOptions {
	wave := h.settings.Scenario.FindAutomaticWave()
	if wave == nil {
		return client.AutoMoveOptions{IsDisabled: true}
	}
	return client.AutoMoveOptions{Spread: wave.Duration.Duration, UrgentSpread: wave.Duration.Duration}
}

// listPartners returns, by domain, the partners that the user's devices know at the start.
func (h *Host) listPartners(user int) map[string][]string {
	relays, partners := h.settings.Scenario.Relays, map[string][]string{}
	for _, own := range h.users.GetInitialList(user).Addresses {
		if relays.HasPartners {
			partners[own.Domain()] = testnet.ListPartners(localnet.ListDomains(relays.Count), own.Domain())
		}
	}
	return partners
}

// observeAutomaticMove syncs an offline user's device, and records the list that it then has. It requests no change.
func (d *device) observeAutomaticMove(ctx context.Context) error {
	start := d.host.GetElapsed()
	if !d.host.users.IsOnline(d.id.User) {
		if err := d.catchUp(ctx); err != nil {
			return err
		}
	}
	status, err := d.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	certificate, err := observe.ReadOwnCertificate(d.client)
	if err != nil {
		return err
	}
	d.recorder.RecordOwnCertificate(history.OwnListSeen, certificate, 0)
	if status.State != client.ChangeStateSaved && status.State != client.ChangeStateUnchanged {
		d.recorder.Record(history.Event{Kind: history.ChangeQueued, Version: status.Version, Reference: start})
	}
	return nil
}
