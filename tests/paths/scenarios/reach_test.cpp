// A peer that another adapter or a detour reaches is not given up.
#include "scenario/scenario.hpp"

// Two endpoints meet, and then two others while a first adapter is dead.
static const std::string kWithoutTable = R"sh(
  RAILS=2 lab 2 clean
  speak() {
    is "$(SENNIT_INTERFACE=eth0,eth1 netlab on $1 timeout 60 "$python" "$here/lone_endpoint.py" \
      $(netlab addr $1):$2 $(netlab addr $((1 - $1))):$2)" ok
  }
  trial() { control together speak {0,1}" 7000"; netlab unplug 1 0; together speak {0,1}" 7001"; }
)sh";

static const std::string kCrashOffPath = R"sh(
  RAILS=2 lab 3 clean
  direct() { :; }; detour() { netlab cut 0 1; }; adapter() { netlab unplug 1 0; }
  export SENNIT_INTERFACE=eth0,eth1
  [ $1 != detour ] || SENNIT_INTERFACE=eth0
  machines 3 7000 90 -n 6 --keep-going -- "$python" "$here/steady_sender.py" >>$log
  control await 40 1 ^PID
  sleep 1
  control $1
  sleep 10
  control has 0 ^ENDED
  netlab on 1 kill -KILL $(awk '/^PID/ { print $2 }' $log)
  await 2 1 ^ENDED
  is "$(grep -m1 ^ENDED $log)" "ENDED peer_exited"
)sh";

static const sennit::test::Scenarios kTable{
    // Two ranks of a job exchange a message while the first adapter of one is unplugged.
    {.name = "first_adapter_dead", .cases = {"met", "strangers"}, .script = R"sh(
      RAILS=2 lab 3 clean
      SENNIT_INTERFACE=eth0,eth1 machines 3 7000 60 -n 3 -- "$python" "$here/first_message.py" $tmp $1
      for host in 0 1 2; do control within 40 test -e ready$host; done
      sleep 1
      netlab unplug 1 0
      touch unplugged
      await 40 2 . result{1,2}
      has 2 '^ok$' result{1,2}
    )sh"},

    // A job goes on by a detour or a second adapter, and then a rank is killed. Its sender must get the proof.
    {.name = "crash_off_direct_path_is_late", .cases = {"direct", "detour", "adapter"}, .script = kCrashOffPath},
    {.name = "attempt_behind_detour_misses_crash",
     .cases = {"detour"},
     .open = "Behind a detour, a send to a crashed process with which there is no session takes the whole timeout",
     .script = kCrashOffPath + "await 2 2 '^ENDED peer_exited'"},

    // A peer that a working adapter reaches must not be given up, even if no address table has named that adapter.
    {.name = "first_adapter_dead_without_table", .script = kWithoutTable + "trial"},

    // As first_adapter_dead_without_table, where a machine's second address does not follow from its first.
    {.name = "first_adapter_dead_on_irregular_rails",
     .open = "Two processes that have never spoken cannot meet while a first adapter is dead, if they have no job's "
             "address table and their machines' adapters are not numbered alike",
     .script = kWithoutTable + R"sh(
      control netlab on 1 sh -c 'ip addr flush dev eth1 && ip addr add 10.202.7.77/16 dev eth1'
      trial
    )sh"},

    // The direct path drops every packet of more than so many bytes.
    {.name = "narrow_path_ignores_detour", .cases = {"0", "300"}, .script = "py 40 narrow_path.py $1"},

    {.name = "dead_peers_take_all_guesses",
     .script = "unit_test test_paths CutBehindALongQueue.IsRoutedAroundWhileTheProcessesOfADeadMachineAreSought"},

    {.name = "flow_takes_dead_monitors_port",
     .script = "unit_test test_providers_udp UdpSocket.AFlowNeverDrawsThePortOfAnEndpointThatHasGone"},
};
