// Paths whose round trip is long.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    {.name = "tcp_never_connects_far_away", .script = R"sh(
      trial() {
        export NETLAB=$1$2 SENNIT_PROVIDERS=shm,$1
        lab 2; control netlab delay $(($2 * 500))
        machines 2 7000 40 -n 2 -- hello >>"$log" 2>&1
        for launcher in "${launchers[@]}"; do must wait $launcher; done
      }
      control together trial "udp 1200" "tcp 900"
      trial tcp 1200
    )sh"},
};
