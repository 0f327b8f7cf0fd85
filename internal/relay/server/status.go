package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"example.org/vostok/internal/bytesize"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/shutdown"
	"example.org/vostok/internal/relay/store"
)

// maxReportedDestinations bounds Status.Destinations.
const maxReportedDestinations = 1000

// Status is a summary of a relay's users and of its work in progress. It names
// no address.
type Status struct {
	Domain string `json:"domain"`
	// Shutdown is nil unless a shutdown is announced.
	Shutdown *ShutdownNotice `json:"shutdown,omitempty"`
	// IsMailingNotice is true until every account has been sent the notice.
	IsMailingNotice bool `json:"is_mailing_notice,omitempty"`

	// RemainingUsers counts the active addresses that are not draining.
	RemainingUsers uint64 `json:"remaining_users"`
	// Drains counts the addresses that are draining.
	Drains uint64 `json:"drains"`
	// RetiredAddresses counts those whose drain has ended, until they are deleted.
	RetiredAddresses uint64 `json:"retired_addresses"`
	// DrainBacklogs counts the drains with mail that is not yet in the queue.
	DrainBacklogs uint64 `json:"drain_backlogs"`
	// DrainedMessages counts the chat for draining addresses since the relay
	// started, and RecentDrainedMessages the part from the last 24 hours.
	DrainedMessages       uint64 `json:"drained_messages"`
	RecentDrainedMessages uint64 `json:"recent_drained_messages"`

	// HeldAnnouncements are waiting for their release.
	HeldAnnouncements uint64 `json:"held_announcements"`
	// ReleasedAnnouncements still have pending recipients.
	ReleasedAnnouncements uint64 `json:"released_announcements"`
	// QueuedDeliveries counts the recipients that are waiting in the queue.
	QueuedDeliveries uint64 `json:"queued_deliveries"`
	// Destinations has the 1,000 longest queues, longest first.
	Destinations []DestinationStatus `json:"destinations"`

	Connections uint64 `json:"connections"`
	// The refusals by a limit, since the relay started.
	RefusedConnections uint64 `json:"refused_connections"`
	RefusedLogins      uint64 `json:"refused_logins"`
	RefusedSignUps     uint64 `json:"refused_sign_ups"`

	// CertificateExpiresAt is zero while the relay has no certificate.
	CertificateExpiresAt time.Time `json:"certificate_expires_at,omitzero"`
	// CertificateProblem says why clients refuse this node's certificate.
	CertificateProblem string `json:"certificate_problem,omitempty"`
	// Operations has the counters of this process, such as commits and fsyncs.
	Operations          map[string]uint64 `json:"operations"`
	DiskBytes           uint64            `json:"disk_bytes"`
	CompactionDebtBytes uint64            `json:"compaction_debt_bytes"`
	// CompactionsInProgress includes flushes of memtables.
	CompactionsInProgress int64 `json:"compactions_in_progress"`

	// Cluster is set for a three-node relay. The figures above are then those
	// of the leader, and zero on the other nodes.
	Cluster *ClusterStatus `json:"cluster,omitempty"`
	// IsServing is false on a node that is not the leader.
	IsServing bool `json:"is_serving"`
}

// DestinationStatus describes the queue for one other relay.
type DestinationStatus struct {
	Domain           string `json:"domain"`
	QueuedDeliveries uint64 `json:"queued_deliveries"`
	// DeferredDeliveries counts those of them that the destination has asked to
	// get later, for instance because a mailbox is full.
	DeferredDeliveries uint64 `json:"deferred_deliveries"`
	// Reason says what the deliveries are waiting for. It can quote the peer.
	Reason string `json:"reason"`
	// FailingSince is zero unless the destination is unreachable.
	FailingSince time.Time `json:"failing_since,omitzero"`
}

// IsSettled reports whether the relay has nothing to release, forward, deliver
// or compact. It ignores CompactionDebtBytes, which stays above zero until a
// level is large enough to be worth compacting.
func (s Status) IsSettled() bool {
	return s.QueuedDeliveries+s.HeldAnnouncements+s.ReleasedAnnouncements+s.DrainBacklogs == 0 &&
		s.CompactionsInProgress == 0 && !s.IsMailingNotice
}

// SummaryRow is one line of [Status.Summarize].
type SummaryRow struct{ Label, Value string }

// Summarize returns the status without its destinations, for people to read.
func (s Status) Summarize() []SummaryRow {
	rows := []SummaryRow{{"Domain", s.Domain}}
	if !s.IsServing {
		return append(rows, SummaryRow{"Status", "the leader has the rest"})
	}
	if s.Shutdown != nil {
		text := s.Shutdown.Date.Format(time.DateOnly)
		if len(s.Shutdown.SuggestedRelays) > 0 {
			text += ", suggesting " + strings.Join(s.Shutdown.SuggestedRelays, ", ")
		}
		if s.IsMailingNotice {
			text += " (mailing the users)"
		}
		rows = append(rows, SummaryRow{"Shutdown", text})
	}
	certificate := "none yet"
	if !s.CertificateExpiresAt.IsZero() {
		certificate = "valid until " + s.CertificateExpiresAt.Format(time.DateOnly)
	}
	return append(rows, []SummaryRow{
		{"Users remaining", fmt.Sprint(s.RemainingUsers)},
		{"Users moved", fmt.Sprintf("%d (%d draining, %d retired)", s.Drains+s.RetiredAddresses, s.Drains, s.RetiredAddresses)},
		{"Mail to old addresses", fmt.Sprintf("%d in the last 24 hours, %d since the start", s.RecentDrainedMessages, s.DrainedMessages)},
		{"Announcements", fmt.Sprintf("%d held, %d being delivered", s.HeldAnnouncements, s.ReleasedAnnouncements)},
		{"Queued deliveries", fmt.Sprint(s.QueuedDeliveries)},
		{"Connections", fmt.Sprint(s.Connections)},
		{"Refused by limits", fmt.Sprintf("%d connections, %d logins, %d sign-ups", s.RefusedConnections, s.RefusedLogins, s.RefusedSignUps)},
		{"Certificate", certificate},
		{"Store", bytesize.Format(int64(s.DiskBytes))},
	}...)
}

// GetStatus returns the status of the relay that runs in directory, usually in
// another process. It returns [ErrNotRunning] until that relay serves.
func GetStatus(ctx context.Context, directory string) (Status, error) {
	var status Status
	err := callAdmin(ctx, directory, http.MethodGet, adminStatusPath, &status)
	return status, err
}

// GetStatus returns the current status.
func (s *Server) GetStatus(ctx context.Context) (Status, error) {
	status := Status{Domain: s.config.Domain, CertificateExpiresAt: s.getCertificateExpiry(), Operations: counter.GetAll()}
	if err := s.certificates.Check(); err != nil {
		status.CertificateProblem = err.Error()
	}
	err := s.useServices(func(set *services) error { return s.readStatus(ctx, set, &status) })
	status.IsServing = err == nil
	if node := s.node.Load(); node != nil {
		status.Cluster = new(node.GetStatus())
		if errors.Is(err, ErrNotLeader) || errors.Is(err, store.ErrClosed) {
			err = nil
		}
	}
	return status, err
}

func (s *Server) readStatus(ctx context.Context, set *services, status *Status) error {
	// Work moves from the other services to the queue. Reading the queue last
	// may count it twice, but never misses it.
	var activeCount uint64
	usersErr := s.store.View(ctx, func(reader store.Reader) error {
		var activeErr, retiredErr error
		activeCount, activeErr = account.Count(reader, account.Active)
		status.RetiredAddresses, retiredErr = account.Count(reader, account.Retired)
		state, err := shutdown.Load(reader)
		status.Shutdown, status.IsMailingNotice = state.Notice, state.IsMailing
		return errors.Join(activeErr, retiredErr, err)
	})
	announcements, outboxErr := set.countUnfinishedChanges(ctx)
	status.HeldAnnouncements, status.ReleasedAnnouncements = announcements.Held, announcements.Released

	drains, drainErr := set.drains.GetStats(ctx)
	status.RemainingUsers, status.Drains, status.DrainBacklogs = activeCount-min(drains.Active, activeCount), drains.Active, drains.Backlogs
	status.DrainedMessages, status.RecentDrainedMessages = drains.Arrivals.Total, drains.Arrivals.Recent

	deliveries := set.queue.Stats()
	status.QueuedDeliveries = uint64(deliveries.PendingDeliveries)
	status.Destinations = []DestinationStatus{}
	for _, destination := range deliveries.Destinations[:min(len(deliveries.Destinations), maxReportedDestinations)] {
		status.Destinations = append(status.Destinations, describeDestination(destination))
	}

	clients := set.gate.GetStats()
	status.Connections, status.RefusedConnections = clients.Connections, clients.RefusedConnections
	status.RefusedLogins, status.RefusedSignUps = clients.RefusedLogins, clients.RefusedSignUps

	storage := s.store.Stats()
	status.DiskBytes, status.CompactionDebtBytes = storage.DiskBytes, storage.CompactionDebtBytes
	status.CompactionsInProgress = storage.CompactionsInProgress + storage.FlushesInProgress
	return errors.Join(usersErr, outboxErr, drainErr)
}

func describeDestination(stats queue.DestinationStats) DestinationStatus {
	status := DestinationStatus{
		Domain: stats.Domain, QueuedDeliveries: uint64(stats.PendingDeliveries), DeferredDeliveries: uint64(stats.DeferredDeliveries),
		FailingSince: stats.FailingSince, Reason: "being sent",
	}
	if !stats.FailingSince.IsZero() {
		status.Reason = fmt.Sprintf("unreachable since %s UTC: %s", stats.FailingSince.UTC().Format(time.DateTime), stats.LastError)
	} else if stats.LastError != "" {
		status.Reason = "deferred by the destination: " + stats.LastError
	}
	return status
}
