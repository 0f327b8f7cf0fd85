package timing

import (
	"testing"
	"time"

	"example.org/vostok/internal/api"
)

const (
	// holderStart and standbyStart are the latest times from the first change to a holder's first round.
	holderStart  = Hold + ReleaseAlignment
	standbyStart = holderStart + StandbyDelay
	// maxDeferral includes the half step by which a standby waits longer.
	maxDeferral = DeferralTimeout + MaxDeferralSteps*DeferralStep + DeferralStep/2
)

// An inequality states that lower is at most upper.
type inequality struct {
	lower, upper time.Duration
	reason       string
}

func checkInequalities(t *testing.T, inequalities []inequality) {
	t.Helper()
	for _, each := range inequalities {
		if each.lower > each.upper {
			t.Errorf("%v exceeds %v, expected that %s", each.lower, each.upper, each.reason)
		}
	}
}

func TestTimersKeepTheBudget(t *testing.T) {
	checkInequalities(t, []inequality{
		{BurstWindow + 3*RoundInterval, Hold, "the last change of a burst has three rounds to upload and publish its version"},
		{Hold, api.MaxHold, "relays accept the default hold"},
		{ReleaseAlignment, StandbyDelay, "an aligned holder starts before its standby"},
		{StandbyDelay + ReleaseAlignment + LeaseDuration, FailoverGrace, "a device lets the standby's first lease end before it uploads elsewhere"},
		{2 * RoundInterval, LeaseDuration, "a lease outlasts the round that takes it and the next"},
		{2 * LeaseDuration, TakeoverTimeout, "a holder has a lease's time to report before its claim is replaced"},
		{LeaseDuration + MaxReconnectDelay, ForcedReleaseTimeout, "a holder with a lease can send, reconnect and report before another forces its release"},
		{BurstWindow + LeaseDuration, DeferralTimeout, "an older version waits until the newest of its burst is due and has had a lease"},
		{TakeoverTimeout + LeaseDuration, DeferralTimeout, "an older version waits until the newer one's standby has taken over and sent"},
		{RoundInterval, DeferralStep, "the next newest version has a round to claim before an older one stops deferring"},
		{MaxReconnectDelay + RoundInterval, MaxUnconfirmedRounds * RoundInterval, "a holder reconnects and reports before another repeats its unconfirmed batch"},
		{MaxReconnectDelay + RoundInterval, UnleasedStandbyRounds * RoundInterval, "a holder without a lease reconnects and reports before its standby sends"},
	})
}

func TestTimersKeepTheReachDeadline(t *testing.T) {
	checkInequalities(t, []inequality{
		{standbyStart + TakeoverTimeout + LeaseDuration, ReachDeadline, "a standby replaces a holder that died with its claim in time"},
		{standbyStart + 2*ForcedReleaseTimeout + LeaseDuration, ReachDeadline, "a forced release is in time, also after waiting for another's claim"},
		{standbyStart + MaxUnconfirmedRounds*RoundInterval + LeaseDuration, ReachDeadline, "an unconfirmed batch is repeated in time"},
		{Hold + maxDeferral + RoundInterval, ReachDeadline, "the oldest version of a burst is sent in time if no newer one arrives"},
		{ReleaseAlignment, 2 * RoundInterval, "the two rounds that a deferral credits cover the alignment"},
		{Hold + standbyStart + UnleasedStandbyRounds*RoundInterval, ReachDeadline, "a standby without a lease sends in time, also after a second hold"},
		{Hold + FailoverGrace + Hold, ReachDeadline, "a device replaces an overdue holder in time, also with a second hold"},
		{MaxReconnectDelay + TakeoverTimeout + LeaseDuration, ReachDeadline, "a relay that returns gets its updates in time, also after a takeover"},
		{OutageThreshold + MaxLookupInterval + LeaseDuration, ReachDeadline, "a contact whose relay has died is looked up and reached in time"},
		{FirstDayRetryDelay + LeaseDuration, ReachDeadline, "a recipient who accepts mail again is retried in time"},
		{2*MailboxPollInterval + LeaseDuration, ReachDeadline, "a restored mailbox is found in time, also if one query fails"},
		{2 * MaxCheckInterval, ReachDeadline, "a device notices a dead holder within half of the deadline"},
		{MaxCheckInterval + Hold/12 + ReleaseAlignment + StandbyDelay + LeaseDuration, ReachDeadline, "a change that no relay could take is uploaded and, after the short hold of a late upload, sent in time"},
		{MaxLocatorRetryDelay + MaxLookupInterval + LeaseDuration, ReachDeadline, "a contact whose record relays return is published, looked up and reached in time"},
		{2 * MaxLookupInterval, ReachDeadline, "a lookup leaves half of the deadline to the delivery"},
	})
}

func TestLifetimesKeepMailAndEvidence(t *testing.T) {
	checkInequalities(t, []inequality{
		{QueueLifetime + day, ReceiptLifetime, "a device that asks daily learns that its message has expired"},
		{ReceiptLifetime, DeduplicationWindow, "a mailbox recognizes a repeat for as long as the sender's queue remembers the message"},
		{UploadLifetime, DeduplicationWindow, "a mailbox recognizes the last retry of an upload"},
		{DrainDuration, DeduplicationWindow, "a mailbox recognizes a message that is both sent again and forwarded at the end of a drain"},
		{DrainDuration, ChatRetention, "a draining mailbox keeps its chat until the drain ends"},
		{DrainDuration, DeviceIdleLimit, "a device that is off for a whole drain still gets its mail"},
		{ChatRetention, DeviceIdleLimit, "a device counts for at least as long as chat is kept"},
		{DeviceIdleLimit, MaxRetention, "mail is kept for as long as a device that lacks it counts"},
		{StockRetention, HandoverTimeout, "a handover stays open until the stock relay has deleted the message"},
		{StockRetention, DrainDuration, "a contact whose stock relay has deleted the update can still write to the old address"},
		{UploadLifetime, RecordLifetime, "a progress record outlasts the uploads that it coordinates"},
		{MaxContactAge, MaxRetention, "an update is kept for a contact who returns after three years"},
		{MaxContactAge, AccountIdleLimit, "that contact's mailbox still exists"},
		{MaxContactAge, RecordLifetime, "that contact still finds the address record"},
		{MaxContactAge, api.FetchedIndexWeeks * api.Week, "a sender who returns after three years learns what was fetched"},
	})
}

func TestAlignmentsNest(t *testing.T) {
	// Otherwise a holder's phase or an aligned release would fall between the instants at which rounds start.
	if RoundInterval%RoundAlignment != 0 || ReleaseAlignment%RoundInterval != 0 {
		t.Errorf("RoundAlignment is %v, RoundInterval %v and ReleaseAlignment %v, expected each to divide the next", RoundAlignment, RoundInterval, ReleaseAlignment)
	}
}
