// An endpoint of the plug-in that closes or exits delivers what it has sent, and serves no freed memory.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // `fi_close` and an exit wait for a live receiver without room, also if the injects have no bytes.
    {.name = "close_drops_empty_injects", .script = R"sh(
      export SENNIT_INTERFACE=lo SENNIT_UNEXPECTED_MESSAGES=16
      trial() { SENNIT_PROVIDERS=$1 logged timeout 50 empty_injects $2; has 1 "^100 of 100"; }
      together trial {shm,udp}" "{close,exit}
    )sh"},

    // The 10 s of an exit cover all of its libfabric endpoints together.
    {.name = "exit_with_two_endpoints_is_slow",
     .script = "SENNIT_INTERFACE=lo SENNIT_PROVIDERS=udp timeout 40 two_endpoints"},

    // A send has succeeded, and its sender has closed. The message arrives, although it is received so many seconds
    // later.
    {.name = "finalize_drops_sent_messages",
     .cases = {"mpi 1", "plain 1", "mpi 14", "plain 14", "mpi 14 --confirmed-sends"},
     .script = R"sh(
      mpi() { timeout -k 3 60 sennit mpirun $2 -np 1 --oversubscribe --bind-to none "$programs/farm" $1; }
      plain() { FI_PROVIDER=sennit timeout -k 3 60 buffered_send $1; }
      FI_SENNIT_COMPLETION=inject must logged "$@"; has + "got 42"
    )sh"},

    // While the plug-in lingers at exit, the endpoints that the program has opened without it must not serve freed
    // memory.
    {.name = "library_serves_while_plugin_lingers",
     .cases = {"sennit_first", "libfabric_first"},
     .script = "pair 40 -- $1; all_right"},

    // Once main has returned, no peer may reach the program's memory.
    {.name = "plugin_serves_regions_at_exit",
     .cases = {"shm,udp close", "shm,udp read", "shm,udp write", "udp read", "udp write"},
     .script = "SENNIT_INTERFACE=lo SENNIT_PROVIDERS=$1 timeout 40 static_table $2"},
};
