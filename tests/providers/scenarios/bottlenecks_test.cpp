// A path that is slow or lossy, but never silent, must fail nothing.
#include "scenario/scenario.hpp"

static const std::string kPairs = R"sh(
  export SENNIT_INTERFACE=eth0
  two_hosts() { export NETLAB=$1; lab 2 wire; }
  # pairs COUNT BYTES
  pairs() {
    swappers=$((2 * $1))
    for port in $(seq 7001 $((7000 + $1))); do
      mkfifo $NETLAB.$port
      for host in 0 1; do
        SENNIT_PORT=$port netlab on $host timeout 70 swapper $(netlab addr $((1 - host))):$port $2 $NETLAB.$port $host >>"$log" &
      done
    done
  }
  # shape RATE QUEUE
  shape() { for port in p0 p1; do control tc -n $NETLAB-switch qdisc add dev $port root tbf rate $1 burst 16kb limit $2; done; }
  nothing_fails_for() { await $1s 1 ^failed; has 0 ^failed; control has $swappers ^began; }
)sh";

static const sennit::test::Scenarios kTable{
    {.name = "tcp_backlog_gives_up_live_peers",
     .cases = {"loss", "slow"},
     .open = "Probes wait behind the data in the connection for longer than the peer timeout",
     .script = kPairs + R"sh(
      trial() {
        two_hosts $1
        for host in 0 1; do control netlab on $host ip route replace 10.201.0.0/16 dev eth0 congctl cubic; done
        : >"$log"
        SENNIT_PROVIDERS=$1 pairs 12 1000000
        control await 20 24 ^met
        sleep 3
        if [[ $2 == loss ]]; then control netlab loss 20; else shape 10mbit 300kb; fi
        nothing_fails_for 20
        netlab down
      }
      control trial udp $1
      trial tcp $1
    )sh"},

    {.name = "policer_gives_up_live_peers",
     .open = "Senders do not slow down behind a rate limit of 400 KB/s that has no queue",
     .script = kPairs + R"sh(
      shaper() { shape 1600kbit 30kb; }
      policer() {
        control ip netns exec $NETLAB-switch nft add rule bridge lab marks meta l4proto udp limit rate over 400 kbytes/second drop
      }
      trial() { two_hosts $1; $1; : >"$log"; pairs 16 1000000; nothing_fails_for 30; netlab down; }
      control trial shaper
      trial policer
    )sh"},

    {.name = "link_that_slows_gives_up_live_peers",
     .open = "Some pairs fail when their fast link slows to 700 kbit/s",
     .script = kPairs + R"sh(
      always() { shape 700kbit 200kb; pairs 1 4000000; }
      later() { pairs 1 4000000; control await 20 2 ^met; sleep 3; shape 700kbit 200kb; }
      trial() { two_hosts $1$2; $1; nothing_fails_for 30; netlab down; }
      control together trial "always "{1..6}
      together trial "later "{1..14}
    )sh"},

    {.name = "tcp_new_black_hole_fails_distant_transfer",
     .open = "Probes wait behind the data in a fresh connection's slow start",
     .script = kPairs + R"sh(
      trial() {
        MTU=9000 two_hosts $1$2$3; control netlab delay ${3}000
        : >"$log"
        SENNIT_PROVIDERS=$1 pairs 8 4000000
        control await 20 16 ^met; sleep 4
        [[ $2 == calm ]] || control ip -n $NETLAB-switch link set p1 mtu 1500
        nothing_fails_for 18
        netlab down
      }
      for delay in 100 250; do control together trial "udp narrowed $delay" "tcp calm $delay"; done
      each "trial tcp narrowed" 100 150 200 225 250  # Most of the nearest get by.
    )sh"},

    {.name = "tcp_short_cut_fails_distant_transfer",
     .open = "Probes wait behind the data in a fresh connection's slow start",
     .script = kPairs + R"sh(
      cut_briefly() {  # The kernel ends it, since a command can be seconds late.
        control ip netns exec $NETLAB-switch nft 'add set bridge lab dark { type ifname; flags timeout; }
          add rule bridge lab cut iifname @dark drop; add element bridge lab dark { p0 timeout 4700ms, p1 timeout 4700ms }'
        sleep 5
      }
      trial() {
        two_hosts $1$2$3; control netlab delay ${3:-400}000
        : >"$log"
        SENNIT_PROVIDERS=$1 pairs 6 2000000
        control await 40 12 ^met; sleep 2
        [[ $2 == calm ]] || cut_briefly
        nothing_fails_for 12
        netlab down
      }
      control together trial "udp cut" "tcp calm"
      each "trial tcp cut" 400 450 500
    )sh"},
};
