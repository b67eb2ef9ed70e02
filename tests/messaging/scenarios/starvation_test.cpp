// Traffic of one kind, or to one peer, does not hold other traffic up.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // A send leaves within 2 s while its peer keeps 8,192 operations under way in the other direction.
    {.name = "acks_starve_sends", .cases = {"send", "atomic"}, .cores = 2, .script = "busy_producer $1 8192"},

    // Five million sends to a healthy peer succeed if they are posted at once.
    {.name = "deep_send_queue_ends_session", .cores = 2, .script = "deep_queue shm,udp 5000000"},

    // A message that its sender has had to hold is received within 2 s, although later ones stream past it.
    {.name = "held_message_starves",
     .cases = {"0 early", "8 early", "8 late"},
     .cores = 2,
     .script = "held_message shm $1 $2"},

    // Sends that nobody has matched leave room for an atomic, and for a message to another peer.
    {.name = "unmatched_sends_stop_atomics", .script = "together unmatched_sends inject send"},

    // Four senders die while their receiver is paused for 11 s. Another sender must not have to wait for the dead.
    {.name = "dead_senders_grant_stalls_others", .script = R"sh(
      lab 3 wire
      export WORLD_SIZE=6 MASTER_ADDR=h0 MASTER_PORT=7000
      for rank in 0 {2..5} 1; do RANK=$rank netlab on $((rank > 2 ? 2 : rank)) timeout 60 dying_writers &>out$rank & done
      survivor=$!
      await 30 6 . pid{0..5}
      sleep 1
      control netlab on 0 kill -STOP $(<pid0)
      netlab cut 2
      netlab on 2 kill -KILL $(cat pid{2..5})
      sleep 11
      touch go
      netlab on 0 kill -CONT $(<pid0)
      must wait $survivor
      holds "$(tail -n 1 out1)" '<' 800
    )sh"},
};
