//go:build linux

package blackbox

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/relay/relaytest"
)

// This file is the load on the holders. It alone uses the product's encoders, because an
// upload has a binary part and a sealed record.

// mover is an account that makes one relay change.
type mover struct {
	login     api.Credentials
	transport *http.Client
}

// newMover returns the account name on domain. Its first request creates it.
func (n *localNetwork) newMover(name, domain string) mover {
	login := api.Credentials{Address: address.Address(name + "@" + domain), Password: password}
	return mover{login, &n.newAPIClient(login.Address.String()).client}
}

// putUpload repeats the request until the holder has stored it, or has refused its IfStored.
func (m mover) putUpload(upload api.Upload) (isStored bool, err error) {
	defer m.transport.CloseIdleConnections()
	err = waitUntil(func() error {
		_, err := api.NewClient(m.transport.Transport).PutUpload(context.Background(), m.login, upload)
		if isStored = err == nil; upload.IfStored != nil && api.HasCode(err, api.CodeConflict) {
			return nil
		}
		return err
	})
	return isStored, err
}

// waitForDeferrals waits until the holder still has expectedCount recipients, all of them deferred.
func (m mover) waitForDeferrals(expectedCount int) error {
	defer m.transport.CloseIdleConnections()
	return waitUntil(func() error {
		list, err := api.NewClient(m.transport.Transport).ListUploads(context.Background(), m.login, false)
		if err == nil && len(list.Uploads) == 1 && len(list.Uploads[0].Held) == expectedCount && len(list.Uploads[0].Exceptions) == expectedCount &&
			!slices.ContainsFunc(list.Uploads[0].Exceptions, func(exception api.UndeliveredRecipient) bool { return exception.Refused }) {
			return nil
		}
		return errors.Join(fmt.Errorf("%s has the uploads %+v, expected %d deferred recipients", m.login.Address, list.Uploads, expectedCount), err)
	})
}

// buildUpload returns version 1 of a relay change. hold is in real time.
func buildUpload(label string, recipients []string, hold time.Duration) api.Upload {
	group := api.Group{SEIPDVersion: 2, Payload: buildLabeledPacket(payloadTag, label)}
	for _, recipient := range recipients {
		group.Recipients = append(group.Recipients, api.TaggedRecipient{Address: address.Address(recipient), KeyPacket: buildLabeledPacket(keyPacketTag, recipient)})
	}
	return relaytest.NewUpload(1, hold*timeScale, group)
}

// releaseUpdate sends one update from a new account on domain, without a hold. name must be unique there.
func (n *localNetwork) releaseUpdate(name, domain, label string, recipients []string) error {
	_, err := n.newMover(name, domain).putUpload(buildUpload(label, recipients, 0))
	return err
}

// sendUploads has new accounts on domain upload a change each, and revises most just before their release.
func (n *localNetwork) sendUploads(ctx context.Context, random *rand.Rand, domain string) error {
	for index := 0; sleepUnlessDone(ctx, pickDuration(random, 100*time.Millisecond)); index++ {
		accepted, err := n.newMover(fmt.Sprint("mover", index), domain).sendRevisedUpload(random, fmt.Sprintf("update%d.%s", index, domain))
		if err != nil {
			return err
		}
		n.history.update(func(h *history) { h.Mail = append(h.Mail, accepted...) })
	}
	return nil
}

// sendRevisedUpload returns the updates that each of their recipients must get once. No other may arrive.
func (m mover) sendRevisedUpload(random *rand.Rand, label string) ([]acceptedMail, error) {
	const (
		extend = iota
		supersede
		cancel
		amend
		actionCount = amend + 2 // The last one repeats the upload.
	)
	first := acceptedMail{Label: label, Recipients: pickMailboxes(random, 8), IsUpdate: true}
	hold := pickDuration(random, 80*time.Millisecond)
	upload := buildUpload(label, first.Recipients, hold)
	if random.IntN(2) == 0 {
		upload.RecordRelays = faultFreeDomains[:api.LeaseRelayCount]
	}
	second, newer := first, relaytest.ReviseUpload(upload, release.Release{Reference: release.Reference{Version: 2}})
	second.Label = label + ".2"
	newer.Groups[0].Payload = buildLabeledPacket(payloadTag, second.Label)
	initial, action := upload, random.IntN(actionCount)
	switch action {
	case extend: // The second request adds the other half of the recipients.
		initial.Groups = slices.Clone(upload.Groups)
		initial.Groups[0].Recipients = initial.Groups[0].Recipients[:len(first.Recipients)/2]
	case supersede:
		initial.Hold = api.Duration(api.MaxHold)
	}
	if _, err := m.putUpload(initial); err != nil {
		return nil, err
	}
	time.Sleep(hold / 2)
	switch action {
	case supersede: // Both versions become due together, and the holder must send only the newer.
		if _, err := m.putUpload(newer); err != nil {
			return nil, err
		}
		_, err := m.putUpload(upload)
		return []acceptedMail{second}, err
	case cancel, amend: // The request races with the release, and its reply says which has won.
		var tags []release.Tag
		for _, recipient := range upload.Groups[0].Recipients {
			tags = append(tags, recipient.Tag)
		}
		upload = relaytest.ReviseUpload(upload, release.Release{Reference: release.Reference{Version: 1}, Revision: 1, Skip: release.NewTagSet(tags)})
		upload.Groups, upload.IfStored = nil, &api.UploadCounts{RecipientCount: len(tags)}
		if isCancelled, err := m.putUpload(upload); !isCancelled {
			return []acceptedMail{first}, err
		} else if action == cancel {
			return nil, nil
		}
		_, err := m.putUpload(newer)
		return []acceptedMail{second}, err
	default: // A repetition must not cause a second copy.
		_, err := m.putUpload(upload)
		return []acceptedMail{first}, err
	}
}
