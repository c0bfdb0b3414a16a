# Example alert rules. They assume one Prometheus job for each cluster, named quorate-CLUSTER.
groups:
  - name: quorate
    rules:
      - alert: QuorateNoLeader
        expr: group by (job) (up{job=~"quorate.*"}) unless on (job) (quorate_is_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} has no serving leader. `quorate status` says what is missing."
      - alert: QuorateNoFailureTolerance
        expr: quorate_failure_tolerance < 1 and quorate_is_leader == 1 and quorate_target_voters > 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "One more failure stops {{ $labels.job }}. Pause maintenance."
      - alert: QuorateBelowFullStrength
        # Routine replacements dip below full strength, so the rule looks at the best of 15 minutes.
        expr: |
          max by (job) (max_over_time(quorate_failure_tolerance[15m]))
            < floor((max by (job) (quorate_target_voters) - 1) / 2)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} has not been at full strength for 15 minutes."
      - alert: QuorateNodeDisconnected
        expr: up{job=~"quorate.*"} == 0 or quorate_has_leader == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or has no contact with a leader."
      - alert: QuorateRequestsFail
        expr: |
          sum by (job, kind) (rate(quorate_request_failures_total[5m]))
            > 0.001 * sum by (job, kind) (rate(quorate_request_duration_seconds_count[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than 0.1% of {{ $labels.kind }} requests to {{ $labels.job }} fail."
      - alert: QuorateHighLatency
        expr: histogram_quantile(0.99, sum by (job, kind, le) (rate(quorate_request_duration_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of {{ $labels.kind }} requests to {{ $labels.job }} is {{ $value | humanizeDuration }}."
      - alert: QuorateWriterStalls
        expr: rate(quorate_writer_stalls_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Checkpoints on {{ $labels.instance }} are slower than writes. Check the disk and --cache-mib."
      - alert: QuorateCorruptData
        expr: increase(quorate_corrupt_reads_total[1h]) > 0 or max_over_time(quorate_repairing[1h]) == 1
        labels: {severity: warning}
        annotations:
          summary: "The database on {{ $labels.instance }} needed a repair. Check its disk."
      - alert: QuorateLostPages
        expr: quorate_lost_pages > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No member can repair a damaged page of {{ $labels.instance }}, so some statements fail."
      - alert: QuorateFeedBacklog
        expr: quorate_feed_bytes > quorate_feed_limit_bytes / 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A consumer of the change feed is behind, and will lose its position. Run quorate changes list."
      - alert: QuorateCorruptLog
        expr: increase(quorate_log_damage_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The log on {{ $labels.instance }} was damaged. Check its disk."
      - alert: QuoratePeersRefused
        expr: rate(quorate_peer_refused_connections_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses a peer with another secret, cluster name or format version. Its log names the source."
      - alert: QuorateDiskFull
        expr: quorate_disk_headroom_bytes <= 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The volume of {{ $labels.instance }} is full. Without space on a majority, {{ $labels.job }} refuses writes that enlarge the database."
      - alert: QuorateDiskFillingUp
        expr: |
          quorate_disk_headroom_bytes < 0.15 * quorate_disk_size_bytes
            or predict_linear(quorate_disk_headroom_bytes[6h], 24 * 3600) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The volume of {{ $labels.instance }} is nearly full, or will be full within a day."
      - alert: QuorateNoTargets
        expr: absent(up{job=~"quorate.*"})
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Prometheus scrapes no Quorate node."
      - alert: QuorateClusterVanished
        expr: group by (job) (last_over_time(up{job=~"quorate.*"}[1d])) unless on (job) up
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Service discovery has dropped every node of {{ $labels.job }}."
      - alert: QuorateNodeRestartsRepeatedly
        expr: changes(process_start_time_seconds{job=~"quorate.*"}[15m]) > 2 or changes(up{job=~"quorate.*"}[15m]) > 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has restarted or failed at least three times in 15 minutes."
      - alert: QuorateCertificateExpires
        expr: min by (job, instance) ({__name__=~"quorate_(peer|tls)_certificate_expiry_timestamp_seconds"}) - time() < 7 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within a week."
      - alert: QuorateVersionsDiffer
        expr: count by (job) (count by (job, version) (quorate_build_info)) > 1
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "The nodes of {{ $labels.job }} run different versions. Finish the upgrade."
      - alert: QuorateLongQuery
        expr: quorate_oldest_query_seconds > 600
        labels: {severity: warning}
        annotations:
          summary: "A request or transaction on {{ $labels.instance }} is over 10 minutes old. See `quorate query list`."
      - alert: QuorateLoginsFail
        expr: sum by (job) (rate(quorate_audit_events_total{event="login_failed"}[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Logins to {{ $labels.job }} keep failing. The audit log names the clients."
      - alert: QuorateAuditRecordsLost
        expr: increase(quorate_audit_write_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log."
      - alert: QuorateLogLinesDropped
        expr: increase(quorate_log_lines_dropped_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops log lines, because its standard error is blocked, full or closed."
      - alert: QuorateStalled
        expr: max_over_time(quorate_stalled[1m]) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot store, commit or apply. Its status gives the cause."
      - alert: QuoratePeerUnreachable
        expr: rate(quorate_peer_dial_failures_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot connect to a peer. Its status gives the error."
      - alert: QuorateZoneAtRisk
        expr: max by (job) (quorate_zone_at_risk) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} would lose its quorum with one zone. quorate status names it."
      - alert: QuorateArchiveBehind
        expr: min by (job) (quorate_archive_lag_seconds and quorate_is_leader == 1) > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The archive of {{ $labels.job }} lacks recent writes. `quorate status` names the cause."
      - alert: QuorateArchiveFailing
        expr: max by (job) (quorate_archive_failing) == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Archiving fails on {{ $labels.job }}. `quorate status` names the cause."
