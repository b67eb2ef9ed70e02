// `sennit doctor` passes only what a job could use.
#include "scenario/scenario.hpp"

static const std::string kTwoAdapters = R"sh(
  RAILS=2 lab 2
  doctors() {  # INTERFACES RAIL
    : >"$log"
    for host in 0 1; do SENNIT_INTERFACE=$1 netlab on $host sennit doctor "$(netlab addr $((1 - host)) $2)" >>"$log" 2>&1 & done
    wait
  }
)sh";

static const sennit::test::Scenarios kTable{
    {.name = "doctor_misjudges_second_adapter", .script = kTwoAdapters + R"sh(
      doctors eth0,eth1 1; has 0 PROBLEM; has 4 '^ok +path +UDP passes'
      control netlab unplug 1 1
      doctors eth0,eth1 1; has 2 '^PROBLEM +path'
    )sh"},
    {.name = "doctor_tries_only_one_adapter", .cases = {"udp", "tcp"}, .script = kTwoAdapters + R"sh(
      export SENNIT_PROVIDERS=shm,$1
      doctors eth0,eth1 0; control has 0 PROBLEM
      control netlab unplug 1 1
      doctors eth0,eth1 0; has 2 "^PROBLEM +path .*$(netlab addr 1 1):"
    )sh"},
    {.name = "doctor_crashes_on_repeated_adapter", .script = kTwoAdapters + R"sh(
      doctors eth0,10.201.0.0/16,eth1 1; has 4 '^ok +path +UDP passes'
    )sh"},
    // The other doctor's header is of an earlier revision, and of this wire version.
    {.name = "doctor_says_compatible_builds_refuse", .script = R"sh(
      lab 2
      netlab on 1 bash -c 'while sleep 0.1; do printf "sdoctor\7" >/dev/udp/h0/7470; done' &
      logged netlab on 0 sennit doctor h1; has 1 '^PROBLEM +path version'; has 0 'will refuse'
    )sh"},
    {.name = "doctor_needs_adapters_own_address", .cases = {"udp", "tcp"}, .script = kTwoAdapters + R"sh(
      export SENNIT_PROVIDERS=shm,$1
      doctors eth1 0; has 0 PROBLEM; has 2 "^ok +path +... passes .*$(netlab addr 1 1):"
      control netlab unplug 1 1
      doctors eth1 0; has 2 "^PROBLEM +path .*$(netlab addr 1 1):"
    )sh"},
    {.name = "survey_tries_only_one_adapter", .cases = {"udp", "tcp"}, .script = kTwoAdapters + R"sh(
      export SENNIT_PROVIDERS=shm,$1 SENNIT_INTERFACE=eth0,eth1
      survey() { : >"$log"; machines 2 $1 120 -n 2 -- sennit doctor --survey >>"$log" 2>&1; wait; }
      survey 7000; control has 0 PROBLEM; control has 1 '1 pairs of 2 machines'
      control netlab unplug 1 1
      survey 7001; has 1 '^PROBLEM .*dead link'
    )sh"},

    {.name = "doctor_passes_bad_settings", .script = R"sh(
      control logged sennit doctor
      trial() { logged env $1 sennit doctor; is $? 1; has 1 "^PROBLEM +settings .*$2"; }
      each trial "SENNIT_PROVIDERS=shm,upd upd" "SENNIT_PROVIDERS=udp,tcp udp,tcp" "SENNIT_INTERFACE=lo,eth9 eth9" \
        "SENNIT_TRACE=missing/trace.json missing" "SENNIT_PORT=20000-20000 widen" "SENNIT_PORT=20000-20001 widen"
    )sh"},

    {.name = "doctor_passes_broken_tcp_path", .script = R"sh(
      source "$here/site.sh"
      lab 2; export SENNIT_PROVIDERS=shm,tcp
      wall 'meta l4proto udp drop' 0 1
      doctors; has 0 PROBLEM; has 2 '^ok +path +TCP passes'
      doctors SENNIT_KEY=another; has 2 '^PROBLEM +path key'
      wall 'meta l4proto tcp drop' 0 1
      doctors; has 2 '^PROBLEM .*UDP passes .* but TCP does not'
    )sh"},

    {.name = "doctor_passes_stateful_firewall", .cases = {"udp", "tcp"}, .script = R"sh(
      source "$here/site.sh"
      lab 2; export SENNIT_PROVIDERS=shm,$1
      wall "ct state new $1 dport != 20000-20099 drop" 0 1
      SENNIT_PORT=20000-20099 doctors; control has 0 PROBLEM
      doctors; has 2 '^PROBLEM +path'
      wall "ct state new $1 dport != 7470 drop" 0 1
      doctors; has 2 '^PROBLEM +path .*not at a port that a rank would take'
    )sh"},

    {.name = "doctor_passes_unlike_machines", .script = R"sh(
      source "$here/site.sh"
      lab 2; export SENNIT_ENCRYPT=on
      doctors SENNIT_ENCRYPT=off; has 2 '^PROBLEM +path encryption'
      doctors SENNIT_PROVIDERS=shm,tcp; has 2 '^PROBLEM +path providers'
      netlab on 1 bash -c 'while sleep 0.1; do printf sdoctor1 >/dev/udp/h0/7470; done' &
      logged netlab on 0 sennit doctor h1; has 1 '^PROBLEM +path version'
    )sh"},

    {.name = "survey_passes_bad_links", .script = R"sh(
      source "$here/site.sh"
      lab 3 wire
      survey() { logged machines 3 $1 120 --name survey-$1 -n 3 -- sennit doctor --survey; wait "${launchers[@]}"; }
      survey 7000; control has 1 '^ok +survey'
      wall 'numgen random mod 100 < 30 drop' 1
      survey 7001; has 1 ^PROBLEM; has 1 "^PROBLEM +$(netlab addr 1) +heavy loss"
      wall 'meta length > 1200 drop' 1
      survey 7002; has 1 ^PROBLEM; has 1 "^PROBLEM +$(netlab addr 1) +large packets vanish"
    )sh"},

    {.name = "survey_passes_bad_links_over_tcp", .script = R"sh(
      source "$here/site.sh"
      lab 3 wire
      survey() { logged machines 3 $1 120 --name survey-$1 -n 3 --providers shm,tcp -- sennit doctor --survey; wait "${launchers[@]}"; }
      survey 7000; control has 1 ' survey '; control has 0 ^PROBLEM
      wall 'meta length > 1200 drop' 1
      survey 7001; has 1 ^PROBLEM; has 1 "^PROBLEM +$(netlab addr 1) +large packets vanish"
    )sh"},

    {.name = "survey_fails_with_fixed_port", .cases = {"20000", "20000-20009"}, .script = R"sh(
      lab 2; export SENNIT_PORT=$1
      logged machines 2 7000 60 -n 2 -- sennit doctor --survey; wait
      has 1 '^ok +survey'
    )sh"},
};
