package relay

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/atomicfile"
	"example.org/vostok/internal/buildinfo"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/holder"
	"example.org/vostok/internal/relay/shutdown"
	"example.org/vostok/internal/relay/store"
)

// lastBackupFileName names an empty file whose modification time is that of the last backup.
const lastBackupFileName = "last-backup"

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
	// IsMinimal is true for a relay that Minimize has written, while it has a notice.
	IsMinimal bool `json:"is_minimal,omitempty"`

	// RemainingUsers counts the active addresses that are not draining.
	RemainingUsers uint64 `json:"remaining_users"`
	// Drains counts the addresses that are draining.
	Drains uint64 `json:"drains"`
	// RetiredAddresses counts those whose drain has ended, until they are deleted.
	RetiredAddresses uint64 `json:"retired_addresses"`
	// DrainBacklogs counts the drains with mail that is not yet in the queue.
	DrainBacklogs uint64 `json:"drain_backlogs"`
	// DrainedMessages counts the chat for draining, retired and dormant addresses,
	// and RecentDrainedMessages the part from the last 24 hours.
	DrainedMessages       uint64 `json:"drained_messages"`
	RecentDrainedMessages uint64 `json:"recent_drained_messages"`

	// HeldAnnouncements are waiting for their release.
	HeldAnnouncements uint64 `json:"held_announcements"`
	// ReleasedAnnouncements still have pending recipients.
	ReleasedAnnouncements uint64 `json:"released_announcements"`
	// PendingAnnouncements says on which relays those recipients are.
	PendingAnnouncements PendingAnnouncements `json:"pending_announcements,omitzero"`
	// QueuedDeliveries counts the recipients that are waiting in the queue.
	QueuedDeliveries uint64 `json:"queued_deliveries"`
	// UnreadableQueuedMessages counts the quarantined messages, whose recipients QueuedDeliveries omits.
	UnreadableQueuedMessages uint64 `json:"unreadable_queued_messages,omitempty"`
	// QueueAge is how long the oldest queued delivery that is not deferred has waited.
	QueueAge Duration `json:"queue_age"`
	// Destinations has the 1,000 relays for which the most mail waits, in that order.
	Destinations []DestinationStatus `json:"destinations"`

	Connections uint64 `json:"connections"`
	// ConnectionLimit is the most connections that the relay keeps open.
	ConnectionLimit uint64 `json:"connection_limit"`
	// EvictedConnections were closed to make room for others, since the process started.
	EvictedConnections uint64 `json:"evicted_connections"`
	// IsOverloaded is true if ConnectionLimit has turned a client away within the last day.
	IsOverloaded bool `json:"is_overloaded,omitempty"`
	// FreeAccounts is the number of further sign-ups that the relay advertises and accepts.
	FreeAccounts uint64 `json:"free_accounts"`
	// DefersSignUps is true while the connections or the disk allow no new account.
	DefersSignUps bool `json:"defers_sign_ups,omitempty"`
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

	// FreeDiskBytes is the space that is left on this node's disk.
	FreeDiskBytes uint64 `json:"free_disk_bytes"`
	// LastBackupAt is when `relay backup` last succeeded on this node, or zero.
	LastBackupAt time.Time `json:"last_backup_at,omitzero"`
	Version      string    `json:"version"`

	// The next four are set only by GetFullStatus, which takes longer.

	// Problems says what needs the operator's attention.
	Problems []string `json:"problems,omitempty"`
	// Census is nil if no leader answers, or the leader has finished no census yet.
	Census *Census `json:"census,omitempty"`
	// IsCounting is true while a census has been running for over 5 s. Census is then the previous one.
	IsCounting bool `json:"is_counting,omitempty"`
	// Verdict is of interest only if Shutdown is set.
	Verdict *Verdict `json:"verdict,omitempty"`

	// Cluster is set for a three-node relay. The figures above are then those
	// of the leader; on the other nodes, only GetFullStatus has them.
	Cluster *ClusterStatus `json:"cluster,omitempty"`
	// IsServing is false on a node that is not the leader.
	IsServing bool `json:"is_serving"`
}

// PendingAnnouncements says what the released announcements have left to deliver.
type PendingAnnouncements = holder.Pending

// IsSettled reports whether the relay has nothing to release, forward, deliver
// or compact. It ignores CompactionDebtBytes, which stays above zero until a
// level is large enough to be worth compacting.
func (s Status) IsSettled() bool {
	return s.QueuedDeliveries+s.HeldAnnouncements+s.ReleasedAnnouncements+s.DrainBacklogs == 0 &&
		s.CompactionsInProgress == 0 && !s.IsMailingNotice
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
	var status Status
	s.readNodeStatus(&status)
	err := s.useServices(func(set *services) error { return s.readStatus(ctx, set, &status) })
	status.IsServing = err == nil
	if status.Cluster != nil && (errors.Is(err, ErrNotLeader) || errors.Is(err, store.ErrClosed)) {
		err = nil
	}
	return status, err
}

// readNodeStatus sets the fields that describe this node and not the relay.
func (s *Server) readNodeStatus(status *Status) {
	status.Domain, status.Version, status.Operations = s.config.Domain, buildinfo.GetVersion(), counter.GetAll()
	status.CertificateExpiresAt, status.CertificateProblem = s.getCertificateExpiry(), ""
	if err := s.certificates.Check(); err != nil {
		status.CertificateProblem = err.Error()
	}
	// Both figures are zero if they cannot be read, which raises their alerts.
	status.FreeDiskBytes, _ = s.readFreeDiskBytes() // It is 0 if the figure cannot be read.
	status.LastBackupAt = time.Time{}
	if marker, err := os.Stat(s.config.resolvePath(lastBackupFileName)); err == nil {
		status.LastBackupAt = marker.ModTime()
	}
	if node := s.node.Load(); node != nil {
		status.Cluster = new(node.GetStatus())
	}
}

// readFreeDiskBytes measures the file system of the store, which may be one of its own.
func (s *Server) readFreeDiskBytes() (uint64, error) {
	fileSystem := cmp.Or(s.options.FS, vfs.Default)
	usage, err := fileSystem.GetDiskUsage(s.config.resolvePath(storeDirectoryName))
	if errors.Is(err, fs.ErrNotExist) { // A node is replacing its store.
		usage, err = fileSystem.GetDiskUsage(s.config.Directory)
	}
	return usage.AvailBytes, err
}

// RecordBackup sets Status.LastBackupAt. Call it once the backup is stored safely.
func RecordBackup(directory string) error {
	return atomicfile.Write(filepath.Join(directory, lastBackupFileName), nil, 0o600)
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
		isMinimal, minimalErr := account.IsMinimal(reader)
		status.IsMinimal = isMinimal && state.Notice != nil
		return errors.Join(activeErr, retiredErr, err, minimalErr)
	})
	uploads := set.holder.GetStats()
	status.HeldAnnouncements, status.ReleasedAnnouncements = uploads.Held, uploads.Released
	status.PendingAnnouncements = set.holder.GetPending()

	drains, drainErr := set.drains.GetStats(ctx)
	status.RemainingUsers, status.Drains, status.DrainBacklogs = activeCount-min(drains.Active, activeCount), drains.Active, drains.Backlogs
	status.DrainedMessages, status.RecentDrainedMessages = drains.Arrivals.Total, drains.Arrivals.Recent

	deliveries := set.queue.Stats()
	status.QueuedDeliveries, status.QueueAge = uint64(deliveries.PendingDeliveries), Duration(deliveries.OldestAge)
	destinations := set.listDestinations()
	status.UnreadableQueuedMessages, status.Destinations = uint64(deliveries.QuarantinedMessages), destinations[:min(len(destinations), maxReportedDestinations)]

	clients := set.gate.GetStats()
	status.Connections, status.RefusedConnections = clients.Connections, clients.RefusedConnections
	status.ConnectionLimit, status.EvictedConnections, status.IsOverloaded = clients.ConnectionLimit, clients.EvictedConnections, clients.IsOverloaded
	status.RefusedLogins, status.RefusedSignUps = clients.RefusedLogins, clients.RefusedSignUps

	capacity, capacityErr := set.gate.GetCapacity(ctx)
	status.FreeAccounts, status.DefersSignUps = capacity.FreeAccounts, capacity.IsMachineFull

	storage := s.store.Stats()
	status.DiskBytes, status.CompactionDebtBytes = storage.DiskBytes, storage.CompactionDebtBytes
	status.CompactionsInProgress = storage.CompactionsInProgress + storage.FlushesInProgress
	return errors.Join(usersErr, drainErr, capacityErr)
}
