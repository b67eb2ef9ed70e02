// The membership of an elastic job, which may have teams. Its members also ask it to grow, and dismiss each other.
#include "harness/members.hpp"

namespace sennit::fuzz {

void attack(Input input) {
  const std::uint32_t first_size = 1 + input.below(Members::kSlots);
  Members job({first_size, static_cast<std::uint32_t>(input.below(first_size + 1))});
  while (!input.empty()) job.act(input);
}

}  // namespace sennit::fuzz
