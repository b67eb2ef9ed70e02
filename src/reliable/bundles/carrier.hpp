// The receiving side of bundles. An endpoint hands the packets of a bundle on to its neighbours' inboxes, and reads its
// own inbox together with its provider, in the order in which the packets reached the machine. A neighbour that sleeps,
// or whose inbox is full, is sent its packets through the kernel. docs/internals/bundles.md describes the whole.
//
// An endpoint names its inbox in its ACK frames, and only then is it sent bundles, or packets in them. It stops doing
// so while it waits for busy carriers for longer than bundles save.
//
// Invariant: only the peer of an open session can have packets handed on, and only to ports of this machine.
#pragma once

#include <vector>

#include "link/inboxes.hpp"
#include "link/roster.hpp"
#include "reliable/bundles/allowance.hpp"
#include "reliable/send/packet_builder.hpp"
#include "reliable/session/sessions.hpp"
#include "wire/bundle.hpp"

namespace sennit::reliable {

class Carrier {
 public:
  /// How many arrivals `sort_in` adds at the most.
  static constexpr std::size_t kMostLetters = 48;

  Carrier(const Options& options, const Sessions& sessions, link::Roster& roster, PacketBuilder& packet_builder,
          Statistics& statistics);
  ~Carrier();
  Carrier(const Carrier&) = delete;
  Carrier& operator=(const Carrier&) = delete;

  /// Our inbox, if the peer could use it. The first call that finds neighbours opens it.
  wire::InboxName name(const Address& peer, Time now) {
    if (!may_open_ && !reader_) return {};
    return name_with_care(peer, now);
  }
  /// The inbox to name to this peer, if any.
  wire::InboxName offer_to(const Address& peer, Time now) {
    const wire::InboxName own = name(peer, now);
    return own && !is_suspended(now) ? own : wire::InboxName{};
  }
  /// Charges the account for a wait. If that leaves it in debt, the whole machine does without bundles meanwhile.
  /// Otherwise its endpoints would try them again at different times, and a job in lock step would pay for each.
  void charge(Allowance& allowance, Time from, Time to);
  bool is_suspended(Time now) const { return inboxes_ != nullptr && now < inboxes_->suspended_until().get(); }
  /// A number that differs from the neighbours', so that they choose other carriers.
  std::uint8_t seat() const { return reader_ ? name_.slot() : static_cast<std::uint8_t>(owner_.port); }
  /// The most endpoints that the machine has had at once.
  std::size_t neighbours() const { return roster_.size(); }
  /// Whether that inbox, and so that tray, is ours.
  bool holds(std::uint8_t slot) const { return inboxes_ != nullptr && inboxes_->owner_of(slot) == owner_; }
  /// Only once `name` has returned an inbox.
  link::Trays& trays() { return inboxes_->trays(); }

  /// Hands on the bundles among the first `count` arrivals, which the provider has just given, and adds our own
  /// letters. Returns the new count. The letters' bytes are the caller's until its next call.
  std::size_t sort_in(std::span<Arrival> arrivals, std::size_t count, Time now) {
    return inboxes_ != nullptr ? sort_in_with_care(arrivals, count, now) : count;
  }
  /// Only hands on the bundles in an arrival, with our own packets going to our inbox.
  void hand_on(const Arrival& arrival, Time now);
  /// Call when the caller has found something else to do than to wait.
  void note_busy() { idle_since_ = kNever; }
  /// Returns false if a letter waits. Otherwise all that follows comes through the provider, until the next `sort_in`.
  bool prepare_to_sleep() { return !reader_ || reader_->shut(); }

 private:
  /// Consecutive `packets_` for one inbox, of which only the last may be shorter than the first.
  struct Letter {
    std::span<const wire::LabelledPacket> packets;
    std::size_t bytes = 0;
    std::optional<link::Inbox::Room> room{};

    std::uint8_t slot() const { return packets.front().slot; }
    std::size_t packet_bytes() const { return packets.front().packet.size(); }
  };

  wire::InboxName name_with_care(const Address& peer, Time now);
  [[gnu::noinline]] void open(Time now);
  [[gnu::noinline]] std::size_t sort_in_with_care(std::span<Arrival> arrivals, std::size_t count, Time now);
  /// Fills `packets_` from the segments in the arrival.
  void unpack(const Arrival& arrival);
  void sort_into_letters();
  bool post(const Letter& letter, const Arrival& arrival, Time now);
  void send_through_kernel(const Letter& letter);
  std::size_t read_inbox(std::span<Arrival> letters, Time latest, Time now);

  const Options& options_;
  const Sessions& sessions_;
  link::Roster& roster_;
  PacketBuilder& packet_builder_;
  Statistics& statistics_;
  const link::Inboxes::Owner owner_;
  wire::BundleMask mask_;

  bool may_open_;  ///< Whether bundles are allowed, and we have yet to look for an inbox.
  link::Inboxes* inboxes_ = nullptr;
  std::optional<link::Inbox::Reader> reader_;
  wire::InboxName name_;
  AlignedBytes space_;  ///< The copies of the letters that were read last.

  Allowance allowance_;
  Time idle_since_ = kNever;  ///< Since when the caller has waited and found nothing, or `kNever`.

  // The arrival that is being handed on.
  std::vector<wire::LabelledPacket> packets_;
  std::vector<Letter> letters_;
};

}  // namespace sennit::reliable
