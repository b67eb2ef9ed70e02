// What the benchmarks between two ranks share. Rank 0 leads and reports, and rank 1 follows. Any further ranks open
// a session with both and then sit idle, to show what idle peers cost.
#pragma once

#include <CLI/CLI.hpp>
#include <array>
#include <functional>
#include <utility>

#include "base/clock.hpp"
#include "bench/table.hpp"
#include "sennit/job.hpp"
#include "sennit/memory_region.hpp"

namespace sennit::tool::bench {

struct PairOptions {
  std::vector<std::size_t> sizes;
  Operation operation = Operation::send;
  std::size_t window = 64;
  double seconds = 0.5;
  bool spin = false;
  bool unregistered = false;
  bool json = false;

  /// Adds --seconds, --spin and --json.
  void define(CLI::App& app);
  /// Adds --sizes, --op and --unregistered.
  void define_transfers(CLI::App& app, std::vector<std::size_t> default_sizes);
  void define_window(CLI::App& app);
};

class Pair {
 public:
  /// Joins the job and, on ranks 0 and 1, runs `body` with at least this much memory. Throws if anything fails.
  static void run(const char* name, const PairOptions& options, std::size_t memory_bytes,
                  const std::function<void(Pair&)>& body);

  const PairOptions& options() const { return options_; }
  bool leads() const { return job_.rank() == 0; }
  Peer other() const { return Peer(1 - job_.rank()); }
  Endpoint& endpoint() { return job_.endpoint(); }
  Bytes memory() { return memory_; }
  /// The start of the other rank's memory.
  RemoteAddress remote() const { return remote_; }

  /// This rank posts the operations that the options name: both do for messages, only the leader for the rest.
  bool takes_part() const { return leads() || options_.operation == Operation::send; }
  /// Posts this rank's part in moving a range of one rank's memory to the same place in the other's.
  void post_transfer(std::size_t offset, std::size_t size, bool more = false);
  /// Gives the first so many bytes of the transfers' source a fresh pattern, and clears them at the destination.
  void prepare_transfers(std::size_t size);
  /// Throws at the destination unless this range holds the pattern.
  void check_transferred(std::size_t offset, std::size_t size);

  /// Waits for one completion or more, and throws if any is a failure.
  std::span<const Completion> completions();
  /// Waits for exactly this many.
  void complete(std::size_t count);
  /// Gives the other rank a number and returns its own, so it is a barrier too. Nothing else may be pending.
  std::uint64_t exchange(std::uint64_t mine = 0);
  /// Calls `run(count)` on both ranks with growing counts, the last of which takes about --seconds. Returns that one.
  std::size_t repeat_until_timed(std::size_t least, const std::function<void(std::size_t count)>& run);

  void report(const Row& row);

 private:
  Pair(Job& job, const PairOptions& options, Bytes memory, Table& table);
  bool is_source() const { return leads() != (options_.operation == Operation::read); }
  std::byte pattern_at(std::size_t offset) const;

  Job& job_;
  const PairOptions& options_;
  Table& table_;
  Bytes memory_;
  std::optional<MemoryRegion> region_;
  RemoteAddress remote_;
  std::uint64_t pattern_ = 0;
  std::uint64_t mine_ = 0, theirs_ = 0;
  std::array<Completion, 128> completions_;
};

/// Calls `step(i)` so many times, and returns how long each took. No time passes unmeasured between two.
template <class Step>
std::vector<Duration> time_each(std::size_t count, Step step) {
  std::vector<Duration> times(count);
  Time last = now();
  for (std::size_t i = 0; i < count; ++i) {
    step(i);
    const Time before = std::exchange(last, now());
    times[i] = last - before;
  }
  return times;
}

/// Throws unless the data was right.
void expect_data(bool right, std::string_view what);

}  // namespace sennit::tool::bench
