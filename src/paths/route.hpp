#pragma once

#include <memory>
#include <optional>

#include "paths/path.hpp"
#include "paths/stripe.hpp"
#include "wire/envelope.hpp"

namespace sennit::paths {

/// What is kept of a peer that is off its default path, or is sent bulk over several adapters.
struct Route {
  Path path;
  Time changed_at{};
  Time used_at{};
  /// The timestamp of the peer's response on the path that we have moved to. Each packet echoes it, to make the peer
  /// move too, until the peer next answers.
  std::optional<wire::Timestamp> to_confirm;

  Time recheck_at{};  ///< When the default path is next tried, if this is a detour or another adapter.
  std::uint16_t rechecks = 0;

  std::unique_ptr<Stripe> stripe;
};

/// What is kept of a peer from the time that it is probed until it answers.
struct Search {
  /// A path that there is a reason to think works.
  struct Candidate {
    Path path;
    Time due{};             ///< When the candidate is next challenged.
    Duration round_trip{};  ///< How long the candidate's last response took, or zero before the first.
    std::uint8_t tries_left = 4;
  };

  Time since{};               ///< When the peer was first probed in this silence.
  Time probed_at{};           ///< When the peer was last probed.
  Time due{};                 ///< When a trial is next considered.
  Duration first_patience{};  ///< The machine's patience with silent paths at the time of the first probe.

  std::optional<Candidate> candidate;
  /// When the latest response was counted in `wins`. A response to a challenge from before then does not count.
  Time won_at{};
  /// The `short_name` of the last relay that was tried because another process of this machine uses it.
  std::uint16_t heeded_relay = 0;
  /// The peer's flow on which a challenge of its own has reached us, and on which it is therefore asked to reply.
  std::optional<std::uint8_t> flow_that_arrives;
  /// The relay by which a challenge of the peer's own has last reached us, and which therefore runs.
  std::optional<Address> relay_that_arrives;
  std::uint16_t direct_trials = 0;
  std::uint32_t next_relay = 0;  ///< The number of the next draw from the pool. It starts at random, and counts up.
  /// How many guesses have been sent since the search began, or since another path last responded.
  std::uint16_t guesses = 0;
  bool has_pinged = false;  ///< Whether the search has pinged a relay, to learn whether it runs.
  /// The counts of this process's pings and of their answers before it first did.
  std::uint32_t pings_before = 0, pongs_before = 0;
  /// How many responses have come on other paths since the search began or the path changed. The fourth causes a move.
  std::uint8_t wins = 0;
  bool trying = false;  ///< Whether the search has sent a challenge yet.
  /// Whether a quarter of the peer's deadline has passed, so that trials are no longer held back by patience.
  bool hurried = false;
  /// Whether half of the peer's deadline has passed, so that the machine sends trials as fast as it ever does.
  bool at_risk = false;
  /// When the present path was first challenged or probed again after a candidate responded.
  Time present_tried_at = kNever;
  bool detours_turn = false;  ///< Whether the next guess should be a detour. Direct guesses and detours alternate.
  bool moved = false;         ///< Whether the path has changed, or been confirmed by the peer, during this search.
};

}  // namespace sennit::paths
