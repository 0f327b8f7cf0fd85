package relay

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.org/vostok/internal/relay/counter"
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
	const gauge, total = prometheus.GaugeValue, prometheus.CounterValue
	status, err := c.server.GetStatus(ctx)
	send(gauge, "up", "1 if the relay could read its status.", convertToNumber(err == nil))
	send(gauge, "healthy", "1 if /health succeeds.", convertToNumber(c.server.checkHealth(ctx) == nil))
	send(gauge, "build_info", "Always 1, with the program's version as a label.", 1, "version", status.Version)
	send(gauge, "certificate_expiry_timestamp_seconds", "End of the TLS certificate's validity, or 0.", convertToSeconds(status.CertificateExpiresAt))
	send(gauge, "certificate_valid", "1 if clients accept this node's TLS certificate.", convertToNumber(status.CertificateProblem == ""))
	send(gauge, "disk_free_bytes", "Free space on the disk of the relay's directory.", status.FreeDiskBytes)
	send(gauge, "last_backup_timestamp_seconds", "End of the last backup on this node, or 0.", convertToSeconds(status.LastBackupAt))
	for _, operation := range counter.List() {
		if counter.IsMaximum(operation.Name) {
			send(gauge, operation.Name, operation.Description, operation.Get())
		} else {
			send(total, operation.Name+"_total", operation.Description, operation.Get())
		}
	}
	for _, histogram := range counter.ListHistograms() {
		count, sum, buckets := histogram.Get()
		description := prometheus.NewDesc("vostok_"+histogram.Name+"_seconds", histogram.Description, nil, nil)
		metrics <- prometheus.MustNewConstHistogram(description, count, sum.Seconds(), buckets)
	}
	if status.Cluster != nil {
		send(gauge, "replication_lag_entries", "Log entries that another node has applied and this one has not.", measureLag(*status.Cluster))
		send(gauge, "leader", "1 on the node that serves.", convertToNumber(status.IsServing))
		send(gauge, "redundant", "1 if any one node can be stopped.", convertToNumber(status.Cluster.IsRedundant()))
	}
	if !status.IsServing {
		return
	}
	send(gauge, "connection_limit", "The most connections that the relay keeps open.", status.ConnectionLimit)
	send(gauge, "free_accounts", "The further sign-ups that the relay advertises and accepts.", status.FreeAccounts)
	send(gauge, "overloaded", "1 if that limit has closed or refused a connection within the last day.", convertToNumber(status.IsOverloaded))
	for state, count := range map[string]uint64{"remaining": status.RemainingUsers, "draining": status.Drains, "retired": status.RetiredAddresses} {
		send(gauge, "users", "Addresses by state.", count, "state", state)
	}
	for state, count := range map[string]uint64{"held": status.HeldAnnouncements, "released": status.ReleasedAnnouncements} {
		send(gauge, "announcements", "Unfinished announcements by state.", count, "state", state)
	}
	for kind, count := range map[string]uint64{"connection": status.RefusedConnections, "login": status.RefusedLogins, "sign_up": status.RefusedSignUps} {
		send(total, "refusals_total", "Refusals by a limit.", count, "kind", kind)
	}
	for _, destination := range status.Destinations[:min(len(status.Destinations), maxDestinationSeries)] {
		send(gauge, "destination_queued_deliveries", "Recipients in the longest queues.", destination.QueuedDeliveries, "domain", destination.Domain)
		send(gauge, "destination_held_updates", "Due updates that wait outside the queue for the destination.", destination.HeldUpdates, "domain", destination.Domain)
		send(gauge, "destination_unreachable", "1 if the destination is unreachable.", convertToNumber(!destination.FailingSince.IsZero()), "domain", destination.Domain)
	}
	send(gauge, "queued_deliveries", "Recipients in all queues.", status.QueuedDeliveries)
	send(gauge, "drain_backlogs", "Drains with mail that is not yet in the queue.", status.DrainBacklogs)
	send(total, "drained_messages_total", "Chat messages that arrived for draining, retired and dormant addresses.", status.DrainedMessages)
	send(gauge, "connections", "Open connections on the public ports.", status.Connections)
	send(gauge, "store_bytes", "Size of the store on disk.", status.DiskBytes)
	send(gauge, "compaction_debt_bytes", "Estimated bytes that compactions have yet to rewrite.", status.CompactionDebtBytes)
	send(gauge, "queue_age_seconds", "How long the oldest queued delivery that is not deferred has waited.", uint64(time.Duration(status.QueueAge)/time.Second))
	_ = c.server.useServices(func(set *services) error { // A node that has just stopped serving has no such series.
		send(gauge, "oldest_due_update_seconds", "How long the oldest update that waits for a reachable domain has been due.", uint64(set.holder.GetOldestDueAge()/time.Second))
		return nil
	})
	if status.Shutdown != nil {
		send(gauge, "shutdown_timestamp_seconds", "The announced date of the shutdown.", uint64(status.Shutdown.Date.Unix()))
	}
}

func measureLag(status ClusterStatus) uint64 {
	var latest uint64
	for _, node := range status.Nodes {
		latest = max(latest, node.AppliedIndex)
	}
	return latest - status.Nodes[status.Node-1].AppliedIndex
}

func convertToSeconds(moment time.Time) uint64 { return uint64(max(moment.Unix(), 0)) }

func convertToNumber(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}
