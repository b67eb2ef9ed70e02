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
  /// From our move until the peer next answers: the timestamp of its response, which every packet then confirms.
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
    Time due{};             ///< When it is next challenged,
    Duration round_trip{};  ///< and how long its last response took.
    std::uint8_t tries_left = 4;
  };

  Time since{};               ///< The first probe.
  Time probed_at{};           ///< The latest.
  Time due{};                 ///< When a trial is next considered.
  Duration first_patience{};  ///< The machine's, at the first probe.

  std::optional<Candidate> candidate;
  Time won_at{};                   ///< When the latest response was counted. One to an earlier challenge is not.
  std::uint16_t heeded_relay = 0;  ///< The `short_name` of the last relay that was tried on a neighbour's word.
  std::optional<std::uint8_t> flow_that_arrives;  ///< The peer's, on which a challenge of its own has come.
  std::uint16_t direct_trials = 0;
  std::uint8_t wins = 0;            ///< Responses that have been counted since the search began or the path changed.
  bool trying = false;              ///< A trial has been sent.
  bool at_risk = false;             ///< The peer is halfway to being given up, and that would cost more than any trial.
  bool present_path_tried = false;  ///< It has been challenged, or probed on a response's account.
  bool detours_turn = false;        ///< Direct guesses and detours alternate.
  bool moved = false;               ///< The path has changed, or been confirmed by the peer, during this search.
};

}  // namespace sennit::paths
