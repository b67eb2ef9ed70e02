// The membership of a job of a fixed size.
#include "harness/members.hpp"

namespace sennit::fuzz {

void attack(Input input) {
  Members job;
  while (!input.empty()) job.act(input);
}

}  // namespace sennit::fuzz
