// Receiver credit: shares the congestion window among all who send to this endpoint, as grants in the manner of Homa.
//
// A grant is a stream offset up to which a peer may send. Senders report their backlog. Those that need more than they
// hold queue here, shortest remaining first (SRPT), and are served as granted bytes arrive and the machine's pacer
// allows. Unlike in Homa, waiting ages a place in the queue, so nobody starves; and in place of a fixed unscheduled
// allowance, a sender that has been active lately is pre-granted an equal share of the window, so that the next step of
// a lock-step job starts without a round trip. A share of less than one packet, as with a thousand senders, is not
// pre-granted.
//
// Payload that the client has no room for would be dropped, and sent again when its receive comes. So while that may
// be, a sender's first grant covers only a header, which shows whether the rest is wanted (journal/large-gathers.md).
//
// Invariant: no waiting sender is served while the bytes in flight fill the window. Bytes are in flight if they are
// granted, within the reported backlog and not yet received. Two kinds do not count: those of a stalled sender, and
// those that are written off. All are once they have blocked every grant for a second, or for eight under overload. So
// is a stalled sender's grant that exceeds the whole window when that sender goes on.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "reliable/congestion/congestion_window.hpp"
#include "reliable/congestion/grant_pacer.hpp"
#include "reliable/congestion/waiting_list.hpp"
#include "transport/transport.hpp"
#include "wire/session_packet.hpp"

namespace sennit::reliable {

/// The fewest bytes of grant that can carry a record. Both sides treat a smaller remainder as spent.
inline constexpr std::uint64_t kLeastUsefulGrant = 128;

/// The receiver's account of what one sender may send. It must not move until `GrantScheduler` has forgotten every
/// credit.
struct Credit {
  enum class Grant : std::uint8_t { none, header, payload };

  wire::Offset limit = 0;  ///< The stream offset up to which the sender has been granted permission to send.
  /// The offset at which the sender's stream would end if it sent its whole backlog, as it last reported.
  wire::Offset demand = 0;
  wire::Offset arrived = 0;  ///< The stream's first offset plus all bytes that have been received, in order or not.
  wire::Offset ceiling = 0;  ///< The offset at which the reassembly window ends. No grant goes beyond it.
  /// The sender's priority in the queue for grants, where the lowest is served first. 0 while it is not queued.
  std::uint64_t place = 0;
  /// The bytes of this sender's grant that are counted in the scheduler's total of bytes in flight.
  std::uint32_t counted = 0;
  /// The scheduler's number of write-offs when `counted` was added to its total. A later write-off has removed it.
  std::uint32_t write_offs = 0;
  PeerIndex peer{};
  bool active = false;  ///< Whether the sender has sent data or asked for a grant, and so gets a share of the window.
  /// Whether the sender has left its grant unused through several timeouts, so that it no longer counts as in flight.
  bool stalled = false;
  bool was_stalled = false;        ///< What `stalled` was at the scheduler's last `update`.
  Grant last_grant = Grant::none;  ///< What it was last granted. `none` again once its whole backlog has arrived.
  /// Whether the backlog is a machine's fan-in bundle. Each part of that would cost several packets, so it is granted
  /// whole, and later grants wait for as much longer.
  bool is_bundle = false;
  /// How many more backlogs must be granted with room to spare before the sender gets credit in advance again.
  std::uint8_t probation = 0;
  Distance distance = Distance::site;
  /// The window of a sender that has a congestion control of its own. See lossy_sender.hpp.
  std::uint32_t own_window = UINT32_MAX;

  /// The bytes that are granted, within the reported backlog and not yet received.
  std::uint64_t expected() const;
  /// Call when the client has no room for the sender's payload. That is likely to be so for its next one too, which
  /// comes after this one has been fetched.
  void found_no_room() { probation = 2; }
  bool wants_more() const { return demand > limit; }
};

class GrantScheduler {
 public:
  /// As `TransportClient::intake`.
  using AskIntake = std::function<Intake(PeerIndex)>;

  /// Without a `pacer`, grants are bounded by the window alone. Without `intake`, all payload is wanted.
  GrantScheduler(CongestionWindow& cwnd, std::size_t packet_payload, GrantPacer* pacer = nullptr, AskIntake intake = {})
      : cwnd_(cwnd), packet_(packet_payload), pacer_(pacer), intake_(std::move(intake)) {}

  /// Call after changing the credit's demand, arrivals, ceiling or `stalled`.
  void update(Credit& credit);
  /// Raises the limit of the next sender in the queue, if the window allows, and returns its credit.
  Credit* grant_next(Time now);
  /// When `grant_next` must be called again even if nothing arrives.
  Time next_deadline() const { return !queue_.empty() ? paced_until_ : turned_away_.empty() ? kNever : Time{}; }
  /// Returns the limit to tell the sender now. For an active sender whose backlog is covered, first resets the
  /// pre-granted part to its current share, which may lower the limit.
  wire::Offset announce(Credit& credit) const;
  void forget(Credit& credit);
  /// Write-offs wait longer while the machine is overloaded: all senders are slow then, and more grants add to the
  /// load. Silent peers make it seem overloaded too, so that is not believed while the typical `round_trip` is short.
  void set_overloaded(bool overloaded, Duration round_trip);

  /// Whether so many senders are queued for a grant that this counts as an incast.
  bool incast() const { return queue_.size() >= kIncastSenders; }
  std::size_t waiting() const { return queue_.size(); }
  bool idle() const { return queue_.empty() && turned_away_.empty(); }
  std::size_t in_flight() const { return in_flight_; }
  WaitingList& turned_away() { return turned_away_; }

 private:
  static constexpr std::size_t kIncastSenders = 32;

  struct Waiter {
    std::uint64_t place;
    Credit* credit;
  };

  /// The bytes that the sender could be granted now if the window were free, or 0 if too few to be worth a packet.
  std::uint64_t worth_granting(const Credit& credit) const;
  /// The most granted bytes that one sender may have in flight while other senders are queued.
  std::uint64_t contested_share() const;
  /// The smallest grant, in bytes, that is issued to a sender that needs at least as much.
  std::uint64_t quantum() const;
  /// The bytes of the window that are not in flight. First writes off all that is, if it has blocked grants for too
  /// long.
  std::uint64_t free_window(Time now);
  /// The size of the grant for a sender that is `worth` so many bytes, of which the window allows `most`. It is 0 if
  /// the pacer makes it wait.
  std::uint64_t size_grant(const Credit& credit, std::uint64_t worth, std::uint64_t most, Time now);
  std::uint64_t room_at_client(const Credit& credit) const { return intake_ ? intake_(credit.peer).room : UINT64_MAX; }
  /// Takes the credit's bytes out of the total in flight. Returns false if they had been written off.
  bool uncount(const Credit& credit);
  void leave_queue();

  CongestionWindow& cwnd_;
  std::size_t packet_;
  GrantPacer* pacer_;
  AskIntake intake_;
  Time paced_until_ = kNever;  ///< When to ask the pacer again, if it is what holds the next grant up.
  WaitingList turned_away_;
  /// The senders that wait for a grant, as a heap by `place`. An entry whose place differs from its credit's is stale.
  std::vector<Waiter> queue_;
  /// The total of all bytes ever granted. A sender's place in the queue starts from it, so earlier senders come first.
  std::uint64_t granted_ = 1;
  std::size_t in_flight_ = 0;
  std::uint32_t write_offs_ = 0;  ///< How often all bytes in flight have been written off.
  Time blocked_since_ = kNever;   ///< Since when a sender has been queued while the window was full, else `kNever`.
  /// The least distance of an incast's senders, until the queue is empty. The others may only seem far, because
  /// every round trip that they have measured has met its queue.
  Distance nearest_ = Distance::world;
  bool overloaded_ = false;
  std::size_t senders_ = 0;  ///< How many senders have an active credit, and so share the window.
};

}  // namespace sennit::reliable
