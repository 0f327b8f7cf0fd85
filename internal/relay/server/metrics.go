package server

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// maxDestinationSeries bounds the label values that senders can cause.
const maxDestinationSeries = 100

func (s *Server) buildMetricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(statusCollector{s}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// statusCollector turns a Status into metrics at each scrape, so that the paths
// of the mail count nothing twice.
type statusCollector struct{ server *Server }

// Describe sends nothing, which makes the collector unchecked: its series vary.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), healthTimeout)
	defer cancel()
	// labels is empty, or one name and its value.
	send := func(kind prometheus.ValueType, name, help string, value uint64, labels ...string) {
		description := prometheus.NewDesc("vostok_"+name, help, labels[:len(labels)/2], nil)
		metrics <- prometheus.MustNewConstMetric(description, kind, float64(value), labels[len(labels)/2:]...)
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	status, err := c.server.GetStatus(ctx)
	send(gauge, "up", "1 if the relay could read its status.", convertToNumber(err == nil))
	if status.Cluster != nil {
		send(gauge, "leader", "1 on the node that serves.", convertToNumber(status.IsServing))
		send(gauge, "redundant", "1 if any one node can be stopped.", convertToNumber(status.Cluster.IsRedundant()))
	}
	if !status.IsServing {
		return
	}
	for state, count := range map[string]uint64{"remaining": status.RemainingUsers, "draining": status.Drains, "retired": status.RetiredAddresses} {
		send(gauge, "users", "Addresses by state.", count, "state", state)
	}
	for state, count := range map[string]uint64{"held": status.HeldAnnouncements, "released": status.ReleasedAnnouncements} {
		send(gauge, "announcements", "Unfinished announcements by state.", count, "state", state)
	}
	for kind, count := range map[string]uint64{"connection": status.RefusedConnections, "login": status.RefusedLogins, "sign_up": status.RefusedSignUps} {
		send(counter, "refusals_total", "Refusals by a limit.", count, "kind", kind)
	}
	for _, destination := range status.Destinations[:min(len(status.Destinations), maxDestinationSeries)] {
		send(gauge, "destination_queued_deliveries", "Recipients in the longest queues.", destination.QueuedDeliveries, "domain", destination.Domain)
		send(gauge, "destination_unreachable", "1 if the destination is unreachable.", convertToNumber(!destination.FailingSince.IsZero()), "domain", destination.Domain)
	}
	send(gauge, "queued_deliveries", "Recipients in all queues.", status.QueuedDeliveries)
	send(gauge, "drain_backlogs", "Drains with mail that is not yet in the queue.", status.DrainBacklogs)
	send(counter, "drained_messages_total", "Chat messages that arrived for draining addresses.", status.DrainedMessages)
	send(gauge, "connections", "Open connections on the public ports.", status.Connections)
	send(gauge, "store_bytes", "Size of the store on disk.", status.DiskBytes)
	send(gauge, "compaction_debt_bytes", "Estimated bytes that compactions have yet to rewrite.", status.CompactionDebtBytes)
	send(gauge, "certificate_expiry_timestamp_seconds", "End of the TLS certificate's validity, or 0.", uint64(max(status.CertificateExpiresAt.Unix(), 0)))
	if status.Shutdown != nil {
		send(gauge, "shutdown_timestamp_seconds", "The announced date of the shutdown.", uint64(status.Shutdown.Date.Unix()))
	}
}

func convertToNumber(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}
