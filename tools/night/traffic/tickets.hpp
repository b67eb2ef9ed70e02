#pragma once

#include <cstddef>
#include <cstdint>

#include "night/contents.hpp"
#include "night/traffic/rank_context.hpp"

namespace sennit::night {

/// A counter in a rank's window that must give out exactly `per_step` tickets in each step, each of them once.
/// Its owner enters them all in the ticket balance and each taker strikes out its own; the all-reduce does the rest.
class Tickets {
 public:
  Tickets(RankContext& context, std::size_t per_step)
      : context_(context), per_step_(per_step), counter_(context.reserve_counter(per_step)) {}

  std::size_t offset() const { return counter_.start; }

  /// The owner calls this once in each step.
  void issue() {
    for (std::size_t place = 0; place < per_step_; ++place) {
      context_.ticket_balance -= context_.prng(Draw::ticket, context_.place.rank, first() + place);
    }
  }

  /// Records a fetched ticket, and returns its place among those of the step.
  std::size_t redeem(int owner, ConstBytes fetched) {
    const std::uint64_t ticket = first_word(fetched);
    context_.ticket_balance += context_.prng(Draw::ticket, owner, ticket);
    return (ticket - first()) % per_step_;  // Even a wrong ticket must lead somewhere.
  }

 private:
  std::uint64_t first() const { return context_.step() * per_step_; }

  RankContext& context_;
  std::size_t per_step_;
  Slots counter_;
};

}  // namespace sennit::night
