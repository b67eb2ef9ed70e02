// Simulated machines and links that are very slow. A live peer must not be given up for that.
#include "scenario/scenario.hpp"

// figure NAME ARGUMENT... prints one figure of a simulation.
static const std::string kFigure = R"sh(
  figure() { logged sennit sim "${@:2}"; awk -v name=$1 '$1 == name { print $2 }' $log; }
  nothing_fails() { local failures=$(figure failures "$@"); control test -n "$failures"; is "$failures" 0; }
  pair="all-to-all --ranks 2 --per-host 1 --size 200K"
  hub="hub --round-trip-us 1000 --socket 8M --queue 4M --sending --tunnel-us 150"
  gather="incast --senders 7999 --size 4K --per-host 8 --round-trip-us 1000 --queue 64M --socket 8M --first-contact
    --senders-compute-ms 5000"
)sh";

static const sennit::test::Scenarios kTable{
    // Simulated, with no fault injected: hosts that are slow for each packet must not give each other up.
    {.name = "overload_gives_up_live_peers",
     .cases = {"slow_hosts", "full_hosts", "real_machines", "slow_root"},
     .script = kFigure + R"sh(
      job="all-to-all --ranks 64 --per-host 8 --size 100K"
      slow_hosts() { each "nothing_fails $job --tunnel-us" 100 400; }
      full_hosts() { nothing_fails all-to-all --ranks 128 --per-host 64 --size 20K --real-machines --tunnel-us 200; }
      real_machines() { each "nothing_fails $job --real-machines --network-seed" {1..6}; }
      slow_root() { nothing_fails $gather --tunnel-us 170; }
      $1
    )sh"},

    // Simulated, with no fault injected: a slow link must only be slow.
    {.name = "slow_link_gives_up_live_peers",
     .cases = {"0.001", "0.000128"},
     .script = kFigure + "nothing_fails $pair --gbit $1"},

    // Simulated: 100 processes wait in sends to one on a very slow machine, which is cut off for 4.9 s. None may fail.
    {.name = "outage_fails_very_slow_root", .script = kFigure + R"sh(
      is "$(figure waiters_failed hub --waiters 100 --sending --tunnel-us 1000 --fault cut)" 0
    )sh"},

    // Simulated: 7,999 processes wait in sends to a slow hub, and most are paused for 4.9 s. None may fail.
    {.name = "port_checks_overload_slow_hub", .script = kFigure + R"sh(
      is "$(figure waiters_failed $hub --loss 1 --fault neighbours --network-seed 4)" 0
    )sh"},

    // Simulated: 7,999 ranks on 1,000 machines that take 150 us for a packet send 4 KB each to a root that waits for
    // them. No fault is injected. Every message must arrive, as journal/overload.md says that it does, in 26.7 s.
    {.name = "spare_relays_collapse_gather",
     .script = kFigure + "nothing_fails $gather --warm-up 1 --tunnel-us 150; has 1 '^ *delivered +7999( |$)'"},

    // Simulated: a link of 64 kbit/s must only be slow, and one of 700 packets a second must outlast a cut of 4.9 s.
    {.name = "slowest_links_give_up_live_peers",
     .open = "Live peers are given up on a link of under 128 kbit/s, and after an outage at a machine that carries "
             "under 1,000 packets a second",
     .script = kFigure + R"sh(
      each nothing_fails "$pair --gbit 0.000064" "hub --waiters 100 --sending --tunnel-us 1400 --fault cut"
    )sh"},

    // Simulated, with no fault injected: a root whose host takes 900 us for a packet waits for 1,999 strangers. With
    // 7,999 it bears 200 us.
    {.name = "strangers_overload_slow_root",
     .open = "A root that is slow for each packet gives live peers up in a gather from thousands of strangers",
     .script = kFigure + "nothing_fails ${gather/7999/1999} --tunnel-us 900"},

    // Simulated, at 1% loss and with no fault: 999 processes send to a root that needs 6 ms to send a packet.
    {.name = "starved_root_is_given_up", .script = kFigure + R"sh(
      nothing_fails incast --size 64K --per-host 8 --first-contact --loss 1 --socket 8M --queue 64M --send-us 6000
    )sh"},

    // Simulated: four machines of eight ranks, with links of 5 or 3 Mbit/s. A pair or two of them are cut apart,
    // and have a detour.
    {.name = "crowded_detour_carries_sessions", .script = kFigure + R"sh(
      each "nothing_fails all-to-all --ranks 32 --size 4K --gbit 0.005 --cut-pairs 20 --network-seed" 1 2 3 6 12 20
      nothing_fails all-to-all --ranks 32 --size 4K --gbit 0.003 --cut-pairs 20
    )sh"},
    {.name = "crowded_detour_gives_up_live_peers",
     .open = "A cut between two machines with slow links and many busy sessions fails those, although a detour works",
     .script = kFigure + R"sh(
      control nothing_fails all-to-all --ranks 32 --size 4K --gbit 0.003
      nothing_fails all-to-all --ranks 32 --size 4K --gbit 0.003 --cut-pairs 20 --network-seed 6
    )sh"},

    // Simulated: 7,999 processes wait in sends to a slow hub, and 79 of them are cut off. Each must get its error
    // within 10 s.
    {.name = "hub_error_is_late_amid_trouble", .script = kFigure + R"sh(
      is "$(figure waiters_failed_in_time $hub --fault ports --fault-ms 60000)" 79
    )sh"},

    {.name = "heavy_loss_gives_up_live_peers",
     .open = "A live peer is given up where a cut that has a detour meets 30% loss and a pause",
     .script = "unit_test test_paths 'PausedPeer.DISABLED_*'"},

    // Simulated: a receive from any peer matches, when its owner wakes from a pause of 4.8 s, the start of a dead
    // sender's message. A change of timing may make this seed another run.
    {.name = "unread_message_delays_error",
     .script = "each 'logged sennit sim faults --mode drawn --seed' 7105556 82167780"},

    // journal/late-errors.md describes most of the next four.
    {.name = "long_cut_fails_peer_early",
     .open = "At 5% loss, the word on a live peer grows so old that a cut of under 5 s would fail its sessions",
     .script = "unit_test test_link 'PausedNeighbours.DISABLED_*'"},
    {.name = "lossy_send_without_reordering_crawls",
     .open = "A send takes over 60 s at 30% loss, if the receiver keeps no packets out of order",
     .script = "unit_test test_sim 'LossySend.DISABLED_*'"},
    {.name = "untraced_seed_breaks_promise",
     .open = "Amid heavy loss, a waiter that was paused gives a paused peer up too early",
     .script = "unit_test test_sim 'PausedWaiter.DISABLED_*'"},
    {.name = "starved_gather_fails_on_some_seeds",
     .open = "A gather to a root that takes 6 ms to send a packet fails in about one of 45 runs, and nearly always at "
             "48 ms",
     .script = kFigure + R"sh(
      each "nothing_fails incast --size 64K --per-host 8 --first-contact --loss 1 --socket 8M --queue 64M" \
        "--send-us 6000 --network-seed 23" "--send-us 48000 --senders 249 --network-seed "{1..4}
    )sh"},

    {.name = "rare_seeds_break_deadlines",
     .cases = {"1731058619", "731058769"},
     .script = "logged sennit sim faults --mode drawn --seed $1"},
    {.name = "rare_seeds_give_up_live_peers",
     .cases = {"test_paths BrokenFlows", "test_sim TwoOutages"},
     .open = "A live peer is given up among broken flows and dead relays, or when heavy loss joins two outages",
     .script = "unit_test $1 $2'.DISABLED_*'"},
    {.name = "dead_processes_hide_live_neighbour",
     .open = "In a very large job, the first heartbeats to a machine may all go to its dead processes",
     .script = "unit_test test_sim 'UnheardMachine.DISABLED_*'"},
    {.name = "replacement_at_dead_ranks_ports_is_written_off",
     .script = "each 'logged sennit sim checkpoints --mode drawn --seed' 33051774 33069777"},

    // Simulated: a process is paused or dead, and others that had pinged it must keep their leases.
    {.name = "stopped_contact_blocks_port",
     .script = "each 'logged sennit sim faults --mode drawn --seed' 1692007026 1692008300 1692008758"},

    // Simulated: two machines have 1,024 idle sessions, and 32 pairs of ports are cut.
    {.name = "idle_pair_of_ports_is_reported_late",
     .open =
         "A cut of one pair of ports is reported after more than 10 s if its session is one of hundreds that are idle",
     .script = "unit_test test_sim 'IdleSessions.*'"},

    {.name = "swamped_pair_of_ports_is_reported_late",
     .open = "A cut of one pair of ports is not reported while one end has over 170 sessions and is behind",
     .script = "unit_test test_sim 'PairOfPortsAtHub.DISABLED_*'"},
    {.name = "late_reader_finds_blocked_port_late",
     .open = "A process that reads its packets seconds late finds its own port blocked too late",
     .script = "unit_test test_link 'Machines.DISABLED_AProcessThatReadsSecondsLate*'"},
    {.name = "unstamped_message_delays_error",
     .open = "Without times of arrival, a message that lay unread during a pause has its 10 s from the pause's end",
     .script = "unit_test test_sim 'UnreadMessage.DISABLED_*'"},
    {.name = "unmeasured_loss_adds_to_outage",
     .open = "In a large job, heartbeats are retried too seldom for heavy loss that has yet to be measured",
     .script = "unit_test test_link 'SpellsOfLoss.DISABLED_*'"},
    {.name = "lease_gives_up_live_peer",
     .open = "At 30% loss, a port seems blocked for so long that a harmless outage would fail its sessions",
     .script = "unit_test test_link 'Machines.DISABLED_HeavyLoss*'"},
    {.name = "many_readers_get_small_pieces",
     .open = "Each of 600 readers gets under 32 KiB in a round trip",
     .script = "unit_test test_sim 'Readers.DISABLED_*'"},
    {.name = "short_outages_add_up",
     .open = "Two pauses of almost 5 s in turn fail a session",
     .script = "unit_test test_sim 'PausesInTurn.DISABLED_*'"},
    {.name = "different_way_back_is_not_found",
     .open = "A peer counts as unreachable if the ways there and back differ",
     .script = "unit_test test_sim 'OneWayCut.DISABLED_*'"},

    // The cases are among the simulator's own tests.
    {.name = "pauses_in_turn_fail_distant_peer", .script = "unit_test test_sim 'PausesInTurn.OfFour*'"},
    {.name = "lossy_sender_slows_the_others", .script = "unit_test test_sim 'LossySender.Leaves*'"},
};
