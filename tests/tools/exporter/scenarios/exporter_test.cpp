// `sennit exporter` before, beside and after real jobs.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    {.name = "exporter_outlives_jobs", .cores = 2, .script = R"sh(
      source "$here/scrape.sh"
      sennit exporter --period 0.2 2>complaints &
      must within 30 shows exporter_scans_total
      for _ in {1..100}; do must shows exporter_scans_total; done
      has 0 sennit_job
      for number in 41 42; do
        SLURM_JOB_ID=$number timeout 120 sennit run -n 3 --restart 1 --providers udp --name "night-$number" -- \
          sennit night --survive --steps 1000000 --step-bytes 20KB --sleep-ms 20 >/dev/null 2>&1 &
        launcher=$!
        of_job="\{host=\"$HOSTNAME\",user=\"[^\"]*\",name=\"night-$number\",scheduler_job=\"$number\"\}"
        must within 60 shows "job_wait_seconds_count$of_job" '[1-9][0-9]{3,}'
        must shows "job_round_trip_seconds_count$of_job"
        must shows "job_recoveries_total$of_job" 0
        kill -KILL $(pgrep -n -f '^sennit night')
        must within 60 shows "job_recoveries_total$of_job" 3
        must shows "job_sessions_opened_total$of_job"
        kill $launcher; wait $launcher
        must within 30 shows "job_processes$of_job" 0
      done
      has 2 '^sennit_job_recoveries_total.* 3$'
      has 0 . complaints
    )sh"},

    {.name = "exporter_counts_stopped_process", .script = R"sh(
      source "$here/scrape.sh"
      sennit exporter --period 0.2 &
      SLURM_JOB_ID=$'7"}\n x' sennit night --steps 1000000 --step-bytes 20KB --sleep-ms 20 &
      must within 30 shows 'job_messages_sent_total.*scheduler_job="7\\"\}\\n x"\}'
      kill -STOP $!
      must within 30 shows 'job_silent_processes.*' 1
      kill -CONT $!
      must within 30 shows 'job_silent_processes.*' 0
      logged sennit exporter; has 1 'listen at 127.0.0.1:9464'
    )sh"},

    {.name = "exporter_counts_broken_paths", .cases = {"adapters_failed", "detours_taken"}, .cores = 2, .script = R"sh(
      source "$here/scrape.sh"
      [[ $1 != adapters_failed ]] || export RAILS=2 SENNIT_INTERFACE=eth0,eth1
      lab 3 clean
      sennit exporter --period 0.2 &
      machines 3 7000 120 -n 3 -- sennit night --steps 1000000 --step-bytes 20KB --sleep-ms 20
      must within 60 shows 'job_wait_seconds_count.*' '[1-9][0-9]{3,}'
      if [[ $1 == adapters_failed ]]; then control netlab unplug 1 0; else control netlab cut 0 1; fi
      must within 60 shows "job_$1_total.*"
    )sh"},

    {.name = "prometheus_reads_exporter", .cores = 2, .script = R"sh(
      needs Prometheus which prometheus promtool
      source "$here/scrape.sh"
      rules=$here/../../../../examples/prometheus
      must promtool test rules "$rules/alerts_test.yml"
      cat >prometheus.yml <<END
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: ["$rules/alerts.yml"]
scrape_configs: [{job_name: sennit, static_configs: [{targets: ["127.0.0.1:9464"]}]}]
END
      prometheus --config.file prometheus.yml --storage.tsdb.path data --web.listen-address 127.0.0.1:9090 2>server.log &
      sennit exporter --period 0.2 &
      job 120 -n 2 --providers udp -- sennit night --steps 1000000 --step-bytes 20KB --sleep-ms 20 &
      finds() { logged promtool query instant http://127.0.0.1:9090 "$1" && (($(count '=>') >= 1)); }
      must within 90 finds 'histogram_quantile(0.5, rate(sennit_job_round_trip_seconds_bucket[1m])) > 0'
      # The rules name only metrics that exist.
      for metric in $(grep -o 'sennit_[a-z_]*' "$rules/alerts.yml" | sort -u); do must finds $metric; done
    )sh"},
};
