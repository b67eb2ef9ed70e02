// A live peer is reached, and an outage of under 5 s fails nothing.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // A partition of under 5 s must fail nothing, however many other peers are dead.
    {.name = "dead_peers_starve_live_ones", .script = "ulimit -n 8192; master_of_dead"},

    // The trial of dead_peers_starve_live_ones, on one core, where three busy loops soon starve its workers.
    // Some trials get by.
    {.name = "dead_peers_starve_on_busy_core",
     .cores = 4,
     .open = "A process with thousands of dead peers gives live ones up if it must wait for its core",
     .script = R"sh(
      ulimit -n 8192
      core=$(taskset -cp $$ | grep -oE '[0-9]+$')
      set_policy() { for thread in $(ls /proc/$!/task | grep -vx $!); do chrt --$1 -p 0 $thread; done; }
      trial() {
        for _ in 1 2 3; do taskset -c $core timeout 25s sh -c 'while :; do :; done' & done
        taskset -c $core unshare --net sh -c 'ip link set lo up; exec master_of_dead' >$log &
        sleep 4; set_policy idle
        sleep 21; set_policy other 2>/dev/null  # Other tests would starve it for minutes.
        wait $! || { control has 1 ^beside; false; }
      }
      each trial 1 2 3 4
    )sh"},

    // What is posted 3 s after a partition has healed must succeed.
    {.name = "lapsed_session_stays_awake", .script = R"sh(
      control py 40 lapsed_session.py plain
      logged sennit sim faults --mode drawn --seed 1000642163554; has 0 VIOLATION
      py 40 lapsed_session.py one-way
    )sh"},

    // An outage of 2.6 s must fail nothing that is posted to a live peer which has just been heard.
    {.name = "restart_into_black_hole", .cases = {"0.5", "6.3"}, .script = "py 40 late_peer.py $1"},

    // As restart_into_black_hole, while one receive that was posted before the peer started is still pending.
    {.name = "older_wait_fails_new_peer", .cases = {"0.5", "6.3"}, .script = "py 40 late_peer.py $1 older"},

    // As older_wait_fails_new_peer, with an outage that outlasts the older receive's 10 s.
    {.name = "expired_wait_fails_new_peer",
     .open = "An operation that has had no usable path for 10 s takes newer ones with it, although their peer has only "
             "just started, into an outage of under 5 s",
     .script = "control py 40 late_peer.py 0.5 older 4.5; py 40 late_peer.py 6.3 older 4.5"},

    // A server that inserts each caller must go on admitting new ones.
    {.name = "listed_callers_use_up_room", .cases = {"4", "2"}, .script = "py 60 listed_callers.py $1"},

    // A process that is `nobody` in a rootless container must reach its own user's process on the host. A send to such
    // a container must end, although the sender has no descriptor to spare.
    {.name = "unmapped_user_waits_for_ever", .script = R"sh(
      needs "user namespaces" unshare --user --map-user=1000 true
      each "py 40" "unmapped_user.py "{1000,65534} "no_descriptors.py "{host,container}
    )sh"},

    {.name = "bounces_are_heard_on_further_flows",
     .cases = {"whole closed", "broken closed", "silent unknown"},
     .script = R"sh(is "$(timeout 45 bouncing_peer $1)" "peer_unreachable $2")sh"},
};
