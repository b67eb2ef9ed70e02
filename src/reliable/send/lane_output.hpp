// The bursts that wait for a lane to build and send them.
//
// The caller pulls the records, chooses each burst's path and notes it as sent. What is left is the work for each
// byte: to copy, to checksum or encrypt, and the system call. To the protocol, a lane that is slow or stuck is a
// network that delays or loses a burst. Lanes claim the oldest first, and there are two kinds:
//
// - The bursts of one large transfer are *spread*. They may overtake each other, and bear the time at which they leave.
// - While several peers have bulk waiting, whole *turns* are handed over. Those for one address leave in order, and so
//   does whatever else is sent there meanwhile. So the peer sees no difference.
//
// Invariant: a lane reads a payload only while it builds the burst, never in a system call, and not after `withdraw`.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstring>
#include <functional>
#include <optional>
#include <vector>

#include "base/aligned_bytes.hpp"
#include "lanes/crew.hpp"
#include "paths/path.hpp"
#include "reliable/send/send_stream.hpp"
#include "sennit/datagram_provider.hpp"
#include "sennit/statistics.hpp"
#include "wire/burst_codec.hpp"

namespace sennit::reliable {

/// A part of a payload that has yet to be copied into its record's snapshot.
struct Uncopied {
  ConstBytes bytes;
  std::byte* to = nullptr;

  void copy() {
    if (!bytes.empty()) std::memcpy(to, bytes.data(), bytes.size());
    bytes = {};
  }
};

/// Consecutive bytes of a stream, to be cut into packets. Only the last of those may be short.
struct LaneBurst {
  Burst route{};        ///< It has no pieces yet.
  wire::Header header;  ///< That of the first packet.
  std::size_t bytes = 0;
  std::array<ConstBytes, 16> pieces{};
  Uncopied uncopied{};
  wire::BurstCodec codec{};
  std::uint64_t first_number = 0;

  /// Names the stream's bytes from the header's offset on. Returns false if they are in too many pieces.
  bool gather(SendStream& stream);
};

class LaneOutput final : public lanes::Work {
 public:
  /// A turn that is spread pulls one record of up to so many bursts.
  static constexpr std::size_t kBurstsInTurn = Snapshots::kMostBursts;

  /// `least_bytes` is the backlog from which it pays to spread it, and `least_peers` is as `lanes::kLeastPeers`.
  LaneOutput(DatagramProvider& provider, lanes::Crew& crew, std::size_t least_bytes, std::size_t least_peers,
             Statistics& statistics)
      : provider_(provider),
        crew_(crew),
        least_bytes_(least_bytes),
        least_peers_(least_peers),
        statistics_(statistics) {}
  ~LaneOutput() override { close(); }

  /// Waits until no worker is in the provider, and closes its lanes.
  void close() {
    crew_.dismiss(*this);
    lanes_.clear();
  }

  /// Whether so large a backlog for one peer should be spread. That gains less while a worker takes turns already.
  bool suits(std::uint64_t backlog, Time now);
  /// How many bursts a turn should spread. It is 0 while enough are waiting, or earlier turns for the address are.
  std::size_t bursts_wanted(const Address& to, Time now);
  /// Adds a burst that begins in this record. It needs `has_free_job`.
  void spread(const LaneBurst& burst, SentRecord& record) { ready_ |= Mask{1} << prepare(burst, &record, true); }
  /// Returns once no burst has bytes `uncopied`. The caller sends its share of them meanwhile.
  void finish_copies(Time now);
  bool has_free_job() const { return busy() < kJobs; }

  /// Says whether at least so many bytes of bulk wait for their turns.
  using AreWaiting = std::function<bool(std::uint64_t bytes)>;
  /// Call after a turn of so many bytes, while other peers wait for theirs. Wakes a worker if that is worth it.
  void note_turn(std::size_t bytes, std::size_t peers_waiting, const AreWaiting& are_waiting, Time now);
  /// Turns are handed over only between these two calls, and `help` must follow.
  void begin_slice(Time now) {
    time_ = now;
    shares_ = now < shares_until_ && now >= rests_until_ && crew_.working() != 0;
  }
  void end_slice() { shares_ = false; }
  /// Call when the endpoint begins to close, since its last packets must not be left to a lane.
  void stop_sharing() { rests_until_ = kNever; }
  bool takes_turns() const { return shares_ && has_free_job(); }
  bool has_enough_turns() const { return shares_ && busy() > kMostTurns; }
  /// Adds the full packets of a turn, which begin in this record. It needs `takes_turns`. The first burst that `send`
  /// gets before `end_turn` is the rest of that turn, and shares their system call.
  void begin_turn(const LaneBurst& burst, SentRecord& record);
  void end_turn();
  /// As the provider's `send`, but a burst stays behind the turns for its address, and may be left to a worker.
  std::size_t send(std::span<const Burst> bursts) {
    return turns_ == 0 && !shares_ ? provider_.send(bursts) : send_behind_turns(bursts);
  }

  /// Once this returns, no lane reads the record. The bursts that begin in it, and that nobody has begun, are lost.
  void withdraw(const SentRecord* record);
  void withdraw_all() { withdraw(nullptr); }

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
  using Mask = std::uint64_t;  ///< One bit for each job.
  static constexpr std::size_t kJobs = 64;
  static constexpr std::size_t kMostTurns = 6;
  static constexpr std::uint8_t kNobody = 254, kTooLate = 255;

  enum class State : std::uint8_t { waiting, building, past };
  struct alignas(lanes::kApart) Job {
    std::atomic<State> state = State::past;
    std::atomic<std::uint8_t> follower = kTooLate;  ///< The job that becomes ready when this one has left.
    bool is_spread = false;
    std::vector<std::byte> finished;  ///< Packets that the caller has built, and that end the burst.
    LaneBurst burst;
  };
  /// What only the caller knows of a job.
  struct Note {
    const SentRecord* record = nullptr;
    Address to;
    Time added_at{};
  };
  struct Ring {
    std::array<Job, kJobs> jobs;
    std::array<Note, kJobs> notes;
  };
  struct alignas(lanes::kApart) Lane {
    std::unique_ptr<DatagramLane> socket;
    AlignedBytes staging = make_aligned_bytes(ProviderLimits::most_burst_bytes);
    BurstPiece built{};  ///< The packets in `staging` that have yet to be sent, or none.
    Burst burst{};
    Time built_at{};
    std::size_t job = 0;
  };

  bool open();
  std::size_t waiting() const { return std::popcount(ready_.load(std::memory_order_relaxed)); }
  std::size_t busy() const { return std::popcount(busy_.load(std::memory_order_relaxed)); }
  /// Fills in a free job, and returns its index. No lane sees it yet.
  std::size_t prepare(const LaneBurst& burst, SentRecord* record, bool is_spread);
  std::optional<std::size_t> last_turn_for(const Address& to) const;
  std::size_t send_behind_turns(std::span<const Burst> bursts);
  /// Lets nothing wait any longer for the turns that are held up.
  void give_up_late_turns(Time now);
  void release_follower(Job& job);
  void finish(std::size_t index);
  /// Claims the next burst, and builds it. Returns false if there is none.
  bool build_next(Lane& lane, Time now);
  static std::size_t build(Lane& lane, Job& job, Time now);
  /// Returns false if the provider has no room for what the lane has built.
  bool send(Lane& lane, Time now);

  DatagramProvider& provider_;
  lanes::Crew& crew_;
  std::size_t least_bytes_, least_peers_;
  Statistics& statistics_;
  const ProviderLimits limits_ = provider_.limits();
  bool idle_ = true;
  bool provider_has_lanes_ = true;  ///< It is true until the provider has been asked.
  Time looked_at_{};                ///< When the caller last looked for workers that have lost their cores.
  Time rests_until_{};              ///< Until when no turn is handed over, because one was held up.
  Time shares_until_{};
  bool shares_ = false;  ///< Whether the present slice hands turns over.
  Time time_{};          ///< When the caller last began a slice or helped.
  Mask copying_ = 0;     ///< The jobs that `finish_copies` must see to.
  Mask turns_ = 0;       ///< The jobs that keep their order, and may not have left yet.
  Mask last_turns_ = 0;  ///< Those of them that have no follower.
  std::optional<std::size_t> open_turn_;

  alignas(lanes::kApart) std::vector<Lane> lanes_;
  std::unique_ptr<Ring> ring_;  ///< It is null until the first large transfer.
  /// The jobs that have not left yet, and those of them that any lane may claim.
  alignas(lanes::kApart) std::atomic<Mask> busy_ = 0;
  std::atomic<Mask> ready_ = 0;
  std::atomic<int> oldest_ = 0;                      ///< Where the search for a free job begins, and for a ready one.
  std::atomic<std::uint64_t> bytes_by_workers_ = 0;  ///< Those that the statistics do not have yet.
};

}  // namespace sennit::reliable
