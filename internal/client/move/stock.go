package move

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/deviceoutbox"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/client/submit"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/pgpmime"
)

// This file supports stock chatmail relays, which offer only SMTP and IMAP.

const (
	deviceOutboxStateName   = "device_outbox"
	deviceOutboxStateFormat = 1
)

var errHeldBySibling = errors.New("another of your devices holds the updates, because the relay has no outbox")

// EnsureAccount creates the account if it does not exist. On a stock relay the
// first IMAP login does that, and info has only this device's time.
func (c *Service) EnsureAccount(ctx context.Context, login api.Credentials, devices ...api.ID) (info api.Info, isStock bool, err error) {
	if info, err = c.API.CreateAccount(ctx, login, devices...); !errors.Is(err, api.ErrUnsupported) {
		return info, false, err
	}
	session, err := fetch.Dial(ctx, c.Network, login.Address, login.Password)
	if err != nil {
		return api.Info{}, true, fmt.Errorf("the server is no Vostok relay, and the login as on a chatmail relay failed: %w", err)
	}
	session.Close()
	return api.Info{Time: c.Clock.Now()}, true, nil
}

// probeMailbox performs announce.ActionProbe.
func (c *Service) probeMailbox(ctx context.Context, login api.Credentials) (result announce.Result) {
	var isStock bool
	if _, isStock, result.Err = c.EnsureAccount(ctx, login); isStock {
		result.Holder = c.DeviceID
	}
	return result
}

func loadDeviceOutbox(tx *store.Tx) (map[api.ID]deviceoutbox.Entry, error) {
	entries := make(map[api.ID]deviceoutbox.Entry)
	if _, found, err := tx.GetState(deviceOutboxStateName); err != nil || !found {
		return entries, err
	}
	encoded, err := tx.RequireState(deviceOutboxStateName, deviceOutboxStateFormat)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(encoded, &entries); err != nil {
		return nil, fmt.Errorf("decode device outbox: %w", err)
	}
	return entries, nil
}

// GetHeldStatus answers for the device outbox what api.GetAnnouncement answers
// for a relay.
func (c *Service) GetHeldStatus(a *announce.Account, announcement account.Announcement) (api.AnnouncementStatus, error) {
	if announcement.Holder != c.DeviceID {
		if announcement.Served {
			return api.AnnouncementStatus{State: api.StateDone, Version: announcement.ReleasedVersion, Served: true}, nil
		}
		return api.AnnouncementStatus{}, errHeldBySibling
	}
	entries, err := profile.Read(c.Profile, loadDeviceOutbox)
	if err != nil {
		return api.AnnouncementStatus{}, err
	}
	entry := entries[announcement.ID]
	return entry.GetStatus(api.DetailUndelivered, c.Records.GetCorrectedTime(a))
}

// heldAnnouncement is the subject of one step on the device outbox. The
// announcement lock keeps other processes from changing it meanwhile.
type heldAnnouncement struct {
	*passExecutor
	step  announce.Step
	entry deviceoutbox.Entry
}

// performHeldStep performs a step for an announcement that has a Holder, and then
// submits its chunks if they are due.
func (e *passExecutor) performHeldStep(ctx context.Context, step announce.Step) (result announce.Result, err error) {
	c := e.client
	if step.Announcement.Holder != c.DeviceID {
		return announce.Result{Err: errHeldBySibling}, nil
	}
	entries, err := profile.Read(c.Profile, loadDeviceOutbox)
	if err != nil {
		return result, err
	}
	held := heldAnnouncement{passExecutor: e, step: step, entry: entries[step.Announcement.ID]}
	if err := held.applyStep(ctx); err != nil {
		return result, err
	}
	relayErr, err := held.submitPending(ctx)
	if err != nil {
		return result, err
	}
	// The release is reported even if the relay fails, so that the loop no
	// longer takes the announcement for one that it can amend.
	if relayErr != nil && step.Announcement.ReleasedVersion != 0 {
		return announce.Result{Holder: c.DeviceID, Err: relayErr}, nil
	}
	result.Holder = c.DeviceID
	result.Status, result.Err = held.entry.GetStatus(api.DetailNone, c.Records.GetCorrectedTime(&e.account))
	return result, nil
}

func (h *heldAnnouncement) applyStep(ctx context.Context) error {
	step, now := h.step, h.client.Records.GetCorrectedTime(&h.account)
	switch step.Action {
	case announce.ActionUpload:
		h.entry.Upload(step.Version, h.recipients.digest, time.Duration(*step.ReleaseAfter), time.Duration(step.ReleaseDeadline), now)
	case announce.ActionAmend:
		h.entry.Amend(step.Version, h.recipients.digest, (*time.Duration)(step.ReleaseAfter), now)
	case announce.ActionCancel:
		h.entry.Cancel(step.Version)
	}
	if h.entry.IsDue(api.MaxHold, now) && h.isNeeded(now) {
		messages, err := h.buildMessages(ctx, now)
		if err != nil {
			return err
		}
		h.entry.Release(messages)
		defer crashpoint.Reach("client.stock.after-release")
	} else if step.Action == announce.ActionObserve {
		return nil
	}
	return h.saveEntry(ctx)
}

// isNeeded is false if the loop is about to amend or cancel the announcement.
// Unlike a relay, the device knows that, and saves the set.
func (h *heldAnnouncement) isNeeded(now time.Time) bool {
	stage, _ := announce.FindCarrier(h.account.State)
	return stage == announce.StageSaved && announce.IsWinner(&h.account, h.step.Announcement.ID, h.client.GetTimers(), now) &&
		h.entry.Version >= h.account.State.RequiredVersion()
}

// buildMessages returns whole chunks, because a stock relay cannot slice them and
// would take 83 minutes for 5,000 slices. It requires From to be the login.
func (h *heldAnnouncement) buildMessages(ctx context.Context, now time.Time) ([]deviceoutbox.Message, error) {
	c, announcement := h.client, h.step.Announcement
	contacts, err := c.ReadRecipients(ctx, &h.account)
	if err != nil {
		return nil, err
	}
	recipients, err := c.BuildRecipients(announcement, contacts)
	if err != nil {
		return nil, err
	}
	certificate, err := c.Records.Certify(h.account.State)
	if err != nil {
		return nil, err
	}
	payloads, err := keyupdate.BuildPayloads(deriveSessionKey(announcement), certificate, announcement.Outbox, rand.Reader)
	if err != nil {
		return nil, err
	}
	var messages []deviceoutbox.Message
	for _, chunk := range recipients.Chunks {
		var addresses []address.Address
		var keyPackets [][]byte
		for _, recipient := range chunk.Recipients {
			addresses, keyPackets = append(addresses, recipient.Address), append(keyPackets, recipient.KeyPacket)
		}
		slices.Sort(addresses)
		messages = append(messages, deviceoutbox.Message{
			Recipients: slices.Compact(addresses),
			Data:       keyupdate.Assemble(announcement.Outbox, pgpmime.NewMessageID(), now, keyPackets, payloads.Select(chunk.SEIPDVersion)),
		})
	}
	return messages, nil
}

// submitPending tries each pending chunk once. relayErr is set if the relay
// failed, or refused a whole chunk; the loop then retries, and finally fails over.
func (h *heldAnnouncement) submitPending(ctx context.Context) (relayErr, err error) {
	for index, attemptCount := 0, 0; index < len(h.entry.Pending); attemptCount++ {
		if err := h.client.Clock.Sleep(ctx, deviceoutbox.ComputePause(attemptCount)); err != nil {
			return nil, err
		}
		message := h.entry.Pending[index]
		refused, submitErr := h.client.Submitter.Submit(ctx, h.step.Login, message.Recipients, message.Data)
		switch {
		case submitErr == nil:
			crashpoint.Reach("client.stock.after-submit")
			h.entry.Accept(index, refused)
			if err := h.saveEntry(ctx); err != nil {
				return nil, err
			}
		case errors.Is(submitErr, submit.ErrRefused) || errors.Is(submitErr, submit.ErrDeferred):
			relayErr = fmt.Errorf("submit updates to %s: %w", h.step.Login.Address.Domain(), submitErr)
			index++
		default:
			return fmt.Errorf("submit updates to %s: %w", h.step.Login.Address.Domain(), submitErr), nil
		}
	}
	return relayErr, nil
}

// saveEntry also drops the entries that no step can ask about any more: those
// that the account has forgotten, and released ones with an older list.
func (h *heldAnnouncement) saveEntry(ctx context.Context) error {
	state := h.account.State
	return h.client.Store.Update(ctx, func(tx *store.Tx) error {
		entries, err := loadDeviceOutbox(tx)
		if err != nil {
			return err
		}
		maps.DeleteFunc(entries, func(id api.ID, _ deviceoutbox.Entry) bool {
			announcement, found := state.FindAnnouncement(id)
			return !found || (!announcement.IsOpen() && announcement.ReleasedVersion < state.RequiredVersion())
		})
		entries[h.step.Announcement.ID] = h.entry
		encoded, err := json.Marshal(entries)
		if err != nil {
			return err
		}
		return tx.PutState(deviceOutboxStateName, store.State{Format: deviceOutboxStateFormat, Value: encoded})
	})
}

// NeedsDevice reports whether the newest change cannot complete unless the device
// that holds it is online.
func NeedsDevice(state *account.State) bool {
	stage, carrier := announce.FindCarrier(state)
	return carrier.Holder != "" && stage != announce.StageServed
}

// describeDeviceHold returns ChangeResult.Problem for a change that needsDevice.
func describeDeviceHold(a *announce.Account) string {
	_, carrier := announce.FindCarrier(a.State)
	return carrier.Outbox.Domain() + " has no outbox, so this device holds them and must be online to send them"
}
