package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/outgoing"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/hedge"
	"example.org/vostok/internal/network"
)

// inspection is what the relays have just said.
type inspection struct {
	relays []types.RelayStatus
	// drainFailures has the draining addresses whose relays did not answer.
	drainFailures map[profile.Address]error
}

// inspectRelays asks every relay until requestCtx ends, and records the answers.
func (c *Client) inspectRelays(ctx, requestCtx context.Context) (inspection, error) {
	mailboxes, err := profile.Read(c.Profile, (*store.Tx).ListMailboxes)
	mailboxes = slices.DeleteFunc(mailboxes, func(mailbox store.Mailbox) bool { return mailbox.Closing })
	isFull, failures := make([]bool, len(mailboxes)), make([]error, len(mailboxes))
	var requests sync.WaitGroup
	for index, mailbox := range mailboxes {
		requests.Go(func() {
			if mailbox.Draining {
				if failures[index] = c.Drains.RepeatDrain(requestCtx, mailbox.Address); failures[index] != nil {
					return
				}
			}
			isFull[index], failures[index] = c.inspectRelay(requestCtx, mailbox)
		})
	}
	requests.Go(func() {
		// Its failure is that of the relays, which the other requests report.
		_, _ = c.surveyDeliveries(requestCtx, outgoing.QueryOptions{IsForced: true, IsUnverified: true})
	})
	requests.Wait()

	var writeErr error
	result := inspection{drainFailures: make(map[profile.Address]error)}
	for index, mailbox := range mailboxes {
		failure := failures[index]
		if errors.Is(failure, context.DeadlineExceeded) {
			failure = fmt.Errorf("no answer within %v", statusRequestTimeout)
		}
		if writeErr = errors.Join(writeErr, c.Outgoing.RecordRelayResult(ctx, mailbox.Address, failure)); mailbox.Draining {
			result.drainFailures[mailbox.Address] = failure
			continue
		}
		state, stateErr := profile.Read(c.Profile, func(tx *store.Tx) (store.RelayState, error) { return tx.GetRelayState(mailbox.Address) })
		relay := types.RelayStatus{Address: mailbox.Address, IsMailboxFull: isFull[index]}
		if err = errors.Join(err, stateErr); failure != nil {
			relay.FailingSince, relay.Problem = cmp.Or(state.FailingSince, c.Clock.Now()), failure.Error()
		}
		result.relays = append(result.relays, relay)
	}
	// The result does not depend on these writes, so a full disk does not hide it.
	c.LogFailure(ctx, "record the status", cmp.Or(writeErr, c.Outgoing.Review(ctx)))
	return result, cmp.Or(err, ctx.Err())
}

// inspectRelay falls back to a login, because a stock relay has no API.
func (c *Client) inspectRelay(ctx context.Context, mailbox store.Mailbox) (isMailboxFull bool, err error) {
	var loginErr error
	isMailboxFull, err = hedge.Do(ctx, statusRequestTimeout/2, []bool{true, false}, func(ctx context.Context, usesAPI bool) (bool, error) {
		if usesAPI {
			report, err := c.API.QueryDeliveries(ctx, profile.GetCredentials(mailbox), api.DeliveryRequest{IncludesMailbox: true})
			return report.IsMailboxFull, err
		}
		if loginErr = c.VerifyLogin(ctx, profile.GetCredentials(mailbox)); loginErr != nil {
			return false, loginErr
		}
		var session *fetch.Session
		if session, loginErr = fetch.Dial(ctx, c.Network, mailbox.Address, mailbox.Password); loginErr == nil {
			session.Close()
		}
		return false, loginErr
	})
	if err != nil {
		return false, cmp.Or(loginErr, err)
	}
	return isMailboxFull, nil
}

// DescribeUnreachableRelay is the method of package client.
func (c *Client) DescribeUnreachableRelay() (string, error) {
	addresses, addressErr := c.ListAddresses()
	ownRelays, err := profile.Read(c.Profile, (*store.Tx).LoadOwnRelays)
	var relays []types.RelayStatus
	for _, relay := range ownRelays.Relays {
		if status := (types.RelayStatus{Address: relay.Address}); slices.Contains(addresses, relay.Address) {
			if relay.IsFailing() {
				status.FailingSince, status.Problem = relay.FailingSince, "the last attempt has failed"
			}
			if relay.IsFailing() && c.Network.IsOverloaded(relay.Address.Domain()) {
				status.Problem = network.ErrOverloaded.Error()
			}
			relays = append(relays, status)
		}
	}
	return describeRelayProblem(relays), errors.Join(addressErr, err)
}

// describeRelayProblem returns what the user can do about the worst of relays, or "".
func describeRelayProblem(relays []types.RelayStatus) string {
	isWorking := func(relay types.RelayStatus) bool { return relay.Problem == "" }
	for _, relay := range relays {
		if isWorking(relay) {
			continue
		}
		if strings.HasSuffix(relay.Problem, network.ErrOverloaded.Error()) {
			return fmt.Sprintf("your relay %s is overloaded; 'vostok run' keeps trying, and nothing is lost", relay.Address.Domain())
		}
		advice := "'vostok move' gives you a new address and tells your contacts; 'vostok relays' lists the choices for 'vostok move RELAY'"
		if slices.ContainsFunc(relays, isWorking) {
			advice = "'vostok move' replaces that address, or 'vostok address remove " + relay.Address.String() + "' keeps only your other addresses"
		}
		return fmt.Sprintf("your relay %s has been unreachable since %s or earlier; if it is permanently down, %s",
			relay.Address.Domain(), relay.FailingSince.Local().Format("2006-01-02 15:04"), advice)
	}
	if index := slices.IndexFunc(relays, func(relay types.RelayStatus) bool { return relay.IsMailboxFull }); index >= 0 {
		return fmt.Sprintf("your mailbox on %s is full; run 'vostok sync' on each of your devices, or remove those that you no longer use", relays[index].Address.Domain())
	}
	return ""
}

// listPendingContacts joins the progress of the update with that of chat. Those with a
// failure come first.
func listPendingContacts(tx *store.Tx, view announce.View) (pending []types.PendingContact, err error) {
	byContact, hasFailure := make(map[profile.Fingerprint]types.PendingContact), make(map[profile.Fingerprint]bool)
	for _, contact := range view.Contacts {
		if contact.State != announce.ContactReached {
			byContact[contact.Fingerprint], hasFailure[contact.Fingerprint] = types.PendingContact{UpdateReason: explainUpdate(contact, view)}, contact.Reason != ""
		}
	}
	open, err := tx.ListUnconfirmedDeliveries(false)
	if err != nil {
		return nil, err
	}
	for _, deliveries := range open {
		entry, reason := byContact[deliveries.Contact], "their relay has not confirmed it yet"
		if deliveries.IsQueued {
			reason = "waiting on this device for 'vostok sync' or 'vostok run'"
		}
		entry.MessageCount, entry.MessageReason = deliveries.Count, cmp.Or(deliveries.Reason, reason)
		byContact[deliveries.Contact], hasFailure[deliveries.Contact] = entry, hasFailure[deliveries.Contact] || deliveries.Reason != ""
	}
	var unfailed []types.PendingContact
	for _, fingerprint := range slices.Sorted(maps.Keys(byContact)) {
		contact, _, err := tx.GetContact(fingerprint)
		if err != nil {
			return nil, err
		}
		entry := byContact[fingerprint]
		if entry.Fingerprint, entry.Name, entry.Addresses = fingerprint, contact.Name, contact.Addresses; hasFailure[fingerprint] {
			pending = append(pending, entry)
		} else {
			unfailed = append(unfailed, entry)
		}
	}
	return append(pending, unfailed...), nil
}

func explainUpdate(contact announce.ContactView, view announce.View) string {
	switch {
	case contact.Reason != "":
		return contact.Reason
	case contact.State == announce.ContactNotUploaded:
		return "no relay is known to hold it"
	case contact.State != announce.ContactHeld:
		return "their relay does not accept it"
	case view.Stage == announce.StageQueued || view.IsHeldByDevice:
		return "held until the release"
	}
	return "their relay has not confirmed it yet"
}
