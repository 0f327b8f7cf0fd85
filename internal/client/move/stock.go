package move

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/client/submit"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/release"
)

// This file supports relays that take no uploads: stock chatmail relays, which offer
// only SMTP and IMAP.

const (
	deviceOutboxStateName = "stock_outbox"

	// A stock relay accepts 60 messages a minute from an account, in bursts of 10.
	// Updates take half of the burst and four fifths of the rate, so chat still passes.
	stockBurstSize      = 5
	stockSubmitInterval = 1250 * time.Millisecond
)

// stockMessage is one chunk. A retry sends the same bytes, so that receivers can drop
// the repetition.
type stockMessage struct {
	Recipients []address.Address `json:"recipients"`
	// Tags has the delivery tag of each of Recipients, which may repeat.
	Tags []release.Tag `json:"tags"`
	Data []byte        `json:"data"`
}

// deviceOutbox has the chunks that a device has built and its relay has not accepted.
type deviceOutbox struct {
	// Device tells a profile that was imported from this one that the chunks are not its own.
	Device   api.ID          `json:"device"`
	Version  uint32          `json:"version"`
	Sender   address.Address `json:"sender"`
	Messages []stockMessage  `json:"messages"`
}

// sendFromDevice submits the pending updates through a relay that takes no uploads. An
// address counts as delivered once that relay has accepted its chunk, because no more
// can be learned. relayErr is set if the relay failed, or refused the content of a chunk.
func (p *reconciliation) sendFromDevice(ctx context.Context) (relayErr, err error) {
	sender, _ := p.evidence.FindStockMailbox(p.account)
	outbox, err := p.prepareDeviceOutbox(ctx, sender.Address)
	if err != nil {
		return nil, err
	}
	for index, attemptCount := 0, 0; index < len(outbox.Messages); attemptCount++ {
		if attemptCount >= stockBurstSize {
			if err := p.Clock.Sleep(ctx, stockSubmitInterval); err != nil {
				return nil, err
			}
		}
		message := outbox.Messages[index]
		recipients := slices.Compact(slices.Sorted(slices.Values(message.Recipients)))
		refused, submitErr := p.Submitter.Submit(ctx, sender.Credentials, recipients, message.Data)
		if submitErr != nil && len(refused) < len(recipients) {
			relayErr, index = fmt.Errorf("submit updates to %s: %w", sender.Address.Domain(), submitErr), index+1
			if errors.Is(submitErr, submit.ErrRefused) || errors.Is(submitErr, submit.ErrDeferred) {
				continue
			}
			return relayErr, nil
		}
		crashpoint.Reach("client.stock.after-submit")
		var deliveredTags, refusedTags []release.Tag
		for position, recipient := range message.Recipients {
			if slices.Contains(refused, recipient) {
				refusedTags = append(refusedTags, message.Tags[position])
			} else {
				deliveredTags = append(deliveredTags, message.Tags[position])
			}
		}
		p.evidence.Delivered, p.evidence.LacksIDs = p.evidence.Delivered.Union(release.NewTagSet(deliveredTags)), true
		p.evidence.Refused = p.evidence.Refused.Union(release.NewTagSet(refusedTags))
		outbox.Messages = slices.Delete(outbox.Messages, index, index+1)
		if err := p.saveDeviceOutbox(ctx, outbox); err != nil {
			return nil, err
		}
	}
	return relayErr, nil
}

// prepareDeviceOutbox keeps the stored chunks all of whose recipients are still pending,
// and builds new ones for the others. They are whole chunks, because a stock relay cannot
// slice them and would take 83 minutes for 5,000 slices. It requires From to be the login.
func (p *reconciliation) prepareDeviceOutbox(ctx context.Context, sender address.Address) (deviceOutbox, error) {
	outbox, err := profile.Read(p.Profile, func(tx *store.Tx) (deviceOutbox, error) {
		return profile.LoadJSONState[deviceOutbox](tx, deviceOutboxStateName)
	})
	if err != nil {
		return outbox, err
	}
	if outbox.Device != p.DeviceID || outbox.Version != p.evidence.Version || outbox.Sender != sender {
		outbox = deviceOutbox{Device: p.DeviceID, Version: p.evidence.Version, Sender: sender}
	}
	pending := p.assessment.ListPendingTags()
	outbox.Messages = slices.DeleteFunc(outbox.Messages, func(message stockMessage) bool {
		tags := release.NewTagSet(slices.Clone(message.Tags))
		if !pending.Includes(tags) {
			return true
		}
		pending = pending.Subtract(tags)
		return false
	})
	sessionKey, err := keyupdate.NewSessionKey(rand.Reader)
	if err != nil {
		return outbox, err
	}
	chunks, err := p.buildChunks(sessionKey, p.assessment.ListRecipients(pending))
	if err != nil {
		return outbox, err
	}
	payloads, err := p.buildPayloads(sessionKey, sender)
	if err != nil {
		return outbox, err
	}
	for _, chunk := range chunks {
		var message stockMessage
		var keyPackets [][]byte
		for _, recipient := range chunk.Recipients {
			message.Recipients, message.Tags = append(message.Recipients, recipient.Address), append(message.Tags, recipient.GetDeliveryTag())
			keyPackets = append(keyPackets, recipient.KeyPacket)
		}
		message.Data = keyupdate.Assemble(sender, p.newMessageID(p.evidence.Version), p.getTime(), keyPackets, payloads.Select(chunk.SEIPDVersion))
		outbox.Messages = append(outbox.Messages, message)
	}
	defer crashpoint.Reach("client.stock.after-release")
	return outbox, p.saveDeviceOutbox(ctx, outbox)
}

func (p *reconciliation) saveDeviceOutbox(ctx context.Context, outbox deviceOutbox) error {
	return p.Store.Update(ctx, func(tx *store.Tx) error {
		return errors.Join(profile.SaveJSONState(tx, deviceOutboxStateName, outbox), profile.SaveJSONState(tx, evidenceStateName, p.evidence))
	})
}
