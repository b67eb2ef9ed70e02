// Copies that the caller starts, that any lane may make, and that have all been made once `join` returns.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "lanes/crew.hpp"
#include "sennit/buffers.hpp"

namespace sennit::lanes {

/// Gathers `count` pieces of `piece_bytes`, which lie `stride` bytes apart, into one.
struct Copy {
  std::byte* to = nullptr;
  const std::byte* from = nullptr;
  std::size_t piece_bytes = 0;
  std::size_t count = 1;
  std::size_t stride = 0;
};

class SharedCopies final : public Work {
 public:
  explicit SharedCopies(Crew& crew) : crew_(crew) {}
  ~SharedCopies() override { crew_.dismiss(*this); }

  /// Leaves the copy to the worker of `lane`, whose cache has the source, or with 0 to any worker.
  void start(const Copy& copy, std::size_t lane);
  /// Makes the copies that no worker has begun, and waits for the others.
  void join() {
    if (started_ != 0) finish();
  }

  bool step(std::size_t lane, Time now) override;

 private:
  struct alignas(kApart) Mask {
    std::atomic<std::uint64_t> bits = 0;  ///< One for each entry of `copies_`.
  };

  void finish();
  /// Claims one of the copies in `waiting` and makes it. Returns false if there is none.
  bool make_one(Mask& waiting);

  Crew& crew_;
  std::size_t started_ = 0;  ///< How many entries of `copies_` have been used since the last `join`.
  alignas(kApart) std::array<Copy, 64> copies_;
  std::array<Mask, kMostLanes> waiting_;  ///< For each lane, the copies that are left to it and not yet claimed.
  Mask unfinished_;
};

}  // namespace sennit::lanes
