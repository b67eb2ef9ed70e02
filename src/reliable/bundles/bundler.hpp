#include "base/trial.hpp"
// The sending side of bundles. A send costs the kernel about as much as 20 KB do, so the small turns of one slice that
// go to the same machine leave as one burst, to one of their receivers. docs/internals/bundles.md describes the whole.
//
// A turn is built as always, only in packets that are a little smaller, and then taken back from the packet builder.
// One that turns out to be alone goes directly. So does all that repairs, probes or opens a session, and therefore no
// promise depends on a carrier: a bundle that is lost or held up is only packet loss.
#pragma once

#include <vector>

#include "paths/paths.hpp"
#include "reliable/bundles/carrier.hpp"
#include "reliable/bundles/exchange.hpp"
#include "reliable/session/active_session.hpp"

namespace sennit::reliable {

class Bundler {
 public:
  /// The largest backlog that goes in a bundle. Beyond it, the copies cost more than a send. See journal/bundles.md.
  static constexpr std::size_t kMostTurnBytes = 12 << 10;

  static std::size_t most_turn() { return trial::on(0) ? 20 << 10 : kMostTurnBytes; }
  void sent_directly(ActiveSession& active, Time now) { if (trial::on(2) && active.in.peer_inbox) exchange_.add(now); }
  Bundler(const Options& options, Carrier& carrier, const paths::Paths& paths, PacketBuilder& packet_builder,
          Statistics& statistics)
      : is_allowed_(options.settings.bundles),
        carrier_(carrier),
        paths_(paths),
        packet_builder_(packet_builder),
        statistics_(statistics),
        mask_(options.job_key) {}

  /// Call before every turn of a session.
  void prepare(ActiveSession& active, Time now) {
    active.in.own_inbox = carrier_.offer_to(*active.address, now);
    if (active.out.must_repair_bundle()) [[unlikely]] {
      carrier_.charge(allowance_, active.out.stuck_since(), now);
    }
  }
  /// Call after each turn for bulk. Where that flows, carriers read bundles behind it, and sends are a small part of
  /// the cost. So bundles rest for a while. See journal/bundles.md.
  void sent_bulk(std::size_t bytes, Time now) {
    if (bytes > most_turn()) rests_until_ = now + kRestAfterBulk;
  }
  /// Whether the session's next turn, with this backlog, may go in a bundle.
  bool suits(const ActiveSession& active, std::size_t backlog_bytes, bool acks, Time now) const {
    return active.in.peer_inbox && !trial::on(11) && (now >= rests_until_ || (acks && trial::on(1)) || trial::on(12)) && suits_with_care(active, backlog_bytes, now);
  }
  /// Calls `give_turn`, and keeps the packets that it has built until `flush`, which must follow in the same slice.
  template <class GiveTurn>
  void collect(ActiveSession& active, const Backlog& backlog, Time now, GiveTurn give_turn) {
    const PacketBuilder::Ticket before = packet_builder_.begin_apart();
    active.mtu.reserve(wire::Segment::kOverheadBytes);
    give_turn();
    active.mtu.reserve(0);
    take_back(active, before, backlog.bytes != 0 && !backlog.only_delivery_acks);
    collected_at_ = now;
  }
  /// How many turns have been collected since the last `flush`.
  std::size_t turns() const { return turns_.size(); }
  /// Whether so much has been collected that the slice should end.
  bool full() const { return used_bytes_ > kMostBytes || turns_.size() >= kMostTurns; }
  /// Gives what was collected to the packet builder. Returns false if that has no room yet for the rest.
  bool flush() { return used_bytes_ == 0 || send_collected(); }
  const Exchange& exchange() const { return exchange_; }

 private:
  static constexpr std::size_t kMostBytes = 128 << 10, kMostTurns = 256;
  static constexpr Duration kRestAfterBulk = std::chrono::milliseconds(2);
  static constexpr std::size_t kStoreBytes = kMostBytes + 12 * kMostTurnBytes;

  struct Packet {
    ConstBytes bytes;
    std::uint8_t slot = 0;
  };
  /// The `packets_` from `first` to `end`.
  struct Turn {
    std::uint64_t group;  ///< A hash of all that the turns of one bundle have in common.
    std::size_t first, end;
    ActiveSession* active;
    bool ecn, has_messages;
  };
  /// The `queue_` up to `end`, as one bundle or directly.
  struct Send {
    paths::Departure departure;
    std::optional<std::uint64_t> carrier_id;  ///< Set for a bundle.
    std::size_t packet_bytes;                 ///< The size of its segments, or else of its packets.
    std::size_t end;
  };

  bool suits_with_care(const ActiveSession& active, std::size_t backlog_bytes, Time now) const;
  void take_back(ActiveSession& active, PacketBuilder::Ticket before, bool has_messages);
  [[gnu::noinline]] bool send_collected();
  void plan();
  const Turn* choose_carrier(std::span<const Turn> turns) const;
  void plan_bundle(std::span<const Turn> turns, const ActiveSession& carrier);
  void plan_direct(const Turn& turn);
  /// The end in `queue_`, and the size, of the segment that starts at `first` and may have `most_bytes`.
  std::pair<std::size_t, std::size_t> segment_from(std::size_t first, std::size_t end, std::size_t most_bytes) const;
  bool send_segment(const Send& send);

  const bool is_allowed_;
  Carrier& carrier_;
  const paths::Paths& paths_;
  PacketBuilder& packet_builder_;
  Statistics& statistics_;
  wire::BundleMask mask_;
  Allowance allowance_;
  Exchange exchange_;
  Time rests_until_{};

  // What has been collected.
  AlignedBytes store_;
  std::size_t used_bytes_ = 0;
  std::vector<Packet> packets_;
  std::vector<Turn> turns_;
  Time collected_at_{};

  // What has been planned, and how much of each list the packet builder has taken.
  std::vector<Packet> queue_;
  std::vector<Send> sends_;
  std::size_t next_packet_ = 0, next_send_ = 0;
};

}  // namespace sennit::reliable
