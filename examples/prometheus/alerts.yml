# Alerts for `sennit exporter`. Name this file under rule_files, and call the scrape job "sennit".
# `promtool test rules alerts_test.yml` tests them.
groups:
  - name: sennit
    rules:
      - alert: SennitExporterDown
        expr: up{job="sennit"} == 0 or rate(sennit_exporter_scans_total[10m]) == 0
        for: 5m
        annotations:
          summary: "The exporter at {{ $labels.instance }} does not answer, or has stopped scanning."

      # Every rank counts each recovery, so this divides by their number.
      - alert: SennitJobKeepsRecovering
        expr: >
          max by (user, name, scheduler_job)
          (increase(sennit_job_recoveries_total[1h]) / (max_over_time(sennit_job_processes[1h]) > 0)) >= 3
        annotations:
          summary: "The job {{ $labels.name }} has recovered three times or more in an hour."

      - alert: SennitProcessesSilent
        expr: sennit_job_silent_processes > 0
        for: 5m
        annotations:
          summary: "Processes of {{ $labels.name }} on {{ $labels.host }} are stopped or stuck."

      - alert: SennitAdapterFailed
        expr: sum by (host) (increase(sennit_job_adapters_failed_total[15m])) > 0
        annotations:
          summary: "An adapter of {{ $labels.host }}, or of one of its peers, has stopped answering."

      - alert: SennitDetourTaken
        expr: sum by (host) (increase(sennit_job_detours_taken_total[15m])) > 0
        annotations:
          summary: "{{ $labels.host }} has reached a peer only by way of a third machine."

      - alert: SennitHighLoss
        expr: >
          sum by (host) (rate(sennit_job_retransmissions_total[5m]))
          / (sum by (host) (rate(sennit_job_packets_sent_total[5m])) > 100) > 0.05
        for: 10m
        annotations:
          summary: "{{ $labels.host }} sends over 5% of its packets again."

      - alert: SennitSlowRoundTrips
        expr: histogram_quantile(0.5, sum by (host, le) (rate(sennit_job_round_trip_seconds_bucket[5m]))) > 0.1
        for: 10m
        annotations:
          summary: "Half of the round trips from {{ $labels.host }} take over 0.1 s."
