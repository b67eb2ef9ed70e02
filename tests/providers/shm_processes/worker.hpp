// A process that keeps sends, receives, writes and reads going with every other, and checks all that it can see.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <vector>

#include "sennit/sennit.hpp"

namespace sennit::shm {

inline constexpr int kMostWorkers = 64;

/// In memory that the workers share with the test.
struct Ledger {
  struct Pair {
    std::atomic<std::uint64_t> received, read_back, failed;
    std::atomic<std::uint64_t> wrong_bytes;
  };
  struct Row {
    std::array<Pair, kMostWorkers> with;
    std::atomic<std::uint64_t> late_writes;  ///< To a buffer whose operation had completed.
    std::atomic<std::uint64_t> overdue;      ///< Operations that neither succeeded nor failed.
    std::atomic<std::uint64_t> bytes, fetched_bytes;
  };
  std::array<Row, kMostWorkers> of;
};

struct Workload {
  int workers = 2;
  std::size_t largest = 1536 << 10;
  Duration peer_timeout = Settings().peer_timeout;
  /// Called in each new worker before it opens its endpoint, and after each batch of completions.
  std::function<void(int rank)> prepare = [](int) {}, between = [](int) {};
};

[[noreturn]] void run_worker(int rank, const std::vector<Address>& addresses, const Workload& workload, Ledger& ledger,
                             std::uint64_t seed);

}  // namespace sennit::shm
