# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a crash loop fires, and one restart does not
    interval: 1m
    input_series:
      - {series: 'up{job="quorate-a", instance="n1"}', values: '1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1'}
      - {series: 'up{job="quorate-a", instance="n2"}', values: '1x5 0 1x10'}
      - {series: 'process_start_time_seconds{job="quorate-a", instance="n2"}', values: '0x5 _ 400x10'}
    alert_rule_test:
      - eval_time: 16m
        alertname: QuorateNodeRestartsRepeatedly
        exp_alerts:
          - exp_labels: {job: quorate-a, instance: n1, severity: warning}
            exp_annotations: {summary: "n1 has restarted or failed at least three times in 15 minutes."}
  - name: restarts between scrapes
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="quorate-a", instance="n1"}', values: '0+60x10'}
    alert_rule_test:
      - eval_time: 10m
        alertname: QuorateNodeRestartsRepeatedly
        exp_alerts:
          - exp_labels: {job: quorate-a, instance: n1, severity: warning}
            exp_annotations: {summary: "n1 has restarted or failed at least three times in 15 minutes."}
  - name: one cluster leaves service discovery
    interval: 1m
    input_series:
      - {series: 'up{job="quorate-a", instance="n1"}', values: '1 stale'}
      - {series: 'up{job="quorate-b", instance="n9"}', values: '1x20'}
    alert_rule_test:
      - eval_time: 15m
        alertname: QuorateClusterVanished
        exp_alerts:
          - exp_labels: {job: quorate-a, severity: critical}
            exp_annotations: {summary: "Service discovery has dropped every node of quorate-a."}
  - name: no target was ever found
    interval: 1m
    input_series:
      - {series: 'up{job="other"}', values: '1x20'}
    alert_rule_test:
      - eval_time: 15m
        alertname: QuorateNoTargets
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Prometheus scrapes no Quorate node."}
  - name: a volume is at its reserve
    interval: 1m
    input_series:
      - {series: 'quorate_disk_headroom_bytes{job="quorate-a", instance="n1"}', values: '0x5'}
      - {series: 'quorate_disk_headroom_bytes{job="quorate-a", instance="n2"}', values: '1000x5'}
    alert_rule_test:
      - eval_time: 5m
        alertname: QuorateDiskFull
        exp_alerts:
          - exp_labels: {job: quorate-a, instance: n1, severity: critical}
            exp_annotations: {summary: "The volume of n1 is full. Without space on a majority, quorate-a refuses writes that enlarge the database."}
  - name: either certificate expires
    interval: 1m
    input_series:
      - {series: 'quorate_peer_certificate_expiry_timestamp_seconds{job="quorate-a", instance="n1"}', values: '86400x20'}
      - {series: 'quorate_tls_certificate_expiry_timestamp_seconds{job="quorate-a", instance="n1"}', values: '9000000x20'}
      - {series: 'quorate_tls_certificate_expiry_timestamp_seconds{job="quorate-a", instance="n2"}', values: '9000000x20'}
    alert_rule_test:
      - eval_time: 15m
        alertname: QuorateCertificateExpires
        exp_alerts:
          - exp_labels: {job: quorate-a, instance: n1, severity: warning}
            exp_annotations: {summary: "A certificate of n1 expires within a week."}
  - name: an upgrade is unfinished
    interval: 1m
    input_series:
      - {series: 'quorate_build_info{job="quorate-a", version="0.3.0"}', values: '1x130'}
      - {series: 'quorate_build_info{job="quorate-a", version="0.3.1"}', values: '1x130'}
    alert_rule_test:
      - eval_time: 125m
        alertname: QuorateVersionsDiffer
        exp_alerts:
          - exp_labels: {job: quorate-a, severity: warning}
            exp_annotations: {summary: "The nodes of quorate-a run different versions. Finish the upgrade."}
