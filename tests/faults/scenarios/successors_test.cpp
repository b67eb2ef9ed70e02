// A peer's next life is reached, and what it has delivered is kept.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // A client that opens a new endpoint after each failure reaches a server that has restarted once.
    {.name = "new_endpoints_never_reach_restarted_peer",
     .script = "control py 60 new_endpoints.py shm,udp same; each 'py 120 new_endpoints.py' {shm,udp}' new'"},

    // The same, but the client closes each endpoint before it opens the next.
    {.name = "closed_endpoint_forgets_restart", .script = "each 'py 120 new_endpoints.py' {shm,udp}' later'"},

    // New endpoints reach the life that was named, although an earlier one was met at its address.
    {.name = "new_endpoints_mean_life_before_named",
     .script = "each 'py 60 named_life.py' 'shm,udp unmet' {shm,udp}' met'"},

    // `restarted` does not get the new life refused because one of our endpoints is closing.
    {.name = "closing_endpoint_bans_successor", .script = "each 'py 40 closing_endpoint.py' open closing"},

    // `restarted` does not drop what the new life has delivered, although that has closed since.
    {.name = "restarted_drops_new_lifes_messages",
     .script = "each 'py 40 closed_successor.py shm,udp' {adopted,put_back}' 7003 '{before,after}"},

    // The same, at the old address.
    {.name = "restarted_in_place_drops_successors_messages",
     .script = "each 'py 40 closed_successor.py' {shm,udp}' '{adopted,put_back}' 7001 '{before,after}"},

    // The same, but the old life was never met. `restarted` refuses a bare address that could mean either of two lives.
    {.name = "restarted_takes_only_known_life_for_old",
     .script = "each 'py 40 closed_successor.py shm,udp adopted 7001' {before,after}' unmet'; py 40 twins.py"},
};
