// Nothing takes effect that a process sent before it was killed or replaced.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // A receiver that is paused in the middle of a pass must not take a dead life's old packets from its socket.
    {.name = "pause_amid_pass_admits_old_packets",
     .cases = {"idle 100", "busy 200"},
     .script = "py $2 pause_amid_pass.py udp $1 20"},

    // After its own long pause, a receiver must not be shown the waiting message of a life that has died meanwhile.
    {.name = "paused_receiver_peeks_at_old_message", .script = "py 60 paused_peek.py"},

    // A receive that is posted 12 s after a peer's restart must not get the old life's message.
    {.name = "paused_receiver_takes_old_message",
     .cases = {"running", "paused"},
     .script = "py 60 paused_receive.py $1"},

    // A process that was paused, given up and replaced delivers nothing when it wakes.
    {.name = "replaced_process_still_delivers", .script = "together replaced_worker shm udp"},

    // A receiver in shared memory does not read its message from a process that has been given the dead sender's id.
    {.name = "single_copy_reads_forked_twin",
     .script = "timeout -s KILL 60 unshare --pid --fork --kill-child --mount-proc forked_twin"},

    // A packet that has waited through a suspension of the receiver's machine is refused, and a live sender still gets
    // through.
    {.name = "suspended_machine_takes_old_packets", .script = R"sh(
      trial() { SENNIT_INTERFACE=lo SENNIT_PROVIDERS=$1 timeout 100 suspended $2; }
      together trial {udp,direct}" "{before,after}
    )sh"},

    // Packets from a restarted peer's old life are rejected.
    {.name = "old_life_packet_applied", .cases = {"met", "late"}, .script = "SENNIT_ENCRYPT=0 py 40 held_packet.py $1"},

    // What a dead life left in a ring of shared memory takes no effect once it is older than the peer timeout.
    {.name = "old_life_ring_applied", .cases = {"udp", "shm,udp"}, .script = "py 40 old_ring.py $1"},

    // After `restarted` and a meeting with the new life, an old one that comes back at the same address is refused.
    {.name = "old_life_returns_at_floating_address",
     .cases = {"unnoticed", "noticed"},
     .script = "py 100 floating_address.py $1"},

    // A limit: the old life's waiting message is dropped at the first sign of its end, and cannot be sooner.
    {.name = "old_lifes_message_arrives_after_restart", .script = "py 60 unmet_successor.py"},

    // A limit: a machine whose clocks all stood still may take an old packet. It takes none twice, and goes on.
    {.name = "stopped_clocks_hide_old_packet",
     .script = "SENNIT_INTERFACE=lo SENNIT_PROVIDERS=udp timeout 100 suspended before all-clocks"},
};
