// Programs that call libfabric themselves.
#include "scenario/scenario.hpp"

namespace sennit::test {

static const Scenarios kTable{
    {.name = "mpich_isends_hang_at_two_mib", .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile_client injects_as_mpich
      trial() { FI_PROVIDER=sennit timeout -k 3 30 $program "$@"; }
      control each trial "1000 1000" "3000 20000"
      trial 3000 1000
    )sh"},
    {.name = "static_mpich_is_refused", .script = R"sh(
      . "$here/mpi.sh"
      compile_client static_mpich -s
      logged timeout 60 $program
      is $? 2
      has 1 "static MPICH. Link the program with the shared libmpi"
    )sh"},
    // Open MPI 5's installation brings today's libfabric.
    {.name = "libfabric_manual_rules", .versions = {kDebian, kOpenMpi5}, .script = R"sh(
      . "$here/mpi.sh"
      compile_client manual_rules
      lab 1 clean
      control netlab on 0 sh -ec 'sysctl -qw net.ipv6.conf.eth0.disable_ipv6=0; ip address add fd00::1/64 dev eth0 nodad'
      trial() { netlab on 0 timeout 20 $program sennit $1; }
      each trial ipv6_hint ip_hint av_type
    )sh"},
    // The caller's default route leads to no other host.
    {.name = "getinfo_ignores_destination", .versions = {kDebian, kOpenMpi5}, .script = R"sh(
      . "$here/mpi.sh"
      compile_client rpc
      lab 2 clean
      control netlab on 1 sh -ec 'ip link add out type veth peer name beyond; ip address add 192.0.2.2/24 dev out
        ip link set out up; ip link set beyond up; ip route add default via 192.0.2.1'
      trial() {
        netlab on 0 timeout 13 $program "$1" serve 10.201.0.1 &
        sleep 1
        is "$(netlab on 1 timeout 12 $program "$1" call 10.201.0.1)" '*done'
        wait
      }
      control trial 'tcp;ofi_rxm'
      trial sennit
    )sh"},
};

}  // namespace sennit::test
