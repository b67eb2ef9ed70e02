#pragma once

#include <functional>

#include "job/membership/view.hpp"
#include "sennit/collective.hpp"
#include "sennit/time.hpp"

namespace sennit::sim {

/// What one process of a surviving job does between recoveries. It lasts as long as the process.
class Application {
 public:
  using StartCollective = std::function<void(const Collective&)>;

  virtual ~Application() = default;

  /// Nothing of an earlier epoch is pending any more.
  virtual void begin_epoch(const membership::View& view, std::uint32_t rank, StartCollective start) = 0;
  /// Called when all the collectives that it has started have succeeded. If one fails, it is not called again in that
  /// epoch. Returns the time until which it computes, or nothing if it has finished its work.
  virtual std::optional<Time> advance(Time now) = 0;
  /// Its `checkpoint::Ledger::saved`.
  virtual membership::SavedNames checkpoints() const { return {}; }
};

}  // namespace sennit::sim
