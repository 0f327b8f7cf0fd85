# Prometheus alert rules for the nodes of one relay, scraped as the job "vostok".
groups:
  - name: vostok
    rules:
      - alert: VostokDown
        expr: up{job="vostok"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The node does not answer.
      - alert: VostokUnhealthy
        expr: vostok_healthy == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The node takes no mail, or its data is damaged. Its /health page names the cause.
      - alert: VostokNotRedundant
        expr: vostok_redundant == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The loss of a further node would stop the relay. See vostok relay node list.
      - alert: VostokReplicationLag
        expr: vostok_replication_lag_entries > 2000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node applies the log more slowly than the leader writes it.
      - alert: VostokDiskLow
        expr: vostok_disk_free_bytes < 2 * 1024 ^ 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Less than 2 GiB is free. Below 256 MiB the node defers new mail.
      - alert: VostokCertificateExpiring
        expr: vostok_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The TLS certificate expires within a week, so its renewal is failing.
      - alert: VostokBackupOld
        expr: time() - max by (job) (vostok_last_backup_timestamp_seconds) > 2 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: No node has made a backup for two days.
      - alert: VostokQueueOld
        expr: vostok_queue_age_seconds > 1800
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Mail has waited for another relay for 30 minutes. See vostok relay status.
      - alert: VostokSlowCommits
        expr: histogram_quantile(0.99, rate(vostok_commit_latency_seconds_bucket[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: One write in a hundred takes more than a second.
      - alert: VostokRefusingClients
        expr: sum by (job, instance) (rate(vostok_refusals_total[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A limit refuses more than one connection, login or sign-up a second.
      - alert: VostokUpdatesHeld
        expr: vostok_destination_held_updates > 0
        for: 25m
        labels: {severity: warning}
        annotations:
          summary: Updates have waited for another relay for 25 minutes. See vostok relay domain list.
      - alert: VostokOverloaded
        expr: vostok_overloaded == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The relay has turned users away at its limit of connections. See vostok relay status.
      - alert: VostokForwardRefused
        expr: increase(vostok_forward_refusals_total[1d]) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The new address of a forward refuses mail. See vostok relay account list --problems.
