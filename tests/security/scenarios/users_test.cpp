// Other users of a machine, who do not hold the key.
#include "scenario/scenario.hpp"

// The programs' executable runs the one by whose name it is copied.
static const std::string kSetUserId = R"sh(
  has_effect() { ! grep -q "NoNewPrivs:.1" /proc/self/status && ! findmnt -no OPTIONS -T $tmp | grep -qw nosuid; }
  needs "a /tmp in which the set-user-ID bit has effect" has_effect
  cp "$programs"/{plain_join,join_with_file} .
)sh";
// Host 2 relays between the others. `stranger` runs a program there as another user.
static const std::string kRelay = R"sh(
  export SENNIT_ENCRYPT=0  # Only then could a stranger make anything of the packets.
  lab 3 clean
  netlab cut 0 1
  relay() { netlab on 2 sh -c 'echo $$ >relay; exec "$@"' - "$@" & }
  stranger() {
    install -m 644 "$here/$1" .
    netlab on 2 env -i setpriv --reuid 64001 --regid 64001 --clear-groups "$python" $1
  }
)sh";

static const sennit::test::Scenarios kTable{
    // A service that drops its privileges is reached by the user that it has become.
    {.name = "dropped_privileges_refuse_peers", .script = "dropped_privileges"},

    // The caller of a set-user-ID program names a file in a folder that only root may enter as its SENNIT_TRACE.
    {.name = "privileged_program_traces_anywhere", .script = kSetUserId + R"sh(
      mkdir -m 700 roots
      as_nobody() { setpriv --reuid 65534 --regid 65534 --clear-groups ./plain_join; }
      control as_nobody
      for mode in 755 4755; do chmod $mode plain_join; SENNIT_TRACE=$tmp/roots/file as_nobody; must test ! -e roots/file; done
    )sh"},

    // The caller of a set-user-ID program names a file that this has open as its record.
    {.name = "privileged_rank_overwrites_open_file", .cases = {"51", "50"}, .script = kSetUserId + R"sh(
      chmod u+s join_with_file
      (umask 077 && echo precious >file)
      SENNIT_JOB_RANK=0 SENNIT_JOB_SIZE=1 SENNIT_JOB_RECORD="$1 $(stat -c %d:%i file) 0 1 0/1" \
        must setpriv --reuid 65534 ./join_with_file file
      cmp file <(echo precious)
    )sh"},

    // With encryption, a recorded packet of a process that has exited must not be applied.
    {.name = "held_introduction_overwrites",
     .script = "SENNIT_ENCRYPT=1 SENNIT_PROVIDERS=udp SENNIT_INTERFACE=lo py 80 replay.py one_word"},

    // Another user, without the key, takes the port of a relay that has exited. It must not be able to speak in the
    // relayed sessions.
    {.name = "relay_mask_leaks_session_id", .script = kRelay + R"sh(
      relay relayed_node relay
      netlab on 1 relayed_node receiver >$log &
      sleep 0.5
      netlab on 0 relayed_node sender >sent &
      control await 10 1 detour sent
      stranger mask_reader.py &
      sleep 0.7
      netlab on 2 kill -KILL $(<relay)
      must wait $!
      sleep 0.3
      has 0 FORGED
    )sh"},

    // A relay crashes and is started again on its port. Another user, without the key, holds the port for half a second
    // between.
    {.name = "restarted_relay_forwards_forgery", .script = kRelay + R"sh(
      soon() { for _ in {1..1000}; do grep -qs $1 $2 && return; sleep 0.01; done; fail "never saw $1"; }
      node=("$python" "$here/payments.py")
      relay "${node[@]}" 2
      netlab on 1 "${node[@]}" 1 >$log &
      sleep 1
      netlab on 0 "${node[@]}" 0 >sent & sender=$!
      soon detour sent
      stranger packet_changer.py >changed &
      soon ready changed
      netlab on 2 kill -KILL $(<relay)
      soon left changed
      relay "${node[@]}" 2
      wait $sender
      has 0 .; has 0 "with 0 packets" changed; has 1 succeeded sent
    )sh"},
};
