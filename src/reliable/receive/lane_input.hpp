// Receives while a peer sends by lanes. The work for each byte is shared out, and all else stays with the caller:
//
// 1. Any lane reads an arrival into a slot of its own, and opens it.
// 2. The caller puts each session's arrivals back in order, as Juggler does for TCP, and takes them in as usual. One
//    that is ahead of a gap waits briefly, since lanes overtake each other all the time. A gap that lasts is a loss.
// 3. The copy of a train to its place is left to the lane that read it. See `RecordReader`.
//
// Invariant: no copy is unfinished when `receive` returns, and no worker reads while the caller sleeps.
#pragma once

#include <atomic>
#include <vector>

#include "base/aligned_bytes.hpp"
#include "reliable/bundles/carrier.hpp"
#include "reliable/receive/demultiplexer.hpp"

namespace sennit::reliable {

class LaneInput final : public lanes::Work {
 public:
  LaneInput(DatagramProvider& provider, lanes::Crew& crew, lanes::SharedCopies& copies, Sessions& sessions,
            const NetworkEstimates& network, PacketInput& input, Carrier& carrier, Demultiplexer& demultiplexer,
            Statistics& statistics)
      : provider_(provider),
        crew_(crew),
        copies_(copies),
        sessions_(sessions),
        network_(network),
        input_(input),
        carrier_(carrier),
        demultiplexer_(demultiplexer),
        statistics_(statistics) {}
  ~LaneInput() override { close(); }

  /// Waits until no worker is in the provider, and closes its lanes.
  void close() {
    crew_.dismiss(*this);
    lanes_.clear();
  }

  /// Whether arrivals must be taken in by `receive`, and not from the provider.
  bool engaged() const { return engaged_; }
  /// Call after packets have been taken in. Engages the lanes if those came by a peer's.
  void notice_bulk(Time now) {
    if (input_.spread_session != 0) engage(now);
  }
  /// Takes in a slice of what has arrived. Returns how long the last of it had waited, or nothing if there was none.
  std::optional<Duration> receive(Time now);
  /// When `receive` must be called even if the provider's descriptor shows nothing.
  Time next_deadline() const { return workers_may_hold_ ? Time{} : gap_ends_at_; }
  /// Stops the workers' reading. Returns false if they may hold arrivals still, so that the caller must not sleep.
  bool stop_reading();

 private:
  enum class State : std::uint8_t { free, reading, filled, collected };
  static constexpr std::size_t kSlotsInLane = 16;
  static constexpr std::size_t kSlotBytes = 64 << 10;
  struct SessionCodec {
    std::uint64_t session_id = 0;
    wire::BurstCodec codec;
  };
  using Codecs = std::array<SessionCodec, 4>;

  struct Slot {
    Arrival arrival;
    wire::Opened opened;
    Codecs codecs;  ///< Those of the sessions that had last sent by lanes when the slot was set free.
  };
  struct alignas(lanes::kApart) Lane {
    std::array<std::atomic<State>, kSlotsInLane> states{};
    alignas(lanes::kApart) std::array<Slot, kSlotsInLane> slots;
    std::unique_ptr<DatagramLane> socket;
    AlignedBytes space = make_aligned_bytes(kSlotsInLane * kSlotBytes);
    Time reads_again_at{};  ///< Set by a worker that has found nothing.
  };
  /// An arrival that the caller has collected. It has no `session_id` unless it begins with a packet of an active one.
  struct Collected {
    std::uint64_t session_id;
    wire::Offset offset;
    std::size_t size;
    std::size_t lane, slot;
    Time since;
  };
  enum class Read : std::uint8_t { filled, empty, no_slot };

  bool step(std::size_t lane, Time now) override;
  [[gnu::noinline]] void engage(Time now);
  bool open();
  Read read(Lane& lane);
  /// Opens the first packets of the slot's arrival, if it has their session's codec.
  static wire::Opened open_arrival(const Slot& slot);
  void call_workers(std::size_t wanted, Time now);
  void collect(Time now);
  /// When the first of `waiting_` was collected. There must be one.
  Time oldest_wait() const;
  /// Takes in the arrivals that need wait no longer, and returns their bytes. A gap that began by `lost_by` is a loss.
  std::size_t take_in_order(Time lost_by, Time now);
  bool is_ahead_of_gap(const Collected& collected) const;
  void take(const Collected& collected, Time now);
  void set_taken_free();

  DatagramProvider& provider_;
  lanes::Crew& crew_;
  lanes::SharedCopies& copies_;
  Sessions& sessions_;
  const NetworkEstimates& network_;
  PacketInput& input_;
  Carrier& carrier_;
  Demultiplexer& demultiplexer_;
  Statistics& statistics_;

  bool engaged_ = false;
  bool workers_may_hold_ = false;   ///< Whether workers may have arrivals that have not been collected.
  Time gap_ends_at_ = kNever;       ///< When the first of the arrivals that wait behind a gap is taken in regardless.
  bool provider_has_lanes_ = true;  ///< It is true until the provider has been asked.
  Time bulk_at_{};                  ///< When a peer's lanes last brought something.
  Time lent_core_at_{};
  Codecs codecs_{};
  std::vector<Collected> waiting_, taken_;
  Duration last_wait_{};  ///< How long the arrival that was taken in last had been on this machine.

  alignas(lanes::kApart) std::vector<Lane> lanes_;
  std::atomic<bool> workers_read_ = false;
};

}  // namespace sennit::reliable
