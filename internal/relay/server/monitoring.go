package server

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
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
		status, err := s.GetStatus(request.Context())
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		movedCount := status.Drains + status.RetiredAddresses
		website.WritePage(writer, s.options.Logger, page, struct {
			Status
			MovedUsers, AllUsers uint64
		}{status, movedCount, movedCount + status.RemainingUsers})
	}
}

func (s *Server) serveHealth(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), healthTimeout)
	defer cancel()
	// A transaction that has started ignores ctx, and a stalled disk never ends it.
	result := make(chan error, 1)
	go func() { result <- s.checkHealth(ctx) }()
	err := fmt.Errorf("the store has not answered within %v", healthTimeout)
	select {
	case err = <-result:
	case <-ctx.Done():
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}

// checkHealth returns nil if the relay can take mail: the store commits a write,
// and the certificate is valid. A follower only needs a leader to pass it to.
func (s *Server) checkHealth(ctx context.Context) error {
	status, err := s.GetStatus(ctx)
	if err != nil {
		return err
	}
	if err := s.certificates.Check(); err != nil {
		return err
	}
	if !status.IsServing {
		if !slices.ContainsFunc(status.Cluster.Nodes, func(node replica.NodeStatus) bool { return node.Role == replica.RoleLeader }) {
			return errors.New("this node reaches no leader")
		}
		return nil
	}
	return s.useServices(func(*services) error {
		return s.store.Update(ctx, func(tx *store.Tx) error {
			tx.Set(store.NewKey(tableHealthProbe), nil)
			return tx.CheckSpace()
		})
	})
}
