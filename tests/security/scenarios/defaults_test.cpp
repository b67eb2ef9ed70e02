// With default settings, somebody without the key reads nothing, diverts nothing and makes nothing grow.
#include "scenario/scenario.hpp"

// `"${stranger[@]}" FUNCTION...` runs a function of strangers.py as another user.
static const std::string kStranger = R"sh(
  install -m 644 "$here/strangers.py" .
  stranger=(prlimit --nofile=4096 setpriv --reuid 65534 --regid 65534 --clear-groups env -i "$python" strangers.py)
)sh";

static const sennit::test::Scenarios kTable{
    // A machine's processes are killed, and another user's program there gets a rank's port.
    {.name = "dead_ranks_port_leaks_payloads", .script = kStranger + R"sh(
      trial() {
        rm -f address
        lab 2 clean
        for host in 0 1; do
          netlab on $host sh -c 'echo $$ >launcher$0; exec "$@"' $host env "${@:2}" \
            "$sennit" run -n 2 --nodes 2 --node-rank $host --root h0:7000 -- marked_lines >>$log 2>&1 &
        done
        control await 10 1 : address
        # A launcher that outlived its rank for a moment would report the exit, and no data would be sent.
        netlab on 1 sh -c 'kill -STOP $0; kill -KILL $(pgrep -P $0) $0' "$(<launcher1)"
        sleep 0.5
        read -r packets leaked < <(netlab on 1 "${stranger[@]}" take_port "$(<address)")
        netlab down
        holds "$packets" '>' 0
        holds "$leaked" $1 0
      }
      control trial '>' SENNIT_ENCRYPT=0
      trial ==
    )sh"},

    {.name = "encrypted_incast_overflows_queue", .open = "it takes 2.25 times the ideal time", .script = R"sh(
      unit_test test_sim '*SmallEncryptedMessagesFinishWithinTwiceTheIdealTime'
    )sh"},

    // Another user of a server's machine connects to a client from the server's port.
    {.name = "tcp_stranger_gets_live_ranks_packets", .script = kStranger + R"sh(
      export SENNIT_PROVIDERS=shm,tcp
      trial() {
        rm -f ./*.ready go seen; : >$log
        lab 2 clean
        local server=$(netlab addr 0) started=()
        netlab on 0 "${stranger[@]}" call_from $server $1 $(netlab addr 1) >seen & started+=($!)
        control await 10 1 bound seen
        SENNIT_PORT=7000 netlab on 0 "$python" "$here/marked_pair.py" server $server >>$log 2>&1 & started+=($!)
        control within 10 test -e server.ready
        SENNIT_PORT=7001 netlab on 1 "$python" "$here/marked_pair.py" client $server >>$log 2>&1 & started+=($!)
        control await 10 1 connected seen
        sleep 0.3
        touch go
        wait "${started[@]}"
        netlab down
        has 1 '^read 0$' seen; has 2 succeeded
      }
      control trial 7002
      trial 7000
    )sh"},

    // A third host holds connections to a job's ports, on which it has sent nothing, or one byte.
    {.name = "idle_connections_use_up_descriptors", .cases = {"silent", "stammering x"}, .script = kStranger + R"sh(
      lab 3 clean
      export SENNIT_PROVIDERS=shm,tcp SENNIT_PORT=20000-20019
      ulimit -Sn 1024
      trial() {
        rm -f stop running; : >$log
        machines 2 20001 40 -n 2 --name job$1 -- opens_files >>$log 2>&1
        control within 10 test -e running
        netlab on 2 "${stranger[@]}" hold $(netlab addr 1) 20000 20019 "$@" >held
        control holds "$(largest <held)" '>=' $((2 * $1))
        sleep 1
        touch stop
        wait "${launchers[@]}"
        has 2 "failed in 0 steps"
      }
      control trial 3 $2
      trial 260 $2
    )sh"},

    // Two hosts have jumbo frames, and a switch's port between them was left at 1,500 bytes.
    {.name = "tcp_fails_at_mtu_black_hole", .script = R"sh(
      MTU=9000 lab 2 wire
      export SENNIT_PROVIDERS=shm,tcp
      trial() {
        : >$log
        control ip netns exec "$(ip netns list | grep -o '^[^ ]*-switch')" ip link set p1 mtu $1
        machines 2 7000 40 -n 2 --name job$1 -- one_mebibyte >>$log 2>&1
        wait "${launchers[@]}"
        has 2 '^ok$'
      }
      control trial 9000
      SENNIT_PROVIDERS=shm,udp control trial 1500
      each trial 1500 1000
    )sh"},

    // Clients of `sennit top --listen` read no answers, or hold many connections. The job's name is in Latin-1.
    {.name = "top_listener_grows_without_bound", .script = kStranger + R"sh(
      job 120 -n 2 --name $'caf\xe9' -- opens_files &
      control within 10 test -e running
      "$sennit" top --listen 9464 & top=$!
      listens() { ss -Htl sport 9464 | grep -q .; }
      control within 10 listens
      peak() { awk '/^VmHWM/ { print int($2 / 1024) }' /proc/$top/status; }
      must "${stranger[@]}" ask_and_read
      before=$(peak)
      control holds "$before" '<' 64
      control "${stranger[@]}" ask_and_never_read
      holds "$(peak)" '<' $((before + 64))
      "${stranger[@]}" hold 127.0.0.1 9464 9464 500 >held &
      control await 60 1 '^500 held' held
      holds "$(ls /proc/$top/fd | wc -l)" '<' 100
      must "${stranger[@]}" ask_and_read
    )sh"},
};
