# Each alert is quiet at first, and then fires for host a and not for the healthy host b.
rule_files: [alerts.yml]

tests:
  # It dies after ten minutes.
  - interval: 1m
    input_series:
      - {series: 'up{job="sennit",instance="a"}', values: '1x9 0x20'}
      - {series: 'up{job="sennit",instance="b"}', values: '1x30'}
    alert_rule_test:
      - {eval_time: 12m, alertname: SennitExporterDown}
      - eval_time: 20m
        alertname: SennitExporterDown
        exp_alerts:
          - exp_labels: {job: sennit, instance: a}
            exp_annotations: {summary: "The exporter at a does not answer, or has stopped scanning."}

  # Eight ranks recover once, and later three times more.
  - interval: 1m
    input_series:
      - {series: 'sennit_job_recoveries_total{host="a",name="night"}', values: '0x4 8x19 16 24 32x10'}
      - {series: 'sennit_job_processes{host="a",name="night"}', values: '8x40'}
      - {series: 'sennit_job_recoveries_total{host="b",name="day"}', values: '0x4 64x35'}
      - {series: 'sennit_job_processes{host="b",name="day"}', values: '64x40'}
    alert_rule_test:
      - {eval_time: 20m, alertname: SennitJobKeepsRecovering}
      - eval_time: 35m
        alertname: SennitJobKeepsRecovering
        exp_alerts:
          - exp_labels: {name: night}
            exp_annotations: {summary: "The job night has recovered three times or more in an hour."}

  # One missed answer is no alarm.
  - interval: 1m
    input_series:
      - {series: 'sennit_job_silent_processes{host="a",name="night"}', values: '0 1 0x7 2x20'}
      - {series: 'sennit_job_silent_processes{host="b",name="night"}', values: '0x30'}
    alert_rule_test:
      - {eval_time: 12m, alertname: SennitProcessesSilent}
      - eval_time: 20m
        alertname: SennitProcessesSilent
        exp_alerts:
          - exp_labels: {host: a, name: night}
            exp_annotations: {summary: "Processes of night on a are stopped or stuck."}

  # An old failure is no alarm.
  - interval: 1m
    input_series:
      - {series: 'sennit_job_adapters_failed_total{host="a"}', values: '0x14 3x15'}
      - {series: 'sennit_job_adapters_failed_total{host="b"}', values: '5x30'}
    alert_rule_test:
      - {eval_time: 12m, alertname: SennitAdapterFailed}
      - eval_time: 20m
        alertname: SennitAdapterFailed
        exp_alerts:
          - exp_labels: {host: a}
            exp_annotations: {summary: "An adapter of a, or of one of its peers, has stopped answering."}

  # Nor is an old detour.
  - interval: 1m
    input_series:
      - {series: 'sennit_job_detours_taken_total{host="a"}', values: '0x14 1x15'}
      - {series: 'sennit_job_detours_taken_total{host="b"}', values: '5x30'}
    alert_rule_test:
      - {eval_time: 12m, alertname: SennitDetourTaken}
      - eval_time: 20m
        alertname: SennitDetourTaken
        exp_alerts:
          - exp_labels: {host: a}
            exp_annotations: {summary: "a has reached a peer only by way of a third machine."}

  # Host b loses 1%, and host c hardly sends.
  - interval: 1m
    input_series:
      - {series: 'sennit_job_packets_sent_total{host="a"}', values: '0+100000x30'}
      - {series: 'sennit_job_retransmissions_total{host="a"}', values: '0+10000x30'}
      - {series: 'sennit_job_packets_sent_total{host="b"}', values: '0+100000x30'}
      - {series: 'sennit_job_retransmissions_total{host="b"}', values: '0+1000x30'}
      - {series: 'sennit_job_packets_sent_total{host="c"}', values: '0+10x30'}
      - {series: 'sennit_job_retransmissions_total{host="c"}', values: '0+5x30'}
    alert_rule_test:
      - {eval_time: 5m, alertname: SennitHighLoss}
      - eval_time: 20m
        alertname: SennitHighLoss
        exp_alerts:
          - exp_labels: {host: a}
            exp_annotations: {summary: "a sends over 5% of its packets again."}

  # Only three of the buckets are given.
  - interval: 1m
    input_series:
      - {series: 'sennit_job_round_trip_seconds_bucket{host="a",le="0.065536"}', values: '0+1x30'}
      - {series: 'sennit_job_round_trip_seconds_bucket{host="a",le="0.262144"}', values: '0+100x30'}
      - {series: 'sennit_job_round_trip_seconds_bucket{host="a",le="+Inf"}', values: '0+100x30'}
      - {series: 'sennit_job_round_trip_seconds_bucket{host="b",le="0.065536"}', values: '0+99x30'}
      - {series: 'sennit_job_round_trip_seconds_bucket{host="b",le="0.262144"}', values: '0+100x30'}
      - {series: 'sennit_job_round_trip_seconds_bucket{host="b",le="+Inf"}', values: '0+100x30'}
    alert_rule_test:
      - {eval_time: 5m, alertname: SennitSlowRoundTrips}
      - eval_time: 20m
        alertname: SennitSlowRoundTrips
        exp_alerts:
          - exp_labels: {host: a}
            exp_annotations: {summary: "Half of the round trips from a take over 0.1 s."}
