// What the kernel knows of a path is believed, and what we ask of a path is validated.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // Sessions fall dormant in each gap.
    {.name = "route_mtu_stalls", .cores = sennit::test::kOwnCores, .script = R"sh(
      source "$here/site.sh"; needs "Open MPI" which mpi_load
      lab 2; SLOTS=1
      everywhere ip route replace 10.201.0.0/16 dev eth0 mtu 1450
      under_mpirun_without_sennit mpi_load rounds 6 5 >tcp &
      logged under_mpirun mpi_load rounds 6 5
      wait; control has 1 ^finished tcp
      holds "$(milliseconds <"$log")" '<' "$(milliseconds <tcp | awk '{ print 2 * $1 + 50 }')"
    )sh"},

    // `mtu_reductions` counts the black holes that had to be found by loss. Host 2 is a router.
    {.name = "known_mtu_needs_no_search",
     .cases = {"route udp", "route direct", "icmp udp", "icmp direct"},
     .script = R"sh(
      source "$here/site.sh"
      lab 3 wire
      if [[ $1 == route ]]; then
        everywhere ip route replace 10.201.0.0/16 dev eth0 mtu 1300
      else
        control netlab on 0 ip route add 10.201.0.2 via 10.201.0.3
        control netlab on 1 ip route add 10.201.0.1 via 10.201.0.3
        control netlab on 2 sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.{all,eth0}.send_redirects=0
        control netlab on 2 ip route replace 10.201.0.0/16 dev eth0 mtu lock 1300
      fi
      night() { machines 2 20001 60 -n 4 --providers shm,$1 sennit night --steps 20 --warmup 0 --json; await_all "${launchers[@]}"; }
      logged night $2 || fail "the night failed"
      has 1 '"mtu_reductions": ?0\b'
    )sh"},

    // No router reports this limit, so the first round has to find it. Later rounds must not.
    {.name = "black_hole_is_remembered", .cores = 2, .script = R"sh(
      source "$here/site.sh"; needs "Open MPI" which mpi_load
      lab 2 wire; SLOTS=1
      switch_drops 'udp length > 1300'
      logged under_mpirun mpi_load rounds 3 5
      holds "$(milliseconds <"$log")" '<' 300  # A search takes at least this long.
    )sh"},

    // The switch counts each offloaded burst as one frame.
    {.name = "jumbo_host_sends_small_bursts", .cores = 2, .script = R"sh(
      source "$here/site.sh"; needs "Open MPI" which mpi_load
      MTU=9000 lab 2; SLOTS=1
      control netlab on 0 ip link set eth0 mtu 1500
      mean_frame() {
        switch nft reset counters >/dev/null
        logged under_mpirun mpi_load stream 100 && netlab stats | awk -F '[= ]' '{ printf "%.0f", $4 / $2 }'
      }
      even=$(SENNIT_MTU=1500 mean_frame); control holds "$even" '>' 1500
      holds "$(mean_frame)" '>=' $((even / 2))
    )sh"},

    {.name = "path_drops_ecn", .cases = {"udp", "direct"}, .script = R"sh(
      source "$here/site.sh"
      lab 2; switch_drops 'ip ecn != not-ect'
      SENNIT_PROVIDERS=shm,$1 runs_night run
    )sh"},

    {.name = "path_begins_to_drop", .cases = {"ecn", "bursts"}, .script = R"sh(
      source "$here/site.sh"; needs "Open MPI" which mpi_load
      declare -A match=([ecn]='ip ecn != not-ect' [bursts]='meta length > 1600')
      lab 2; SLOTS=1
      logged under_mpirun mpi_load rounds 2 3 &
      control within 30 has_carried 500000
      switch_drops "meta l4proto udp ${match[$1]} counter name lost"
      wait
      has 1 ^finished
      control is "$(netlab stats)" '*lost_packets=[1-9]*'
    )sh"},

    // Single packets pass. So offload must be suspended, and stay so.
    {.name = "path_drops_large_bursts", .cores = 2, .script = R"sh(
      source "$here/site.sh"
      lab 2; SLOTS=1
      everywhere nft 'add table netdev site; add chain netdev site in { type filter hook ingress device eth0 priority 0; }
        add rule netdev site in meta l4proto udp meta length > 2040 counter drop'
      logged under_run sennit night --steps 50 --json || fail "the night failed"
      has 1 '"offload_suspended": ?[1-9]\b'
      holds "$(netlab on 0 nft list ruleset | grep -oP 'counter packets \K[0-9]+')" '<' 200
    )sh"},

    {.name = "path_marks_every_packet", .cases = {"udp", "direct"}, .cores = 2, .script = R"sh(
      source "$here/site.sh"
      lab 2; SLOTS=1
      control switch nft add rule bridge lab marks ip ecn != not-ect ip ecn set ce
      logged under_run --providers shm,$1 sennit night --steps 100 --json || fail "the night failed"
      has 1 '"packets_ecn_marked": ?[0-9]{5}'
      has 1 '"cwnd_reductions": ?[0-9]{1,2}\b'
    )sh"},

    // As with unnumbered BGP.
    {.name = "hosts_have_their_addresses_on_loopback", .script = R"sh(
      source "$here/site.sh"
      lab 2; SLOTS=1
      for host in 0 1; do
        control netlab on $host sh -ec "ip address flush dev eth0; ip address add 10.201.0.$((host + 1))/32 dev lo
          ip route add 10.201.0.0/16 dev eth0"
      done
      SENNIT_INTERFACE=lo runs_night run
      logged netlab on 1 sennit doctor
      has 1 'interface .*10\.201\.0\.2'
    )sh"},

    // The kernel lists a temporary address first, and would send from it. Only the lasting ones get through here.
    {.name = "temporary_addresses_are_passed_over", .cases = {"unnamed", "eth0"}, .script = R"sh(
      source "$here/site.sh"
      lab 2; SLOTS=1
      only_ipv6
      everywhere sysctl -qw net.ipv6.conf.eth0.use_tempaddr=2
      for host in 0 1; do
        control netlab on $host ip address change fd00::$((host + 1))/64 dev eth0 mngtmpaddr
        control is "$(netlab on $host ip -6 address)" '*temporary*'
      done
      switch_drops 'meta l4proto udp ip6 saddr != fd00::/112'
      SENNIT_INTERFACE=${1#unnamed} runs_night run
    )sh"},

    {.name = "local_error_is_named", .cases = {"firewall", "route"}, .script = R"sh(
      source "$here/site.sh"; needs "Open MPI" which mpi_load
      lab 2; SLOTS=1
      declare -A cause=([firewall]='Operation not permitted; a firewall rule here' [route]='Network is unreachable; check `ip route`')
      for host in 0 1; do
        [[ $1 != firewall ]] || filter $host output 'oifname eth0 meta l4proto udp drop'
        [[ $1 != route ]] || control netlab on $host ip rule add ipproto udp unreachable
      done
      logged under_mpirun mpi_load rounds 1
      has + "this machine refuses to send there .*${cause[$1]}"
      # With one key file the command sends nothing, and the ranks meet the error themselves.
      SENNIT_KEY= HOME=$tmp logged under_mpirun mpi_load rounds 1
      has + "this machine refuses to send there from .*${cause[$1]}"
    )sh"},
};
