// What one rank notes down for `--timeline`. docs/internals/night.md says how it is measured.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "night/timeline/histogram.hpp"
#include "night/timeline/meter.hpp"
#include "night/traffic/rank_context.hpp"

namespace sennit::night {

enum class Phase : std::uint8_t { join, set_up, first_step, warm_up, ordinary_step, gather_step, end };
inline constexpr std::array kPhaseNames = {"join",          "set-up",      "first step", "warm-up step",
                                           "ordinary step", "gather step", "end"};

struct RequestClass {
  Channel channel;
  Request::Kind kind;
  const char* name;
};

/// The first stands for the computing, and for the work of a stage that is no step.
inline constexpr std::array<RequestClass, 18> kRequestClasses = {{
    {Channel::computing, Request::Kind::receive, "own work"},
    {Channel::halos, Request::Kind::send, "halo send"},
    {Channel::halos, Request::Kind::receive, "halo receive"},
    {Channel::notes, Request::Kind::send, "note send"},
    {Channel::notes, Request::Kind::receive, "note receive"},
    {Channel::tasks, Request::Kind::fetch_add, "ticket"},
    {Channel::tasks, Request::Kind::read, "tile read"},
    {Channel::tasks, Request::Kind::write, "image write"},
    {Channel::gather, Request::Kind::send, "share send"},
    {Channel::gather, Request::Kind::receive, "share receive"},
    {Channel::blocks, Request::Kind::send, "block send"},
    {Channel::blocks, Request::Kind::receive, "block receive"},
    {Channel::chain, Request::Kind::fetch_add, "ticket"},
    {Channel::chain, Request::Kind::read, "record read"},
    {Channel::phases, Request::Kind::send, "send"},
    {Channel::phases, Request::Kind::receive, "receive"},
    {Channel::sum, Request::Kind::send, "sum send"},
    {Channel::sum, Request::Kind::receive, "sum receive"},
}};

/// A rank's or a machine's part in one *stage*: the join, the set-up, one step, or the end.
struct Mark {
  Phase phase = Phase::join;
  std::uint8_t last_request = 0;  ///< Its place in `kRequestClasses`.
  int rank = 0;                   ///< The rank that finished last.
  int peer = kAnyRank;            ///< Of its last request.
  std::uint32_t requests = 0;
  Time first_began{}, last_began{};
  Time finished{};  ///< In a step, when only the all-reduce was left.

  /// Makes this the mark of both.
  void merge(const Mark& other) {
    const Mark own = *this;
    if (other.finished > finished) *this = other;
    requests = own.requests + other.requests;
    first_began = std::min(own.first_began, other.first_began);
    last_began = std::max(own.last_began, other.last_began);
  }
};

/// A rank's seconds. Those before `kOtherThreads` are its main thread's, and add up to the time that has passed.
enum RankUse : std::uint8_t {
  kComputing,  ///< Also making and checking the data.
  kPosting,
  kProgressInTraffic,  ///< Running inside the library's wait, while requests of its own are pending.
  kProgressInSum,      ///< The same once only the all-reduce is left.
  kWaitingForCore,
  kAsleepInTraffic,
  kAsleepInSum,
  kOtherThreads,  ///< The processor time of the library's own threads.
  kRankUses
};

/// The seconds of a machine's cores, as its kernel counts them.
enum CoreUse : std::uint8_t { kBusy, kIdle, kDisk, kStolen, kCoreUses };

struct RequestCounts {
  Histogram times;         ///< From posting to completion. Receives are posted ahead, and so are left out.
  std::uint64_t last = 0;  ///< Steps in which it was the last that its rank needed before the all-reduce.
};

struct Record {
  std::vector<Mark> stages;
  Meter<kRankUses> use;
  std::array<RequestCounts, kRequestClasses.size()> requests;
};

}  // namespace sennit::night
