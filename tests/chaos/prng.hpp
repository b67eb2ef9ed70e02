#pragma once

#include <cstdint>
#include <random>

namespace sennit::chaos {

/// Seeded choices that are the same with any standard library.
class Prng {
 public:
  Prng(std::uint64_t seed, std::uint64_t stream) : engine_(seed * 1'000'003 + stream) {}

  std::uint64_t below(std::uint64_t limit) { return engine_() % limit; }
  std::int64_t between(std::int64_t least, std::int64_t most) { return least + below(most - least + 1); }
  bool one_in(std::uint64_t odds) { return below(odds) == 0; }

 private:
  std::mt19937_64 engine_;
};

}  // namespace sennit::chaos
