// Receiver credit: shares the congestion window among all who send to this endpoint, as grants in the manner of Homa.
//
// A grant is a stream offset up to which a peer may send. Senders report their backlog. Those that need more than they
// hold queue here, shortest remaining first (SRPT), and are served as granted bytes arrive. Unlike in Homa, waiting
// ages a place in the queue, so nobody starves; and in place of a fixed unscheduled allowance, a sender that has been
// active lately is pre-granted an equal share of the window, so that the next step of a lock-step job starts without a
// round trip. A share of less than one packet, as with a thousand senders, is not pre-granted.
//
// Invariant: no waiting sender is served while the bytes in flight fill the window. Bytes are in flight if they are
// granted, within the reported backlog and not yet received. Two kinds do not count: those of a stalled sender, and
// those that are written off because they have blocked every grant for a second.
#pragma once

#include <cstdint>
#include <vector>

#include "reliable/congestion/congestion_window.hpp"
#include "transport/peer_table.hpp"
#include "wire/session_packet.hpp"

namespace sennit::reliable {

/// Less of a grant than this is no use, so both sides take it as spent.
inline constexpr std::uint64_t kLeastUsefulGrant = 128;

/// What one sender has been allowed. It must stay in place until `GrantScheduler` has forgotten every credit.
struct Credit {
  wire::Offset limit = 0;     ///< The grant: the offset up to which the sender may send.
  wire::Offset demand = 0;    ///< Where the sender's stream would end if it sent all that it has.
  wire::Offset arrived = 0;   ///< The stream's start plus all bytes received, in order or not.
  wire::Offset ceiling = 0;   ///< The end of the reassembly window, beyond which nothing is granted.
  std::uint64_t place = 0;    ///< Its priority in the queue, lowest first; 0 if it is not queued.
  std::uint32_t counted = 0;  ///< Its part of the bytes in flight.
  PeerIndex peer{};
  bool active = false;   ///< It has sent or asked, and so has a share.
  bool stalled = false;  ///< It has left its grant unused, which then no longer counts.

  /// The bytes that are granted, within the reported backlog and not yet received.
  std::uint64_t expected() const;
  bool wants_more() const { return demand > limit; }
};

class GrantScheduler {
 public:
  GrantScheduler(CongestionWindow& cwnd, std::size_t packet_payload) : cwnd_(cwnd), packet_(packet_payload) {}

  /// Call after changing the credit's demand, arrivals, ceiling or `stalled`.
  void update(Credit& credit);
  /// Raises the limit of the next sender in the queue, if the window allows, and returns its credit.
  Credit* grant_next(Time now);
  /// Returns the limit to tell the sender now. For an active sender whose backlog is covered, first resets the
  /// pre-granted part to its current share, which may lower the limit.
  wire::Offset announce(Credit& credit) const;
  void forget(Credit& credit);

  /// Whether so many senders wait that this is an incast.
  bool incast() const { return queue_.size() >= kIncastSenders; }
  std::size_t waiting() const { return queue_.size(); }

 private:
  static constexpr std::size_t kIncastSenders = 32;

  struct Waiter {
    std::uint64_t place;
    Credit* credit;
  };

  /// How much the sender could be granted now if the window were free. 0 if too little to be worth a packet.
  std::uint64_t worth_granting(const Credit& credit) const;
  /// The most that one sender may hold while others wait.
  std::uint64_t contested_share() const;
  /// The smallest grant that is issued to a sender that needs at least as much.
  std::uint64_t quantum() const;
  /// The window less the bytes in flight. Writes those off first if `write_off_at_` has passed.
  std::uint64_t free_window(Time now);
  void leave_queue();

  CongestionWindow& cwnd_;
  std::size_t packet_;
  std::vector<Waiter> queue_;  ///< A heap. An entry whose place is not its credit's is stale.
  std::uint64_t granted_ = 1;  ///< All bytes ever granted: the clock by which waiters age.
  std::size_t in_flight_ = 0;
  std::size_t written_off_ = 0;  ///< The part of `in_flight_` that blocked all grants for too long.
  Time write_off_at_ = kNever;   ///< Set while somebody waits and nothing can be granted.
  std::size_t senders_ = 0;      ///< Active credits.
};

}  // namespace sennit::reliable
