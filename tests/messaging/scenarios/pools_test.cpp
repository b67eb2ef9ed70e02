// What is shared among peers has a cap, and a shortage has no effect once it is over.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    {.name = "readers_fill_owners_memory", .cores = sennit::test::kAlone, .script = R"sh(
      lab 2 clean
      netlab on 0 region_owner >grown &
      control within 30 test -s owner
      must netlab on 1 timeout 300 region_readers "$(<owner)" 800
      touch end
      wait $!
      echo "the owner grew by $(<grown) MiB"
      holds "$(<grown)" '<=' 64
    )sh"},

    {.name = "short_outage_stops_whole_machine", .cores = sennit::test::kOwnCores, .script = R"sh(
      lab 3 shallow
      netlab on 0 stream_source source &
      netlab on 2 stream_source untouched &
      control within 30 test -s source -a -s untouched
      : >dots
      netlab on 1 bash -c 'for i in {1..64}; do stream_sink "$(<source)" >>dots & done; wait' &
      has_dots() { (($(stat -c %s dots) >= $1)); }
      for cut in 1 2 3 4; do
        must within 60 has_dots $(($(stat -c %s dots) + 4000))
        netlab cut 0; sleep 1; netlab heal
        (sleep 1; netlab on 1 bystander "$(<untouched)") &
        for second in 1 2 3; do sleep 1; must within 5 has_dots $(($(stat -c %s dots) + 1)); done
        must wait $!
      done
    )sh"},

    {.name = "hand_over_hangs_after_past_flood",
     .cases = {"shm", "udp"},
     .script = "SENNIT_PROVIDERS=$1 inject_after_flood"},

    {.name = "c_counter_misses_refused_request", .script = R"sh(
      must counted_refusal
      control job 40 -n 2 -- counted_sends 30000
      job 40 -n 2 -- counted_sends 50000
    )sh"},

    {.name = "many_writers_fail_at_busy_target", .cores = sennit::test::kOwnCores, .script = R"sh(
      needs "20,000 descriptors" ulimit -n 20000
      export SENNIT_PROVIDERS=udp
      trial() {
        rm -rf target read
        busy_target >target &
        control within 30 test -s target
        control logged timeout 200 many_writers "$(<target)" $1
        kill $!
        has 1 '^0 failed'
      }
      control trial 500
      trial 1500
    )sh"},
};
