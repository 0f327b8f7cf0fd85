package relay

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"example.org/vostok/internal/relay/replica"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/website"
)

const (
	healthTimeout = 5 * time.Second
	// tableHealthProbe has one empty row, which each health check writes.
	tableHealthProbe = store.TableRelay + 15
)

//go:embed dashboard.html
var dashboardText string

// monitor is the private, read-only HTTP server.
type monitor struct {
	server  *http.Server
	address net.Addr
}

// MonitoringAddr returns the address of the dashboard, or nil if there is none.
func (s *Server) MonitoringAddr() net.Addr {
	if s.monitor == nil {
		return nil
	}
	return s.monitor.address
}

func (s *Server) startMonitor() (*monitor, error) {
	if s.config.Monitoring.Listen == "" {
		return nil, nil
	}
	socket, err := net.Listen("tcp", s.config.Monitoring.Listen)
	if err != nil {
		return nil, fmt.Errorf("monitoring.listen: %w", err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", s.buildDashboard())
	mux.Handle("GET /metrics", s.buildMetricsHandler())
	mux.HandleFunc("GET /health", s.serveHealth)
	server := newHTTPServer(s.options.Logger, s.requireKnownHost(mux))
	go server.Serve(socket) //nolint:errcheck // Serve retries failed accepts, and returns only after Close.
	return &monitor{server, socket.Addr()}, nil
}

// requireKnownHost keeps a web page from reading the private server by pointing
// its own DNS name at it.
func (s *Server) requireKnownHost(next http.Handler) http.Handler {
	configured, _, _ := net.SplitHostPort(s.config.Monitoring.Listen)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		host := (&url.URL{Host: request.Host}).Hostname()
		if _, err := netip.ParseAddr(host); err != nil && !strings.EqualFold(host, "localhost") && !strings.EqualFold(host, configured) {
			http.Error(writer, "Host must be an IP address, localhost or the host of monitoring.listen", http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func (s *Server) buildDashboard() http.HandlerFunc {
	page := website.ParsePage(dashboardText)
	return func(writer http.ResponseWriter, request *http.Request) {
		status, err := s.GetFullStatus(request.Context())
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		var movedCount, userCount uint64
		if census := status.Census; census != nil {
			movedCount, userCount = census.MovedUsers, census.MovedUsers+census.ActiveUsers+census.DormantUsers
		}
		website.WritePage(writer, s.options.Logger, page, struct {
			Status
			MovedUsers, AllUsers uint64
		}{status, movedCount, userCount})
	}
}

func (s *Server) serveHealth(writer http.ResponseWriter, request *http.Request) {
	if err := s.checkHealth(request.Context()); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}

// checkHealth returns nil if this node can take mail: its data is intact, clients
// accept its certificate, and the store commits a write. A follower needs its reserve and a
// leader to pass the mail to. Each cause is one line of the error.
func (s *Server) checkHealth(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	// A transaction that has started ignores ctx, and a stalled disk never ends it.
	result := make(chan error, 1)
	go func() { result <- s.checkStore(ctx) }()
	err := fmt.Errorf("the store has not answered within %v", healthTimeout)
	select {
	case err = <-result:
	case <-ctx.Done():
	}
	return errors.Join(err, s.certificates.Check())
}

func (s *Server) checkStore(ctx context.Context) error {
	err := s.useServices(func(*services) error {
		// An ordinary write would wait behind the backlog of a saturated relay, which still takes chat.
		return s.store.UpdateUrgently(ctx, func(tx *store.Tx) error {
			tx.Set(store.NewKey(tableHealthProbe), nil)
			return tx.CheckSpace()
		})
	})
	if node := s.node.Load(); node != nil && errors.Is(err, ErrNotLeader) {
		if err = node.CheckFollower(); findOtherLeader(node.GetStatus()) == 0 {
			err = errors.New("this node reaches no leader, so the relay takes no mail here")
		}
	}
	for _, damage := range s.ListDamage(ctx) {
		err = errors.Join(err, errors.New(damage))
	}
	return err
}

// findOtherLeader returns the node that status.Node follows and reaches, or 0.
func findOtherLeader(status ClusterStatus) uint64 {
	leader := status.Nodes[status.Node-1].Leader
	if leader == 0 || leader == status.Node || status.Nodes[leader-1].Role != replica.RoleLeader {
		return 0
	}
	return leader
}
