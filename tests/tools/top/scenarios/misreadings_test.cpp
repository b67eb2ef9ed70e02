// What the tools could easily misread.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    {.name = "top_blames_finished_ranks", .script = R"sh(
      trial() {
        rm -f up
        lab $1 clean
        machines $1 7000 0 -n $((2 * $1)) -- "$python" "$here/partly_finished_farm.py" >>$log 2>&1
        control within 60 test -e up
        netlab on 0 timeout 40s "$sennit" top | grep ' ranks on ' | tail -n 10 >views
        netlab down
        has 10 . views
      }
      control trial 2; control has + 'slowest machine is 10.201.0.2' views
      trial 3; has 0 'slowest machine is 10.201.0.3' views
    )sh"},

    {.name = "doctor_passes_bad_links_over_tcp", .cases = {"mtu", "loss"}, .script = R"sh(
      MTU=9000 lab 2 wire
      if [[ $1 == loss ]]; then control netlab loss 20
      else control ip netns exec "$(ip netns list | grep -o '^[^ ]*-switch')" ip link set p1 mtu 1500; fi
      trial() {
        local doctors=()
        for host in 0 1; do SENNIT_PROVIDERS=shm,$1 netlab on $host "$sennit" doctor h$((1 - host)) >said$host 2>&1 & doctors+=($!); done
        wait "${doctors[@]}"
        for host in 0 1; do has + '^PROBLEM *path' said$host; done
      }
      control trial udp
      trial tcp
    )sh"},
};
