// A process's own pause must not put an error off, whatever the provider.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // A receiver that waits for nobody in particular is paused for 4 s, just as a sender stops amid a message.
    {.name = "own_pause_counts_for_unread_message", .cases = {"udp", "tcp"}, .script = R"sh(
      export SENNIT_PROVIDERS=$1 SENNIT_INTERFACE=lo
      SENNIT_PORT=7000 open_receiver >>"$log" &
      receiver=$!
      coproc halting_sender 127.0.0.1:7000 >>"$log"
      control await 20 1 ^met
      sleep 3  # Its timers run out.
      kill -STOP $receiver
      echo >&"${COPROC[1]}"
      control await 20 1 ^stopping
      sleep 4
      kill -CONT $receiver
      await 7 1 ^failed; has 1 ^failed  # A deadline that began on waking would take 8.5 s.
    )sh"},
};
