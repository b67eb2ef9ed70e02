// What cannot reach its peer fails within 10 s, and with the true reason.
#include "scenario/scenario.hpp"

static const std::string kEncrypted =
    "export SENNIT_ENCRYPT=1 SENNIT_PROVIDERS=udp SENNIT_MTU=1500 SENNIT_OFFLOAD=off;";

static const sennit::test::Scenarios kTable{
    // A close whose last acknowledgement never arrived must not be reported as clean.
    {.name = "close_is_clean_though_unconfirmed", .script = "unconfirmed_close"},

    // A live process that has closed its endpoint must not be reported as crashed.
    {.name = "closed_peer_reported_exited", .script = "closing_server"},

    // An operation to an unreachable peer must fail within 10 s, also if its own process was paused from second 1 to 5.
    {.name = "own_pause_delays_error", .script = "paused_waiter 1000 4000"},

    // The same, with a pause from second 7 to 9.3.
    {.name = "own_pause_puts_error_off", .script = "paused_waiter 7000 2300"},
    {.name = "long_own_pause_puts_error_off",
     .cases = {"8800", "10200"},
     .open = "A waiter that was paused for nearly all of the 10 s listens for its peer before it reports an error",
     .script = "paused_waiter 100 $1"},
    {.name = "late_own_pause_puts_error_off",
     .open = "A waiter that was paused from second 5.5 to 9.5 listens for its peer before it reports an error",
     .script = "paused_waiter 5500 4000"},

    // A partition that is followed at once by a one-way black hole must fail a read within 10 s. CONTROL=1: B stays
    // quiet.
    {.name = "small_hello_renews_deadline", .script = "black_holed_read"},

    // What waits for a stopped process of the same machine must fail within 10 s, whatever is posted to it meanwhile.
    {.name = "full_ring_renews_deadline",
     .cases = {"8", "4000000"},
     .script = "SENNIT_INTERFACE=lo job 50 -n 2 -- full_ring $1 >$log; has 1 '^in time'"},

    // Two outages in a row, with no moment at which packets pass both ways, must give an error within 10 s.
    {.name = "held_answer_joins_two_outages", .script = "py 40 held_answer.py"},

    // As held_answer_joins_two_outages, but the sender knows of hundreds of processes.
    {.name = "hub_trusts_any_answer", .script = "py 40 held_answer.py 600"},

    // With encryption, whoever drops packets can only cause an error within 10 s.
    {.name = "rare_probes_delay_error", .script = kEncrypted + "py 600 rare_probes.py 10/minute 1"},

    // The same, if one probe passes each second, and the receiver still waits for an acknowledgement.
    {.name = "starved_session_gives_no_error", .script = kEncrypted + "py 600 rare_probes.py 1/second 0"},

    // A receive that names a peer which it cannot reach must fail within 10 s, however many others wait for that peer.
    {.name = "hub_error_is_late", .cases = {"100", "2000"}, .script = R"sh(
      lab 2 clean
      export SENNIT_PROVIDERS=udp SENNIT_INTERFACE=eth0
      control netlab on 1 nft "add table inet trial; add chain inet trial in { type filter hook input priority 0; }"
      netlab on 0 crowd hub $(netlab addr 0):7000 &
      coproc netlab on 1 crowd waiters $(netlab addr 0):7000 $1
      exec 3<&"${COPROC[0]}" 4>&"${COPROC[1]}"
      must read -r -t 60 port <&3
      control netlab on 1 nft "add rule inet trial in udp dport $port drop"
      echo >&4
      must read -r -t 70 seconds <&3
      holds "$seconds" '<=' 10
    )sh"},

    // A machine has 600 idle sessions with six hubs. The port of one is then blocked both ways.
    {.name = "tcp_blocked_port_is_reported_late", .open = "Over tcp, the errors take 15 s or more", .script = R"sh(
      trial() {
        export NETLAB=$1 SENNIT_PROVIDERS=$1 SENNIT_INTERFACE=eth0
        lab 2 clean
        : >"$log"
        for port in {7000..7005}; do netlab on 0 crowd hub $(netlab addr 0):$port & done
        netlab on 1 crowd_of_hubs $(netlab addr 0):7000 6 >>"$log" &
        control await 60 1 waiting
        sleep 3
        control netlab on 0 nft "table inet t {
          chain i { type filter hook input priority 0; meta l4proto $1 th dport 7000 drop; }
          chain o { type filter hook output priority 0; meta l4proto $1 th sport 7000 drop; }; }"
        await 10 100 '^lost 0$'; has 100 '^lost 0$'
        netlab down
      }
      control trial udp
      trial tcp
    )sh"},

    // 4,800 sessions between two machines rely on their heartbeats. One process after another stops, on both sides, so
    // that some of them have been speaking for their machines. Only what waits for those may fail, and it must in time.
    {.name = "no_process_speaks_for_its_machine", .cases = {"udp", "tcp"}, .script = R"sh(
      lab 2 clean
      export SENNIT_PROVIDERS=$1 SENNIT_INTERFACE=eth0
      start() { netlab on $1 sh -c 'echo $$ >$0; exec "$@"' "${@:2}"; }
      for i in {0..15}; do start 0 hub$i crowd hub $(netlab addr 0):$((7000 + i)) & done
      for i in 0 1 2; do SENNIT_PORT=20000-21999 start 1 waiter$i crowd_of_hubs $(netlab addr 0):7000 16 >log$i & done
      must timeout 60 sh -c 'until [ $(cat log? | grep -c waiting) = 3 ]; do sleep 0.2; done'
      log=log2
      sleep 3
      netlab on 0 kill -STOP $(cat hub{0..7}); netlab on 1 kill -STOP $(cat waiter0)
      sleep 10
      has 800 '^lost [0-7]$'; has 800 lost
      netlab on 0 kill -KILL $(cat hub{8..14}); netlab on 1 kill -KILL $(cat waiter1)
      sleep 10
      has 1500 lost
      sleep 10
      has 0 '^lost 15$'
    )sh"},
};
