// Package host runs simulated users on the real client library, and records
// what they observe in a history.
//
// The users of one machine are split over client processes. The simulator
// controls each through a [Process]; the process itself runs [Serve]. After
// the run, [Process.Audit] records the final state of every profile and mailbox.
package host

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/clientaddress"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/observe"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/scenario"
)

// CoresPerProcess is the number of cores that one client process can use well.
// With more, it contends on the SQLite library's global locks.
const CoresPerProcess = 4

// Settings say which users a Host runs, and where their state is.
type Settings struct {
	Scenario  *scenario.Scenario
	Partition Partition
	// ProcessCount client processes share the partition, and this is number ProcessIndex.
	ProcessIndex, ProcessCount int
	// Directory holds the profiles, the history and the logs of one machine.
	Directory   string
	NetworkFile string
	// Environment holds NAME=value entries for every start of a client process.
	Environment []string
	// CPUProfileDirectory, if set, receives a CPU profile of each phase.
	CPUProfileDirectory string
	// LossDetectionTimeout is the real time in which the loss of a host becomes known.
	LossDetectionTimeout time.Duration
	// AuditDeadline, if set, is the real time after which the audit starts no further user.
	AuditDeadline time.Time
	// FirstRelease is the time of the schedule at which the first hold ends.
	FirstRelease time.Duration
	// SeedTime is the time that the ages of contacts count back from.
	SeedTime time.Time
	// ResumedStart is the origin of the schedule if this process continues the
	// work of a killed one, and zero otherwise. Process sets it.
	ResumedStart time.Time
}

// GetHistoryDirectory returns the directory of the history files.
func (s Settings) GetHistoryDirectory() string { return filepath.Join(s.Directory, "history") }

// GetProfileDirectory returns the directory of a device's profile.
func (s Settings) GetProfileDirectory(id DeviceID) string {
	const usersPerDirectory = 1000
	return filepath.Join(s.Directory, "profiles", strconv.Itoa(id.User/s.Partition.Count/usersPerDirectory), fmt.Sprintf("%d-%d", id.User, id.Device))
}

// FindProcess returns the index of the client process that runs a device. A
// user's devices are in different processes, so that they fail separately. With
// hosts.offline_niceness, ProcessCount is even, and users who are never online get the odd indexes.
func (s Settings) FindProcess(users *population.Population, id DeviceID) int {
	position := id.User/s.Partition.Count + id.Device
	switch {
	case s.Scenario.Hosts.OfflineNiceness == 0:
		return position % s.ProcessCount
	case users.IsEverOnline(id.User):
		return 2 * position % s.ProcessCount
	}
	return (2*position + 1) % s.ProcessCount
}

// Host runs the users of one partition in this process.
type Host struct {
	settings Settings
	users    *population.Population
	keyring  *keyring
	network  *network.Network
	// deviceClock, if set, replaces the network's clock on the devices.
	deviceClock *clock.Clock
	logger      *slog.Logger
	history     *history.Writer
	inspector   *observe.Inspector

	// start is the origin of the schedule and of the history's times.
	start time.Time
	// isInFinalPhase is set before the process opens a device.
	isInFinalPhase bool
	// scheduleOnce starts the schedule, and keeps scheduleErr for later requests.
	scheduleOnce sync.Once
	scheduleErr  error
	// deferredSeeds maps a DeviceID to the function that seeds it once.
	deferredSeeds sync.Map
	archiveMutex  sync.Mutex
	// onlineDevices stay open from runSchedule to finishDevices.
	onlineDevices []*device

	countsMutex sync.Mutex
	counts      Counts
}

// Open returns a Host that appends to a new history file.
func Open(settings Settings, logger *slog.Logger) (*Host, error) {
	localNetwork, err := network.Load(settings.NetworkFile)
	if err != nil {
		return nil, err
	}
	writer, err := history.Create(settings.GetHistoryDirectory())
	if err != nil {
		return nil, err
	}
	users := population.New(settings.Scenario)
	keys, err := openKeyring(users, settings.Directory)
	if err != nil {
		return nil, errors.Join(err, writer.Close())
	}
	h := &Host{
		settings: settings, users: users, keyring: keys, network: localNetwork,
		logger: logger, history: writer, inspector: observe.NewInspector(),
	}
	return h, nil
}

// Close completes the history file.
func (h *Host) Close() error {
	return errors.Join(h.history.Close(), h.keyring.close())
}

// getNetwork returns the network in which a user has the address of their group.
// Consecutive users, who share a relay, are in different groups.
func (h *Host) getNetwork(user int) *network.Network {
	size := h.settings.Scenario.Network.UsersPerAddress
	address := clientaddress.Derive(user % ((h.users.GetUserCount() + size - 1) / size))
	return h.network.WithConnectionWrapper(func(connection net.Conn) net.Conn { return clientaddress.Present(connection, address) })
}

func (h *Host) isResumed() bool { return !h.settings.ResumedStart.IsZero() }

// isLost reports whether a fault has removed the profile of an active device.
func (h *Host) isLost(id DeviceID) bool { return isMissing(h.settings.GetProfileDirectory(id)) }

func describeDeviceError(id DeviceID, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("device %d of user %d: %w", id.Device, id.User, err)
}

// waitUntil waits for a time of the schedule.
func (h *Host) waitUntil(ctx context.Context, at time.Duration) error {
	return h.network.Clock().WaitUntil(ctx, h.start.Add(at), nil)
}

// processConcurrently calls process for each item, on at most limit goroutines,
// and stops at the first error.
func processConcurrently[Item any](ctx context.Context, items iter.Seq[Item], limit int, process func(context.Context, Item) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for item := range items {
		if groupContext.Err() != nil {
			break
		}
		group.Go(func() error { return process(groupContext, item) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
