#pragma once

#include <cstdint>
#include <optional>

#include "messaging/completions.hpp"
#include "messaging/matching/context_index.hpp"
#include "messaging/matching/posted_receives.hpp"
#include "messaging/memory/buffer_pool.hpp"
#include "messaging/peers/peer_states.hpp"
#include "messaging/sink.hpp"
#include "sennit/settings.hpp"
#include "sennit/statistics.hpp"

namespace sennit::messaging {

/// The life cycle of our receives, peeks, discards and watches: admission, posting, sharing out a buffer, and
/// completion. A receive is gone once it accepts no more messages and none is on its way into it.
class Receives {
 public:
  /// The part of a receive's buffer that one message gets.
  struct Share {
    std::uint64_t start = 0;
    std::uint64_t size = 0;
  };

  Receives(PeerStates& peer_states, BufferPool& buffers, Completions& completions, Sink& sink, Statistics& statistics,
           const Settings& settings);

  /// Admits receives for as long as there are ids and memory for them.
  void lift_limit() { limit_ = SIZE_MAX; }

  /// Allocates a receive, which has no pattern and is not posted yet. `queued_for` is the peer that it will wait for,
  /// or `kAnySource`. Without one it may use the reserve beyond a full queue.
  Errc admit(Role role, const IoVec& buffer, const ReceiveOptions& options, std::optional<PeerIndex> queued_for,
             Receive*& admitted);
  /// Adds the receive to those that wait for a message. Returns false if it had to be failed for lack of memory.
  bool post(Receive& receive);
  /// A shortcut of `admit` and `post`: see `Messenger::receive_plain`.
  bool post_plain(PeerState& source, Tag tag, Bytes buffer, const ReceiveOptions& options);
  /// Admits and posts a watch, which ends as an unmatched receive from that peer would.
  Status watch(PeerIndex peer, const ReceiveOptions& options);

  /// Reserves a part of the receive's buffer for a message. `conclude` must follow, now or when its bytes have come.
  Share assign(Receive& receive, const MessageHeader& message);
  /// Reports the completion of one message of the receive. `placed` is the part of the buffer that holds its bytes.
  void conclude(Receive& receive, const MessageHeader& message, Share placed, Status status, Claim claim = {});
  /// Does `assign` and `conclude` at once, for the commonest case: a plain receive has all of a message from this peer.
  void succeed(PeerState& peer_state, Receive& receive, const MessageHeader& message);
  /// A shortcut that also matches a tagged message and copies it, if the oldest receive takes it, names the peer and
  /// has nothing unusual about it. Otherwise it does nothing, and returns false.
  bool succeed_plain(PeerState& peer_state, const PushedMessage& message);
  /// Ends with an error a receive that could still have been matched.
  void fail(Receive& receive, Errc reason);
  /// Fails a receive or peek that has met a lost message. Its completion has that place, so that it can be put back.
  void fail_in_place_of(Receive& receive, const MessageHeader& lost, Errc reason);

  bool cancel(void* context);
  /// As `cancel`, with no completion and no count.
  bool withdraw(void* context);
  void cancel_all();
  /// Makes the earliest posted receive with this context fail when its peer closes, or has closed.
  void cease_outlasting(void* context);

  /// The claim that the next message to arrive will get. Claims count up, and identify a message that is put back.
  Claim next_claim() const { return Claim{next_claim_}; }
  /// The message's claim, which is issued now unless the message has one.
  Claim place_of(const MessageHeader& message) {
    return message.place != Claim{} ? message.place : Claim{next_claim_++};
  }
  /// Issues so many consecutive claims, and returns the first.
  Claim reserve_places(std::uint64_t count) { return Claim{(next_claim_ += count) - count}; }
  bool has_issued(Claim claim) const { return claim >= first_claim_ && claim < next_claim(); }

  PostedReceives& posted() { return posted_; }
  const Slab<Receive>& all() const { return slab_; }
  bool any_peek_posted() const { return posted_peeks_ != 0; }

 private:
  /// How many peeks, discards and receives of claimed messages are accepted beyond a full receive queue.
  static constexpr std::size_t kReserve = 1024;

  /// Whether no receive or watch names the peer, or is being filled by it. One is then admitted however full the queue
  /// is, since its message would otherwise come early, which takes more memory and more packets.
  [[gnu::noinline]] bool has_none_for(PeerIndex peer) const;
  void fill_in(Receive& receive, Role role, const ReceiveOptions& options, bool beyond_limit);
  void post_for(PeerState* source, Receive& receive);
  void stop_accepting(Receive& receive);
  void retire(Receive& receive);
  void give_back(Receive& receive);

  PeerStates& peer_states_;
  BufferPool& buffers_;
  Completions& completions_;
  Sink& sink_;
  Statistics& statistics_;
  Slab<Receive> slab_;
  PostedReceives posted_;
  std::size_t limit_;
  std::size_t beyond_limit_ = 0;  ///< How many receives are `beyond_limit`.
  std::size_t posted_peeks_ = 0;
  const Claim first_claim_;
  std::uint64_t next_claim_ = static_cast<std::uint64_t>(first_claim_);
  ContextIndex by_context_{slab_};
};

}  // namespace sennit::messaging
