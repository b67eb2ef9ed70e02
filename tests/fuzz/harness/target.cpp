#include "harness/target.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  sennit::fuzz::attack({data, size});
  return 0;
}
