# Builds the networks of real sites in the lab, and starts jobs on them.

hosts() { seq 0 $(($(<"/run/netlab/$NETLAB/count") - 1)); }
switch() { ip netns exec "$NETLAB-switch" "$@"; }
# everywhere COMMAND...
everywhere() { for host in $(hosts); do control netlab on $host "$@"; done; }
# has_carried BYTES: whether so many have crossed the switch.
has_carried() { (($(netlab stats | awk -F '[= ]' '{ print $4 }') >= $1)); }
# switch_drops MATCH: in the words of nft, as are the rules below.
switch_drops() { control switch nft "add rule bridge lab cut $1 drop"; }
# filter HOST HOOK RULE
filter() { control netlab on $1 nft "add table inet site; add chain inet site $2 { type filter hook $2 priority 0; }; add rule inet site $2 $3"; }

# firewalls RANGE: each host admits only these ports and answers, and forgets a flow of UDP after 3 s.
firewalls() {
  for host in $(hosts); do
    filter $host input "iifname != lo ct state != { established, related } meta l4proto { tcp, udp } th dport != $1 drop"
  done
  everywhere sysctl -qw net.netfilter.nf_conntrack_udp_timeout{,_stream}=3
}
# count_strays RANGE: from now on, `strays` prints how many packets between hosts have had a port outside the range.
count_strays() {
  control switch nft add counter bridge lab strays
  for end in sport dport; do
    control switch nft "add rule bridge lab marks meta l4proto { tcp, udp } th $end != $1 counter name strays"
  done
}
strays() { switch nft list counter bridge lab strays | awk '/packets/ { print $2 }'; }

# dead_end HOST NAME ADDRESS [GATEWAY]: an adapter that leads to no other host, perhaps with the default route.
dead_end() {
  control netlab on $1 sh -ec "ip link add $2 up type veth peer name $2-end; ip link set $2-end up
    ip address add $3 dev $2; [ -z '$4' ] || ip route add default via $4"
}
# own_names_at_loopback: each host's /etc/hosts has its own name at 127.0.1.1, as on Debian.
own_names_at_loopback() {
  for host in $(hosts); do
    sed "s/.* h$host\$/127.0.1.1 h$host $HOSTNAME/" "/run/netlab/$NETLAB/hosts" >hosts.$host
    control netlab on $host mount --bind "$tmp/hosts.$host" /etc/hosts
  done
  control mount --bind hosts.0 /etc/hosts  # The ranks that mpirun starts itself have this view.
}
# add_ipv6: each host gets an IPv6 address too, which its name has first.
add_ipv6() {
  local names=/run/netlab/$NETLAB/hosts
  everywhere sysctl -qw net.ipv6.conf.eth0.{accept_dad,disable_ipv6}=0
  for host in $(hosts); do
    control netlab on $host ip address add fd00::$((host + 1))/64 dev eth0
    printf '%s\n' "fd00::$((host + 1)) h$host" "$(<"$names")" >"$names"
  done
}
only_ipv6() {
  add_ipv6
  everywhere ip -4 address flush dev eth0
  printf '%s\n' "$(grep -v '^10\.' "/run/netlab/$NETLAB/hosts")" >"/run/netlab/$NETLAB/hosts"
}

# Jobs, with $SLOTS ranks on each host.

export SLOTS=2
ranks() { echo $(($(hosts | wc -l) * SLOTS)); }
# under_mpirun [OPTION...] PROGRAM...
under_mpirun() { MPIRUN="$sennit mpirun" timeout -k 3 90 "$netlab" mpirun --mca btl self -np $(ranks) "$@"; }
# It may run beside another launcher, and two that start at once would race to make one folder.
under_mpirun_without_sennit() {
  OMPI_MCA_orte_tmpdir_base=$(mktemp -d) timeout -k 3 90 "$netlab" mpirun --mca pml ob1 --mca btl tcp,vader,self -np $(ranks) "$@"
}
milliseconds() { awk '$1 == "finished" { print $2 }'; }
# under_run [OPTION...] PROGRAM...
under_run() {
  machines $(hosts | wc -l) 20001 60 -n $(ranks) "$@"
  await_all "${launchers[@]}"
}
# under_variables PROGRAM...: as torchrun and Kubernetes start ranks.
under_variables() { each_rank 'RANK=$rank WORLD_SIZE=$(ranks) MASTER_ADDR=h0 MASTER_PORT=29500' "$@"; }
under_srun() {
  each_rank 'SLURM_PROCID=$rank SLURM_NODEID=$((rank / SLOTS)) SLURM_LOCALID=$((rank % SLOTS)) \
    SLURM_STEP_NUM_TASKS=$(ranks) SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_{STEP,JOB}_NODELIST=h[0-1]' "$@"
}
each_rank() {
  local rank started=()
  for ((rank = 0; rank < $(ranks); rank++)); do
    "$netlab" on $((rank / SLOTS)) env $(eval echo "$1") timeout 60 "${@:2}" &
    started+=($!)
  done
  await_all "${started[@]}"
}
await_all() {
  local process worst=0
  for process; do wait $process || worst=$?; done
  return $worst
}
# runs_night LAUNCHER: a verdict that a short night, which checks every byte, succeeds under it.
runs_night() { logged under_$1 sennit night --steps 20 || fail "the night failed"; }
