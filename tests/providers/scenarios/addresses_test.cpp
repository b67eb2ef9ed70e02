// With no setting, each rank takes the address at which the others can reach it.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    {.name = "head_node_takes_outward_adapter", .cases = {"mpirun", "run", "variables", "srun"}, .script = R"sh(
      source "$here/site.sh"
      lab 2; dead_end 0 out 192.0.2.2/24 192.0.2.1; own_names_at_loopback
      if [[ $1 == mpirun ]]; then
        needs "Open MPI" which mpi_load
        logged under_mpirun mpi_load rounds 1
        has 1 ^finished
      else
        runs_night $1
      fi
    )sh"},

    {.name = "head_node_under_other_mpis", .versions = {sennit::test::kOpenMpi5, sennit::test::kMpich}, .script = R"sh(
      source "$here/site.sh"
      lab 2; dead_end 0 out 192.0.2.2/24 192.0.2.1; own_names_at_loopback
      control g++ -std=c++20 -I"${!version}/include" "$here/mpi_load.cpp" -o load -L"${!version}/lib" -lmpi
      if [[ $version == MPICH ]]; then launcher=(mpich "$MPICH" -genv MPIR_CVAR_CH4_NETMOD ofi); else launcher=(open-mpi-5 "$OPEN_MPI_5" --mca pml cm --mca mtl ofi --mca btl self); fi
      logged timeout 40 "$netlab" "${launcher[@]}" -np 4 env FI_PROVIDER=sennit "$tmp/load" rounds 1
      has 1 ^finished
    )sh"},

    {.name = "head_node_under_torchrun",
     .cases = {"udp", "tcp"},
     .versions = {sennit::test::kLatestTorch},
     .script = R"sh(
      source "$here/site.sh"
      lab 2; dead_end 0 out 192.0.2.2/24 192.0.2.1; own_names_at_loopback
      printf '127.0.0.1 localhost\n127.0.1.1 h0\n' >hosts.0  # The workers' names are in DNS alone.
      node() {
        SENNIT_PROVIDERS=shm,$2 netlab on $1 timeout 60 "$python" -m torch.distributed.run --nnodes 2 --node-rank $1 \
          --master-addr h0 --no-python sennit night --steps 20
      }
      together node "0 $1" "1 $1"
    )sh"},

    // The bridge has one address on all hosts, and no host has a default route.
    {.name = "container_bridge_is_passed_over", .cases = {"run", "variables"}, .script = R"sh(
      source "$here/site.sh"
      lab 2; dead_end 0 docker0 172.17.0.1/16; dead_end 1 docker0 172.17.0.1/16; own_names_at_loopback
      runs_night $1
    )sh"},

    {.name = "ip_versions",
     .cases = {"only_ipv6 run udp", "only_ipv6 run tcp", "only_ipv6 variables udp", "add_ipv6 run udp",
               "add_ipv6 srun udp"},
     .script = R"sh(
      source "$here/site.sh"
      lab 2; $1; dead_end 0 docker0 172.17.0.1/16; dead_end 1 out 192.0.2.2/24
      SENNIT_PROVIDERS=shm,$3 runs_night $2
      own_names_at_loopback
      SENNIT_PROVIDERS=shm,$3 runs_night $2
    )sh"},

    {.name = "wrong_adapter_is_named", .script = R"sh(
      source "$here/site.sh"; needs "Open MPI" which mpi_load
      lab 2; dead_end 0 out 192.0.2.2/24; dead_end 1 out 192.0.2.3/24
      SENNIT_INTERFACE=out SLOTS=1 logged under_mpirun mpi_load rounds 1
      has + '(from|answered) 192.0.2.[23]:.*SENNIT_INTERFACE'
    )sh"},

    // Rank 1 is in a container on host 1, which translates its address.
    {.name = "rank_behind_nat_is_told_why", .cases = {"udp", "tcp"}, .script = R"sh(
      source "$here/site.sh"
      lab 3
      control netlab on 2 sh -ec 'ip address flush dev eth0; ip address add 172.17.0.2/16 dev eth0; ip route add default via 172.17.0.1'
      control netlab on 1 sh -ec 'ip address add 172.17.0.1/16 dev eth0; sysctl -qw net.ipv4.ip_forward=1
        nft "add table ip nat; add chain ip nat out { type nat hook postrouting priority 100; }
             add rule ip nat out ip saddr 172.17.0.2 masquerade"'
      export SENNIT_PROVIDERS=shm,$1 WORLD_SIZE=2 MASTER_ADDR=h0 MASTER_PORT=29500
      RANK=0 "$netlab" on 0 surviving_rank &
      RANK=1 logged netlab on 2 timeout 6 surviving_rank
      has 1 '^error: .*172.17.0.2.* through NAT'
    )sh"},
};
