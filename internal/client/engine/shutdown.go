package engine

import (
	"context"
	"errors"
	"slices"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/automove"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/notice"
)

const (
	noticesStateName        = "shutdown_notices"
	noticeRecoveryStateName = "notice_recovery"
)

// omitLeftRelays converts a stored notice, which has all suggestions, to the one that the user sees.
func omitLeftRelays(stored types.ShutdownNotice, state *account.State) types.ShutdownNotice {
	stored.SuggestedRelays = slices.DeleteFunc(slices.Clone(stored.SuggestedRelays), state.HasLeft)
	return stored
}

// applyNotice stores the effect of a cleartext mail if it is a shutdown notice
// or its withdrawal. Notices that a full mailbox has deferred arrive in any order, so
// recoverNotice then confirms the result.
func (c *Client) applyNotice(tx *store.Tx, mailbox profile.Address, raw []byte) (isNotice bool, err error) {
	shutdown, isNotice := notice.Parse(mailbox.Domain(), raw)
	if !isNotice {
		return false, nil
	}
	state, err := loadNoticeRecovery(tx)
	if err != nil {
		return true, err
	}
	state.FetchedCounts[mailbox.Domain()]++
	state.AskedDomains = slices.DeleteFunc(state.AskedDomains, func(domain string) bool { return domain == mailbox.Domain() })
	if shutdown == nil {
		err = automove.RecordWithdrawal(tx, mailbox.Domain())
	}
	return true, errors.Join(err, profile.SaveJSONState(tx, noticeRecoveryStateName, state), c.saveNotice(tx, mailbox, shutdown))
}

// saveNotice replaces the notice of the relay of mailbox. Nil withdraws it.
func (c *Client) saveNotice(tx *store.Tx, mailbox profile.Address, shutdown *api.ShutdownNotice) error {
	notices, err := profile.LoadJSONState[[]types.ShutdownNotice](tx, noticesStateName)
	if err != nil {
		return err
	}
	notices = slices.DeleteFunc(notices, func(stored types.ShutdownNotice) bool { return stored.Relay == mailbox.Domain() })
	if shutdown != nil {
		added := types.ShutdownNotice{
			Relay: mailbox.Domain(), Date: shutdown.Date, Message: readMessage(shutdown),
			SuggestedRelays: address.ParseDomains(shutdown.SuggestedRelays, notice.MaxSuggestions),
		}
		notices = append(notices, added)
		a, err := records.LoadAccount(tx)
		if err != nil {
			return err
		}
		if slices.Contains(a.State.ListAddresses(), mailbox) {
			c.EmitOnCommit(tx, types.ShutdownAnnounced{Notice: omitLeftRelays(added, a.State)})
			tx.NotifyWatcher() // The fetched index of a closing relay is copied more often.
		}
	}
	return profile.SaveJSONState(tx, noticesStateName, notices)
}

// readMessage drops a text that the relay should have refused.
func readMessage(shutdown *api.ShutdownNotice) string {
	message, _ := notice.ParseMessage([]byte(shutdown.Message))
	return message
}

// noticeRecovery says which relays must be asked for their current notice: those that have mailed one
// and, on a restored device, all. The original may have acknowledged a notice after the backup.
type noticeRecovery struct {
	IsRestored bool `json:"is_restored"`
	// FetchedCounts has the number of fetched notices by domain.
	FetchedCounts map[string]int `json:"fetched_counts,omitempty"`
	// AskedDomains have answered since their last notice was fetched.
	AskedDomains []string `json:"asked_domains"`
}

func loadNoticeRecovery(tx *store.Tx) (noticeRecovery, error) {
	state, err := profile.LoadJSONState[noticeRecovery](tx, noticeRecoveryStateName)
	if state.FetchedCounts == nil {
		state.FetchedCounts = map[string]int{}
	}
	return state, err
}

// recoverNotice asks the relay of mailbox for its current notice, if noticeRecovery requires it.
func (c *Client) recoverNotice(ctx context.Context, mailbox profile.Address) error {
	domain := mailbox.Domain()
	before, err := profile.Read(c.Profile, loadNoticeRecovery)
	if err != nil || !before.IsRestored && before.FetchedCounts[domain] == 0 || slices.Contains(before.AskedDomains, domain) {
		return err
	}
	failure, err := c.readRelayInfo(ctx, mailbox)
	if errors.Is(failure, api.ErrUnsupported) {
		failure = nil
	}
	return errors.Join(failure, err)
}

// readRelayInfo stores the notice and the partners of the relay of mailbox. failure is that of the request.
func (c *Client) readRelayInfo(ctx context.Context, mailbox profile.Address) (failure, err error) {
	domain := mailbox.Domain()
	before, err := profile.Read(c.Profile, loadNoticeRecovery)
	if err != nil {
		return nil, err
	}
	answer := c.fetchInfos(ctx, []string{domain})[0]
	if answer.err != nil && !errors.Is(answer.err, api.ErrUnsupported) {
		return answer.err, nil
	}
	return answer.err, c.Store.Update(ctx, func(tx *store.Tx) error {
		state, err := loadNoticeRecovery(tx)
		if err != nil || state.FetchedCounts[domain] != before.FetchedCounts[domain] {
			return err // The answer may be older than the last notice.
		}
		if !slices.Contains(state.AskedDomains, domain) {
			state.AskedDomains = append(state.AskedDomains, domain)
		}
		if answer.err == nil {
			err = errors.Join(c.correctNotice(tx, mailbox, answer.info.Shutdown), automove.RecordInfo(tx, domain, answer.info, c.Clock.Now()),
				c.Records.PinRelay(tx, mailbox, answer.info, false))
		}
		return errors.Join(err, profile.SaveJSONState(tx, noticeRecoveryStateName, state))
	})
}

// correctNotice is saveNotice, except that a notice that is already stored causes no second event.
func (c *Client) correctNotice(tx *store.Tx, mailbox profile.Address, shutdown *api.ShutdownNotice) error {
	notices, err := profile.LoadJSONState[[]types.ShutdownNotice](tx, noticesStateName)
	if err != nil || shutdown != nil && slices.ContainsFunc(notices, func(stored types.ShutdownNotice) bool {
		return stored.Relay == mailbox.Domain() && stored.Date.Unix() == shutdown.Date.Unix() && stored.Message == readMessage(shutdown) &&
			slices.Equal(stored.SuggestedRelays, address.ParseDomains(shutdown.SuggestedRelays, notice.MaxSuggestions))
	}) {
		return err
	}
	return c.saveNotice(tx, mailbox, shutdown)
}

// ListShutdownNotices returns the notices that this device has fetched from the
// relays of the current addresses. It does not use the network.
func (c *Client) ListShutdownNotices() ([]types.ShutdownNotice, error) {
	return profile.Read(c.Profile, func(tx *store.Tx) ([]types.ShutdownNotice, error) {
		notices, err := profile.LoadJSONState[[]types.ShutdownNotice](tx, noticesStateName)
		if err != nil || len(notices) == 0 {
			return nil, err
		}
		a, err := records.LoadAccount(tx)
		if err != nil {
			return nil, err
		}
		for index, stored := range notices {
			notices[index] = omitLeftRelays(stored, a.State)
		}
		domains := listDomains(a.State.ListAddresses())
		return slices.DeleteFunc(notices, func(stored types.ShutdownNotice) bool { return !slices.Contains(domains, stored.Relay) }), nil
	})
}

func listDomains(addresses []profile.Address) (domains []string) {
	for _, entry := range addresses {
		domains = append(domains, entry.Domain())
	}
	return domains
}

// adoptSiblingMove reports whether the account record has a newer relay list than status. It reads
// the record only if status advises a move, which must not override that of another device.
func (c *Client) adoptSiblingMove(ctx context.Context, status types.Status) bool {
	advisesMove := len(status.Shutdowns) > 0 || slices.ContainsFunc(status.Relays, func(relay types.RelayStatus) bool { return relay.Problem != "" })
	if !advisesMove || c.isRunning() { // Run watches the record.
		return false
	}
	if hasSiblings, err := profile.Read(c.Profile, c.Records.HasLinkedSiblings); err != nil || !hasSiblings {
		return false
	}
	skipped := &profile.SkipList{} // The status has waited for those relays already.
	for _, relay := range status.Relays {
		if relay.Problem != "" {
			skipped.Add(relay.Address.Domain())
		}
	}
	c.LogFailure(ctx, "read account record", c.Moves.MergeAccountRecord(profile.WithSkipList(ctx, skipped)))
	a, err := c.Records.ReadAccount()
	return err == nil && a.State.Version() != status.Version
}
