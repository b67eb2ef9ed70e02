#pragma once

#include <cstdint>

#include "base/random.hpp"

namespace sennit::night {

/// Everything that is drawn from the seed.
enum class Draw : std::uint8_t {
  computing,
  sum,
  halo,
  note,
  note_senders,
  popularity,
  ticket,
  tile,
  tile_owners,
  image,
  image_owners,
  share,
  block,
  link_owners,
  record,
  phase_order,
  phase_peers,
  phase_message,
  phase_computing,
  pause,
};

/// Random numbers by name rather than in sequence, so that any rank can work out any other's without asking.
class Prng {
 public:
  explicit Prng(std::uint64_t seed) : seed_(mix(seed)) {}

  template <class... Numbers>
  std::uint64_t operator()(Draw what, Numbers... which) const {
    std::uint64_t value = mix(seed_ + static_cast<std::uint64_t>(what));
    ((value = mix(value + 0x9e3779b97f4a7c15 + static_cast<std::uint64_t>(which))), ...);
    return value;
  }

 private:
  std::uint64_t seed_;
};

}  // namespace sennit::night
