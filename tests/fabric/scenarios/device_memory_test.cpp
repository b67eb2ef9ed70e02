// A GPU's memory is refused.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    {.name = "gpu_pointer_in_former_host_block", .open = "the block is still remembered as the host's", .script = R"sh(
      unit_test test_fabric '*DeviceMemoryIsRefusedInABlockThatWasTheHosts/udp'
    )sh"},
};
