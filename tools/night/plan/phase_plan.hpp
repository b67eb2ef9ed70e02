// A step of `--pattern phases`: four phases, in an order that changes from step to step, with computing between and
// inside them.
//
//   overlap   Post to and from four peers, compute, and only then wait.
//   late      Send to two peers, compute, and only then post the receives.
//   relay     A message passes along a chain of four ranks. Each computes on it before passing it on.
//   request   Ask one peer a short question, and answer another's with a long reply.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "night/options.hpp"
#include "night/plan/prng.hpp"
#include "sennit/time.hpp"

namespace sennit::night {

struct Action {
  enum class Kind : std::uint8_t { send, receive, compute, wait };

  Kind kind = Kind::wait;  ///< `wait` lasts until every earlier transfer has completed.
  int peer = 0;
  int tag = 0;
  std::size_t slot = 0;  ///< The transfer's buffer.
  std::size_t size_bytes = 0;
  std::uint64_t key = 0;  ///< Decides the contents.
  Duration duration{};
};

class PhasePlan {
 public:
  static constexpr std::size_t kSlots = 8;

  PhasePlan(const Options& options, int ranks) : prng_(options.seed), ranks_(ranks), step_bytes_(options.step_bytes) {}

  std::vector<Action> script(int rank, std::uint32_t step) const;
  std::size_t largest_bytes() const;

 private:
  class Writer;

  Prng prng_;
  int ranks_;
  std::size_t step_bytes_;
};

}  // namespace sennit::night
