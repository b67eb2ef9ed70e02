// The sending side of bundles. A send costs the kernel about as much as 20 KB do, so the small turns of one slice that
// go to the same machine leave as one burst, to one of their receivers. docs/internals/bundles.md describes the whole.
//
// A turn is built as always, only in packets that are a little smaller, and then taken back from the packet builder.
// One that turns out to be alone goes directly. So does all that repairs, probes or opens a session, and therefore no
// promise depends on a carrier: a bundle that is lost or held up is only packet loss.
#pragma once

#include <vector>

#include "paths/paths.hpp"
#include "reliable/bundles/bundle_queue.hpp"
#include "reliable/bundles/carrier.hpp"
#include "reliable/bundles/exchange.hpp"
#include "reliable/session/active_session.hpp"

namespace sennit::reliable {

class Bundler {
 public:
  /// The largest backlog that goes in a bundle. Beyond it, the copies cost more than a send. See journal/bundles.md.
  static constexpr std::size_t kMostTurnBytes = 12 << 10;

  Bundler(const Options& options, Carrier& carrier, const paths::Paths& paths, PacketBuilder& packet_builder,
          Statistics& statistics)
      : is_allowed_(options.settings.bundles),
        carrier_(carrier),
        paths_(paths),
        queue_(options.job_key, packet_builder, statistics) {}

  /// Call before every turn of a session.
  void prepare(ActiveSession& active, Time now) {
    // It is a hub's time that counts, so its answers may be bundled even while that does not pay for this machine.
    active.in.own_inbox =
        active.in.joins_fan_in ? carrier_.name(*active.address, now) : carrier_.offer_to(*active.address, now);
    if (active.out.must_repair_bundle()) [[unlikely]] {
      pay_for_repair(active, now);
    }
  }
  /// Call after each turn for bulk. Where that flows, carriers read bundles behind it, and sends are a small part of
  /// the cost. So bundles rest for a while. See journal/bundles.md.
  void sent_bulk(std::size_t bytes, Time now) {
    if (bytes > kLongTurnBytes) rests_until_ = now + kRestAfterBulk;
  }
  /// Whether the session's next turn, with this backlog, may go in a bundle.
  bool suits(const ActiveSession& active, std::size_t backlog_bytes, Time now) const {
    return active.in.peer_inbox && now >= rests_until_ && suits_with_care(active, backlog_bytes, now);
  }
  /// Whether bundles pay for this endpoint, and nothing about the session or its path bars them.
  bool is_untroubled(const ActiveSession& active, Time now) const;
  bool path_takes_segments(const ActiveSession& active) const;
  /// Calls `give_turn`, and keeps the packets that it has built until `flush`, which must follow in the same slice.
  template <class GiveTurn>
  void collect(ActiveSession& active, const Backlog& backlog, Time now, GiveTurn give_turn) {
    Turn turn{group_of(active), packets_.size(), 0, &active, false, backlog.bytes != 0 && !backlog.only_delivery_acks};
    queue_.keep(queue_.capture(active.mtu, SIZE_MAX, give_turn, [&](ConstBytes packet, bool ecn) {
      turn.ecn |= ecn;
      packets_.push_back({packet, active.in.peer_inbox.slot()});
    }));
    turn.end = packets_.size();
    if (turn.end != turn.first) turns_.push_back(turn);
    collected_at_ = now;
  }
  /// How many turns have been collected since the last `flush`.
  std::size_t turns() const { return turns_.size(); }
  /// Whether so much has been collected that the slice should end.
  bool full() const { return queue_.kept_bytes() > kMostBytes || turns_.size() >= kMostTurns; }
  /// Gives what was collected to the packet builder. Returns false if that has no room yet for the rest.
  bool flush() { return queue_.kept_bytes() == 0 || send_collected(); }
  /// Others may add to it between turns. Only `flush` may empty it.
  BundleQueue& queue() { return queue_; }
  const Exchange& exchange() const { return exchange_; }

 private:
  static constexpr std::size_t kMostBytes = 128 << 10, kMostTurns = 256;
  /// Bundles rest after a turn of more bytes than this. Beside shorter ones, sends are still much of the cost.
  static constexpr std::size_t kLongTurnBytes = 48 << 10;
  static constexpr Duration kRestAfterBulk = std::chrono::milliseconds(2);
  static_assert(BundleQueue::kStoreBytes >= kMostBytes + 4 * kMostTurnBytes);

  using Packet = BundleQueue::Packet;
  /// The `packets_` from `first` to `end`.
  struct Turn {
    std::uint64_t group;  ///< A hash of all that the turns of one bundle have in common.
    std::size_t first, end;
    ActiveSession* active;
    bool ecn, has_messages;
  };

  [[gnu::noinline]] void pay_for_repair(const ActiveSession& active, Time now);
  bool suits_with_care(const ActiveSession& active, std::size_t backlog_bytes, Time now) const;
  static std::uint64_t group_of(const ActiveSession& active);
  [[gnu::noinline]] bool send_collected();
  void plan();
  const Turn* choose_carrier(std::span<const Turn> turns) const;
  paths::Departure departure_to(const ActiveSession& active, bool ecn) const;
  void plan_bundle(std::span<const Turn> turns, const ActiveSession& carrier);
  void plan_direct(const Turn& turn);

  const bool is_allowed_;
  Carrier& carrier_;
  const paths::Paths& paths_;
  BundleQueue queue_;
  Allowance allowance_;
  Allowance hub_allowance_;  ///< For the answers to fan-in bundles.
  Exchange exchange_;
  Time rests_until_{};

  // What has been collected.
  std::vector<Packet> packets_;
  std::vector<Turn> turns_;
  Time collected_at_{};
};

}  // namespace sennit::reliable
