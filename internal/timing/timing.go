// Package timing defines the timers of the protocol: the durations that a promise of docs/guarantees.md
// names, or on which devices and relays must agree. Its test states the inequalities between them.
//
// A timeout that concerns one package stays in that package. Package check does not import
// this one, so that it notices a wrong value.
package timing

import "time"

const day = 24 * time.Hour

// The promises.
const (
	// ReachDeadline is the time in which an update reaches every eligible contact, once the relays are reachable.
	ReachDeadline = 30 * time.Minute
	// BurstWindow is the time within which all changes cost one set of updates.
	BurstWindow = 10 * time.Minute
	// DrainDuration is how long a removed address forwards mail, unless its relay configures another duration.
	DrainDuration = 30 * day
	// MaxContactAge is how long after it was last seen a contact stays eligible: three years, counting a leap day.
	MaxContactAge = (3*365 + 1) * day
)

// The release of an upload by its holders.
const (
	// Hold is the default time from the first change of a burst to the release.
	Hold = 12 * time.Minute
	// ReleaseAlignment is the longest interval to which a holder rounds up the end of a hold, so that uploads share batches.
	ReleaseAlignment = time.Minute
	// StandbyDelay is how much later than the end of the hold a standby is due.
	StandbyDelay = time.Minute
	// RoundInterval separates the rounds of an upload that waits for another holder.
	RoundInterval = 30 * time.Second
	// RoundAlignment is the interval to which a holder rounds up other work, so that uploads share record requests and commits.
	RoundAlignment = 5 * time.Second
	// LeaseDuration is how long after the start of a claim its holder may send.
	LeaseDuration = 2 * time.Minute
	// TakeoverTimeout is how long a claim must stay unchanged before it is replaced.
	TakeoverTimeout = 12 * time.Minute
	// ForcedReleaseTimeout is how long no majority of record relays may answer before a holder sends without a lease.
	ForcedReleaseTimeout = 6 * time.Minute
	// DeferralTimeout is how long a holder waits for a newer version of the burst.
	DeferralTimeout = 15 * time.Minute
	// DeferralStep is added to DeferralTimeout for each further newer version, at most MaxDeferralSteps times.
	DeferralStep     = 40 * time.Second
	MaxDeferralSteps = 3
	// MaxUnconfirmedRounds is how many rounds a holder waits for the outcome of another holder's batch.
	MaxUnconfirmedRounds = 10
	// UnleasedStandbyRounds is how many further rounds a standby waits if the upload has no lease.
	UnleasedStandbyRounds = 7
	// FailoverGrace is the default time for which a holder may be overdue before a device uploads to another.
	FailoverGrace = 5 * time.Minute
)

// Retries and the detection of failures.
const (
	// MaxReconnectDelay bounds a relay's backoff from a destination that is down.
	MaxReconnectDelay = 2 * time.Minute
	// OutageThreshold is the time without contact after which a relay may have died with the mail that it accepted.
	OutageThreshold = 10 * time.Minute
	// FirstDayRetryDelay bounds a holder's backoff from a refused recipient on the first day, and
	// from a deferred recipient whose mailbox is not missing.
	FirstDayRetryDelay = 25 * time.Minute
	// MailboxPollInterval separates a holder's queries for a missing mailbox.
	MailboxPollInterval = 10 * time.Minute
	// MaxCheckInterval bounds the time between a device's checks of its holders while a contact is pending.
	MaxCheckInterval = 15 * time.Minute
	// MaxLocatorRetryDelay bounds a device's backoff from a record relay that lacks its locator record, unless that relay counts as dead and the others have the record.
	MaxLocatorRetryDelay = 10 * time.Minute
	// MaxLookupInterval bounds the time between a device's lookups of an unreached contact during QueueLifetime.
	MaxLookupInterval = 15 * time.Minute
)

// The lifetimes of stored data.
const (
	// UploadLifetime is how long a holder keeps an upload after recipients were last added. The keys
	// of release records depend on it, so all devices of a user must have the same value.
	UploadLifetime = 30 * day
	// QueueLifetime is the age at which a relay refuses a message that its destination still defers.
	QueueLifetime = 30 * day
	// ReceiptLifetime is how long a relay's queue remembers the outcome of a message.
	ReceiptLifetime = QueueLifetime + 7*day
	// HandoverTimeout is how long a device keeps a delivery open that a server without queries has accepted.
	HandoverTimeout = 30 * day
	// RecordLifetime is how long a record relay keeps a record after its last write.
	RecordLifetime = 1096 * day
	// StockRetention is how long a stock relay keeps mail that nobody fetches.
	StockRetention = 20 * day
)

// The defaults of a relay's mailbox limits; see mailbox.Limits.
const (
	ChatRetention       = 60 * day
	MaxRetention        = 1096 * day
	DeviceIdleLimit     = 180 * day
	AccountIdleLimit    = 1096 * day
	DeduplicationWindow = 45 * day
)
