package relay

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"example.org/vostok/internal/relay/store"
)

// The admin socket speaks HTTP. Its directory admits only the relay's user.
const (
	adminDirectoryName = "admin"
	adminSocketName    = "socket"
	adminStatusPath    = "/v1/status"
	// maxSocketPathLength fits sockaddr_un on Linux, macOS and the BSDs.
	maxSocketPathLength = 103
)

// ErrNotRunning means that no relay answers on the admin socket of a directory.
var ErrNotRunning = errors.New("relay is not running")

// Status is a summary of the work that a relay has in progress.
type Status struct {
	Domain string `json:"domain"`
	// QueuedDeliveries counts the recipients that are waiting in the queue.
	QueuedDeliveries uint64 `json:"queued_deliveries"`
	// HeldAnnouncements are waiting for their release.
	HeldAnnouncements uint64 `json:"held_announcements"`
	// ReleasedAnnouncements still have pending recipients.
	ReleasedAnnouncements uint64 `json:"released_announcements"`
	// Drains counts the addresses that are draining.
	Drains uint64 `json:"drains"`
	// DrainBacklogs counts the drains with mail that is not yet in the queue.
	DrainBacklogs uint64 `json:"drain_backlogs"`

	DiskBytes           uint64 `json:"disk_bytes"`
	CompactionDebtBytes uint64 `json:"compaction_debt_bytes"`
	// CompactionsInProgress includes flushes of memtables.
	CompactionsInProgress int64 `json:"compactions_in_progress"`

	// Cluster is set for a three-node relay. The figures above are then those
	// of the leader, and zero on the other nodes.
	Cluster *ClusterStatus `json:"cluster,omitempty"`
	// IsServing is false on a node that is not the leader.
	IsServing bool `json:"is_serving"`
}

// IsSettled reports whether the relay has nothing to release, forward, deliver
// or compact. It ignores CompactionDebtBytes, which stays above zero until a
// level is large enough to be worth compacting.
func (s Status) IsSettled() bool {
	return s.QueuedDeliveries+s.HeldAnnouncements+s.ReleasedAnnouncements+s.DrainBacklogs == 0 && s.CompactionsInProgress == 0
}

// GetStatus returns the current status.
func (s *Server) GetStatus(ctx context.Context) (Status, error) {
	status := Status{Domain: s.config.Domain}
	err := s.useServices(func(set *services) (err error) {
		status, err = s.measureServices(ctx, set)
		return err
	})
	status.IsServing = err == nil
	if node := s.node.Load(); node != nil {
		status.Cluster = new(node.GetStatus())
		if errors.Is(err, ErrNotLeader) || errors.Is(err, store.ErrClosed) {
			err = nil
		}
	}
	return status, err
}

func (s *Server) measureServices(ctx context.Context, set *services) (Status, error) {
	// Work moves from the outbox and the drains to the queue. Reading in that
	// order may count it twice, but never misses it.
	announcements, outboxErr := set.outbox.GetStats(ctx)
	drains, drainErr := set.drains.GetStats(ctx)
	deliveries, storage := set.queue.Stats(), s.store.Stats()
	return Status{
		Domain:                s.config.Domain,
		QueuedDeliveries:      uint64(deliveries.PendingDeliveries),
		HeldAnnouncements:     announcements.Held,
		ReleasedAnnouncements: announcements.Released,
		Drains:                drains.Active,
		DrainBacklogs:         drains.Backlogs,
		DiskBytes:             storage.DiskBytes,
		CompactionDebtBytes:   storage.CompactionDebtBytes,
		CompactionsInProgress: storage.CompactionsInProgress + storage.FlushesInProgress,
	}, errors.Join(outboxErr, drainErr)
}

// GetStatus returns the status of the relay that runs in directory, usually in
// another process. It returns [ErrNotRunning] until that relay serves.
func GetStatus(ctx context.Context, directory string) (Status, error) {
	var status Status
	err := callAdmin(ctx, directory, http.MethodGet, adminStatusPath, &status)
	return status, err
}

func (s *Server) startAdmin() (*http.Server, error) {
	socket, err := listenAdmin(s.config.Directory)
	if err != nil {
		return nil, fmt.Errorf("open admin socket: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+adminStatusPath, func(writer http.ResponseWriter, request *http.Request) {
		status, err := s.GetStatus(request.Context())
		writeAdminResponse(writer, status, err)
	})
	handleCPUProfile(mux)
	s.addClusterRoutes(mux)
	server := newHTTPServer(s.options.Logger, mux)
	go server.Serve(socket) //nolint:errcheck // Serve retries failed accepts, and returns only after Close.
	return server, nil
}

func writeAdminResponse(writer http.ResponseWriter, result any, err error) {
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	_ = json.NewEncoder(writer).Encode(result) // It fails only if the client is gone.
}

// listenAdmin replaces the socket that an earlier process left behind.
func listenAdmin(directory string) (net.Listener, error) {
	adminDirectory := filepath.Join(directory, adminDirectoryName)
	if err := errors.Join(os.RemoveAll(adminDirectory), os.Mkdir(adminDirectory, 0o700)); err != nil {
		return nil, err
	}
	socket, err := openAdminSocket(directory, func(path string) (*net.UnixListener, error) {
		return net.ListenUnix("unix", &net.UnixAddr{Name: path})
	})
	if err != nil {
		return nil, err
	}
	socket.SetUnlinkOnClose(false) // The path may have been temporary.
	return socket, nil
}

// openAdminSocket calls open with a path to the admin socket. On Linux, a path
// too long for a socket address is shortened by way of a file descriptor.
func openAdminSocket[Socket any](directory string, open func(path string) (Socket, error)) (socket Socket, err error) {
	path := filepath.Join(directory, adminDirectoryName, adminSocketName)
	if len(path) <= maxSocketPathLength || runtime.GOOS != "linux" {
		return open(path)
	}
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return socket, err
	}
	defer parent.Close() //nolint:errcheck // Nothing was written.
	return open(fmt.Sprintf("/proc/self/fd/%d/%s", parent.Fd(), adminSocketName))
}

// callAdmin sends one request to the relay in directory and decodes the result.
func callAdmin(ctx context.Context, directory, method, path string, result any) error {
	transport := &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return openAdminSocket(directory, func(path string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "unix", path)
			})
		},
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://relay"+path, nil)
	if err != nil {
		return err
	}
	response, err := transport.RoundTrip(request)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return fmt.Errorf("%w in %s", ErrNotRunning, directory)
	}
	if err != nil {
		return fmt.Errorf("admin socket of %s: %w", directory, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return fmt.Errorf("admin socket of %s: %w", directory, err)
	}
	if response.StatusCode != http.StatusOK {
		return errors.New(strings.TrimSpace(string(body)))
	}
	return json.Unmarshal(body, result)
}
