// The bursts that wait for a lane to build and send them.
//
// The caller pulls the records, chooses each burst's path and notes it as sent. What is left is the work for each
// byte: to copy, to checksum or encrypt, and the system call. Lanes claim bursts in order, and give each the time at
// which it really leaves. To the protocol, a lane that is slow or stuck is a network that delays or loses a burst.
//
// Invariant: a lane reads a payload only while it builds the burst, never in a system call, and not after `withdraw`.
#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <vector>

#include "base/aligned_bytes.hpp"
#include "lanes/crew.hpp"
#include "paths/path.hpp"
#include "reliable/send/send_stream.hpp"
#include "sennit/statistics.hpp"
#include "wire/burst_codec.hpp"

namespace sennit::reliable {

/// Consecutive bytes of one record, to be cut into packets. Only the last of those may be short.
struct LaneBurst {
  paths::Departure departure;
  std::size_t packet_bytes = 0;
  wire::Header header;  ///< That of the first packet. Its timestamp is the earliest that the burst may bear.
  std::size_t head_size = 0;
  decltype(SentRecord::head) head{};  ///< The record's head, if the burst begins with that.
  ConstBytes payload{};
  wire::BurstCodec codec{};
  std::uint64_t first_number = 0;
};

class LaneOutput final : public lanes::Work {
 public:
  /// A turn on lanes pulls one record of up to so many bursts.
  static constexpr std::size_t kBurstsInTurn = Snapshots::kMostBursts;

  /// `least_bytes` is the backlog from which workers pay.
  LaneOutput(DatagramProvider& provider, lanes::Crew& crew, std::size_t least_bytes, Statistics& statistics)
      : provider_(provider), crew_(crew), least_bytes_(least_bytes), statistics_(statistics) {}
  ~LaneOutput() override { close(); }

  /// Waits until no worker is in the provider, and closes its lanes.
  void close() {
    crew_.dismiss(*this);
    lanes_.clear();
  }

  /// Whether so large a backlog for one peer should go by lanes.
  bool suits(std::uint64_t backlog, Time now) { return backlog >= least_bytes_ && has_use(backlog, now); }
  /// How many bursts a turn should add. It is 0 while enough are waiting.
  std::size_t bursts_wanted(Time now);
  /// Adds a burst with bytes of this record. Returns false if there is no room until lanes have sent some.
  bool add(const LaneBurst& burst, const SentRecord& record);
  /// Once this returns, no lane reads the record's payload. Its bursts that nobody has begun are lost.
  void withdraw(const SentRecord& record);
  void withdraw_all();

  /// Whether `help` has nothing to do.
  bool idle() const { return idle_; }
  /// Calls the workers, and does the caller's share. Returns false if the provider has no room.
  bool help(Time now);
  /// Whether the bursts that are waiting would stay if the caller left.
  bool needs_caller() const { return !idle_ && crew_.working() == 0; }
  /// Whether just one burst is waiting, and no worker is there to take it.
  bool has_lone_burst() const { return needs_caller() && waiting() == 1; }

  bool step(std::size_t lane, Time now) override;

 private:
  enum class State : std::uint8_t { free, waiting, claimed };
  struct alignas(lanes::kApart) Job {
    std::atomic<State> state = State::free;
    LaneBurst burst;
  };
  struct alignas(lanes::kApart) Lane {
    std::unique_ptr<DatagramLane> socket;
    AlignedBytes staging = make_aligned_bytes(ProviderLimits::most_burst_bytes);
    BurstPiece built{};  ///< The packets in `staging` that have yet to be sent, or none.
    Burst burst{};
    Time built_at{};
  };

  bool has_use(std::uint64_t backlog, Time now);
  bool open();
  std::size_t waiting() const { return added_.load(std::memory_order_relaxed) - claimed_; }
  void withdraw(Job& job);
  /// Claims the next burst, and builds it. Returns false if there is none.
  bool build_next(Lane& lane, Time now);
  static std::size_t build(Lane& lane, const LaneBurst& burst, Time now);
  /// Returns false if the provider has no room for what the lane has built.
  static bool send(Lane& lane, Time now);

  DatagramProvider& provider_;
  lanes::Crew& crew_;
  std::size_t least_bytes_;
  Statistics& statistics_;
  bool idle_ = true;
  Time looked_at_{};                ///< When the caller last looked for workers that have lost their cores.
  bool provider_has_lanes_ = true;  ///< It is true until the provider has been asked.
  /// For each job, the record that it was last given, until that is withdrawn.
  std::vector<const SentRecord*> records_;
  std::size_t ring_size_ = 0;  ///< How many jobs there are. It is 0 until the first large transfer.

  alignas(lanes::kApart) std::vector<Lane> lanes_;
  std::unique_ptr<Job[]> jobs_;
  /// How many bursts have ever been added, and how many of them claimed. Each has the job of its number in the ring.
  alignas(lanes::kApart) std::atomic<std::size_t> added_ = 0;
  std::atomic<std::size_t> claimed_ = 0;
  std::atomic<std::uint64_t> bytes_by_workers_ = 0;  ///< Those that the statistics do not have yet.
};

}  // namespace sennit::reliable
