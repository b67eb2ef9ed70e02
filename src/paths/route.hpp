#pragma once

#include <memory>
#include <optional>

#include "paths/path.hpp"
#include "paths/relay_pool.hpp"
#include "paths/stripe.hpp"
#include "wire/envelope.hpp"

namespace sennit::paths {

/// What is kept of a peer that is off its default path, is being searched for, or is sent bulk over several adapters.
struct Route {
  /// A response or a confirmation that is to be piggybacked on the next packet that goes to the peer anyway.
  struct Reply {
    Path path;
    wire::Envelope::Step step = wire::Envelope::Step::none;  ///< None once it has left.
    wire::Timestamp echo = 0;
    Time since{};
  };

  /// A path that has answered while the present one did not.
  struct Candidate {
    Path path;
    Duration round_trip{};
    int probes_left = 0;  ///< That must still go unanswered on the present path before it is tried again.
    bool tried_again = false;
  };

  Path path;
  Time changed_at{};
  Time used_at{};

  std::optional<Candidate> candidate;  ///< Until the present path answers.
  Time trial_arrived_at{};             ///< Of the peer's latest challenge or response, whose packet took another path.
  std::optional<Path> last_to_answer;  ///< The latest candidate. Loss may hide that it works, so searches return to it.
  Time searching_since = kNever;
  std::uint32_t trials = 0;                       ///< In this search.
  std::optional<std::uint8_t> flow_that_arrives;  ///< The peer's, on which its latest challenge came.
  // These count since the path last changed, so that each search goes on where the last ended.
  std::uint8_t turns_with_hint = 0;
  std::uint16_t direct_trials = 0;
  std::uint16_t others_tried = 0;  ///< Direct paths but the usual one.
  RelayPool::Tried tried_relays =
      0;  ///< Kept even then, so that a relay that has failed us is the last to be tried again.

  Time recheck_at{};  ///< When the default path is next tried, if this is a detour or another adapter.
  Duration recheck_gap{};
  std::uint16_t rechecks = 0;

  Reply reply;
  std::unique_ptr<Stripe> stripe;

  bool searching() const { return searching_since != kNever; }
};

}  // namespace sennit::paths
