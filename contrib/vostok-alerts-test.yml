# Each alert stays silent on the first series, and fires on the second.
rule_files: [vostok-alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="vostok",instance="a"}', values: '1+0x40'}
    alert_rule_test:
      - alertname: VostokDown
        eval_time: 30m
  - interval: 1m
    input_series:
      - {series: 'up{job="vostok",instance="a"}', values: '0+0x40'}
    alert_rule_test:
      - alertname: VostokDown
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: vostok, instance: a, severity: critical}
            exp_annotations:
              summary: The node does not answer.
  - interval: 1m
    input_series:
      - {series: 'vostok_healthy{job="vostok",instance="a"}', values: '1+0x40'}
    alert_rule_test:
      - alertname: VostokUnhealthy
        eval_time: 30m
  - interval: 1m
    input_series:
      - {series: 'vostok_healthy{job="vostok",instance="a"}', values: '0+0x40'}
    alert_rule_test:
      - alertname: VostokUnhealthy
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: vostok, instance: a, severity: critical}
            exp_annotations:
              summary: The node takes no mail, or its data is damaged. Its /health page names the cause.
  - interval: 1m
    input_series:
      - {series: 'vostok_redundant{job="vostok",instance="a"}', values: '1+0x40'}
    alert_rule_test:
      - alertname: VostokNotRedundant
        eval_time: 30m
  - interval: 1m
    input_series:
      - {series: 'vostok_redundant{job="vostok",instance="a"}', values: '0+0x40'}
    alert_rule_test:
      - alertname: VostokNotRedundant
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: vostok, instance: a, severity: warning}
            exp_annotations:
              summary: The loss of a further node would stop the relay. See vostok relay node list.
  - interval: 1m
    input_series:
      - {series: 'vostok_replication_lag_entries{job="vostok",instance="a"}', values: '100+0x40'}
    alert_rule_test:
      - alertname: VostokReplicationLag
        eval_time: 30m
  - interval: 1m
    input_series:
      - {series: 'vostok_replication_lag_entries{job="vostok",instance="a"}', values: '5000+0x40'}
    alert_rule_test:
      - alertname: VostokReplicationLag
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: vostok, instance: a, severity: warning}
            exp_annotations:
              summary: The node applies the log more slowly than the leader writes it.
  - interval: 1m
    input_series:
      - {series: 'vostok_disk_free_bytes{job="vostok",instance="a"}', values: '9000000000+0x40'}
    alert_rule_test:
      - alertname: VostokDiskLow
        eval_time: 30m
  - interval: 1m
    input_series:
      - {series: 'vostok_disk_free_bytes{job="vostok",instance="a"}', values: '1000000000+0x40'}
    alert_rule_test:
      - alertname: VostokDiskLow
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: vostok, instance: a, severity: warning}
            exp_annotations:
              summary: Less than 2 GiB is free. Below 256 MiB the node defers new mail.
  - interval: 1m
    input_series:
      - {series: 'vostok_certificate_expiry_timestamp_seconds{job="vostok",instance="a"}', values: '9000000+0x40'}
    alert_rule_test:
      - alertname: VostokCertificateExpiring
        eval_time: 30m
  - interval: 1m
    input_series:
      - {series: 'vostok_certificate_expiry_timestamp_seconds{job="vostok",instance="a"}', values: '500000+0x40'}
    alert_rule_test:
      - alertname: VostokCertificateExpiring
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: vostok, instance: a, severity: warning}
            exp_annotations:
              summary: The TLS certificate expires within a week, so its renewal is failing.
  - interval: 1m
    input_series:
      - {series: 'vostok_last_backup_timestamp_seconds{job="vostok",instance="a"}', values: '0+0x40'}
    alert_rule_test:
      - alertname: VostokBackupOld
        eval_time: 30m
  - interval: 1m
    input_series:
      - {series: 'vostok_last_backup_timestamp_seconds{job="vostok",instance="a"}', values: '-200000+0x40'}
    alert_rule_test:
      - alertname: VostokBackupOld
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: vostok, severity: warning}
            exp_annotations:
              summary: No node has made a backup for two days.
  - interval: 1m
    input_series:
      - {series: 'vostok_queue_age_seconds{job="vostok",instance="a"}', values: '5+0x40'}
    alert_rule_test:
      - alertname: VostokQueueOld
        eval_time: 30m
  - interval: 1m
    input_series:
      - {series: 'vostok_queue_age_seconds{job="vostok",instance="a"}', values: '2000+0x40'}
    alert_rule_test:
      - alertname: VostokQueueOld
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: vostok, instance: a, severity: warning}
            exp_annotations:
              summary: Mail has waited for another relay for 30 minutes. See vostok relay status.
  - interval: 1m
    input_series:
      - {series: 'vostok_commit_latency_seconds_bucket{job="vostok",instance="a",le="1"}', values: '0+100x40'}
      - {series: 'vostok_commit_latency_seconds_bucket{job="vostok",instance="a",le="3"}', values: '0+100x40'}
      - {series: 'vostok_commit_latency_seconds_bucket{job="vostok",instance="a",le="+Inf"}', values: '0+100x40'}
    alert_rule_test:
      - alertname: VostokSlowCommits
        eval_time: 30m
  - interval: 1m
    input_series:
      - {series: 'vostok_commit_latency_seconds_bucket{job="vostok",instance="a",le="1"}', values: '0+10x40'}
      - {series: 'vostok_commit_latency_seconds_bucket{job="vostok",instance="a",le="3"}', values: '0+100x40'}
      - {series: 'vostok_commit_latency_seconds_bucket{job="vostok",instance="a",le="+Inf"}', values: '0+100x40'}
    alert_rule_test:
      - alertname: VostokSlowCommits
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: vostok, instance: a, severity: warning}
            exp_annotations:
              summary: One write in a hundred takes more than a second.
  - interval: 1m
    input_series:
      - {series: 'vostok_refusals_total{job="vostok",instance="a",kind="login"}', values: '0+1x40'}
    alert_rule_test:
      - alertname: VostokRefusingClients
        eval_time: 30m
  - interval: 1m
    input_series:
      - {series: 'vostok_refusals_total{job="vostok",instance="a",kind="login"}', values: '0+600x40'}
    alert_rule_test:
      - alertname: VostokRefusingClients
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: vostok, instance: a, severity: warning}
            exp_annotations:
              summary: A limit refuses more than one connection, login or sign-up a second.
  - interval: 1m
    input_series:
      - {series: 'vostok_destination_held_updates{job="vostok",instance="a"}', values: '0+0x40'}
    alert_rule_test:
      - alertname: VostokUpdatesHeld
        eval_time: 30m
  - interval: 1m
    input_series:
      - {series: 'vostok_destination_held_updates{job="vostok",instance="a"}', values: '3+0x40'}
    alert_rule_test:
      - alertname: VostokUpdatesHeld
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: vostok, instance: a, severity: warning}
            exp_annotations:
              summary: Updates have waited for another relay for 25 minutes. See vostok relay domain list.
  - interval: 1m
    input_series:
      - {series: 'vostok_forward_refusals_total{job="vostok",instance="a"}', values: '2+0x40'}
    alert_rule_test:
      - alertname: VostokForwardRefused
        eval_time: 30m
  - interval: 1m
    input_series:
      - {series: 'vostok_forward_refusals_total{job="vostok",instance="a"}', values: '0+1x40'}
    alert_rule_test:
      - alertname: VostokForwardRefused
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: vostok, instance: a, severity: warning}
            exp_annotations:
              summary: The new address of a forward refuses mail. See vostok relay account list --problems.
  - interval: 1m
    input_series:
      - {series: 'vostok_overloaded{job="vostok",instance="a"}', values: '0+0x10 1+0x30'}
    alert_rule_test:
      - alertname: VostokOverloaded
        eval_time: 5m
      - alertname: VostokOverloaded
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: vostok, instance: a, severity: warning}
            exp_annotations:
              summary: The relay has turned users away at its limit of connections. See vostok relay status.
