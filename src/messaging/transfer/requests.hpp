#pragma once

#include <array>
#include <cstdint>
#include <set>
#include <span>

#include "base/memory_range.hpp"
#include "messaging/backpressure/budget.hpp"
#include "messaging/completions.hpp"
#include "messaging/memory/buffer_pool.hpp"
#include "messaging/peers/peer_states.hpp"
#include "messaging/sink.hpp"
#include "messaging/transfer/control_messages.hpp"
#include "messaging/transfer/inject_ledger.hpp"
#include "messaging/transfer/request.hpp"
#include "messaging/transfer/unawaited_sends.hpp"
#include "sennit/limits.hpp"
#include "sennit/settings.hpp"
#include "sennit/statistics.hpp"

namespace sennit::messaging {

/// The bytes in each `CopyQuota`, for the library's copies of outgoing data: injects, buffered sends, operations with
/// `copy`, and atomics' operands.
inline constexpr std::size_t kCopyBytes = 2 << 20;

/// The life cycle of our sends, reads, writes and atomics, apart from what they put on the wire: admission, fences and
/// completion. The transport borrows a request's buffer for each record, so that it can retransmit without a copy.
///
/// Invariant: a request completes exactly once, and only when it has its response and the transport has returned every
/// borrowed part of its buffer.
class Requests {
 public:
  /// What all kinds of request are posted with.
  struct Draft {
    Operation operation;
    PeerIndex peer;
    std::span<const ConstBytes> pieces;
    const SendOptions& options;
    bool copy = false;
    bool injected = false;
    Ping ping = Ping::no;  ///< Whether it is a ping, which passes fences and full queues, and has no completion.
    bool buffered = false;
    const Strides* strides = nullptr;  ///< If not null, the one piece is the first run of an array with these.
  };

  Requests(PeerStates& peer_states, ControlMessages& control_messages, BufferPool& buffers, Completions& completions,
           Sink& sink, Statistics& statistics, const Settings& settings);

  // Call these before the first post, or never.

  /// Admits messages for as long as there are ids and memory for them.
  void lift_limit_on_messages();
  void lift_limit_on_copies_of_messages() { unlimited_copies_ = true; }

  /// Admits a request, has `describe(request)` fill in what is special to its kind, and starts it.
  template <class Describe>
  Status post(const Draft& draft, Describe describe) {
    return post(draft, describe, [](PeerState&, const Request&, bool) { return false; });
  }
  /// Posts a message, and first lets `send_now(peer_state, request, awaited)` try to send it whole, so that it is never
  /// queued. The request then has only its id and its buffer: the rest is written down while the message travels.
  template <class Describe, class SendNow>
  Status post(const Draft& draft, Describe describe, SendNow send_now) {
    PeerState* peer_state = peer_states_.get(draft.peer);
    if (peer_state == nullptr) return Errc::out_of_resources;
    Request* request = nullptr;
    if (const Errc refusal = admit(*peer_state, draft, request); refusal != Errc::ok) [[unlikely]] {
      peer_states_.tidy(*peer_state);
      return refusal;
    }
    const bool unfenced = !draft.options.fence && peer_state->requests[Stage::fenced].empty();
    const bool awaited = !unfenced || is_awaited(draft);
    const bool sent = unfenced && send_now(*peer_state, *request, awaited);
    enter(draft, *request, awaited);
    completions_.note_beginning({false, slot_of(request->id)});
    describe(*request);
    set_off(*peer_state, *request, sent);
    return {};
  }
  /// A shortcut of that, for a draft of a `PlainSend`. It does nothing, and returns false, if anything is unusual or
  /// half of a limit is used.
  template <class Describe, class SendNow>
  bool post_plain(PeerState& peer_state, const Draft& draft, Describe describe, SendNow send_now) {
    const ConstBytes bytes = draft.pieces[0];
    if (completions_.closing() || completions_.observed() || halted_ || !barred_.empty() || is_impossible(bytes) ||
        !peer_state.requests[Stage::fenced].empty() || !places_[0].half_free_with(1)) [[unlikely]] {
      return false;
    }
    std::size_t cost = 0;
    if (draft.copy) {
      if (bytes.size() > Limits::inject_bytes) return false;
      cost = copy_cost(kMessageCopies, draft.injected, bytes.size());
      if (!copies_[kMessageCopies].half_free_with(cost)) return false;
    }
    Request* request = slab_.take();
    if (request == nullptr) return false;
    request->buffer = {draft.copy ? nullptr : const_cast<std::byte*>(bytes.data()), draft.copy ? 0 : bytes.size()};
    if (draft.copy && !buffers_.allocate(request->buffer, bytes.size())) return slab_.give_back(*request), false;

    const bool sent = send_now(request->id, !draft.copy);
    if (draft.copy) copy_bytes(request->buffer.data, bytes);
    take_room(peer_state, false, kMessageCopies, cost);
    enter(draft, *request, !draft.copy);
    describe(*request);
    set_off(peer_state, *request, sent);
    return true;
  }

  /// The request that a peer names by `id`, or null unless it is to that peer, has been sent, and has no response yet.
  Request* find(const PeerState& peer_state, std::uint32_t id) const {
    Request* request = slab_.find(id);
    return request && request->peer == peer_state.peer && request->handed && !request->answered ? request : nullptr;
  }

  Request& get(std::uint32_t id) const { return slab_.in_slot(slot_of(id)); }

  static void move(PeerState& peer_state, Request& request, Stage stage) {
    peer_state.requests[request.stage].remove(request);
    peer_state.requests[stage].push_back(request);
    request.stage = stage;
  }

  /// How many of the request's unsent bytes before offset `end` can go into one record that has `room` for payload.
  static std::size_t next_size(const Request& request, std::uint64_t end, std::size_t room) {
    const std::uint64_t left = end - request.moved;
    return left <= kInlineBytes ? left : std::min({left, room, request.buffer.longest_payload(request.moved)});
  }
  /// Adds the request's next `size` bytes to a record whose fields are written: inside the header if they are few, else
  /// as a loan.
  [[gnu::always_inline]] static void attach(Request& request, std::size_t size, OutRecord& record) {
    if (size <= kInlineBytes) {
      request.buffer.read(request.moved, {record.header + record.header_size, size});
      record.header_size += size;
    } else {
      record.payload = request.buffer.payload(request.moved, size);
      record.changing = request.buffer.is_staged();
      record.loan = make_loan(Lender::request, request.id);
      ++request.loans;
    }
    request.moved += size;
    request.handed = true;
  }

  /// Marks the record as withdrawing the request's bytes before `end`. Returns how many that settles.
  static std::uint64_t withdraw(Request& request, std::uint64_t end, OutRecord& record) {
    record.header[0] |= std::byte{kWithdrawn};
    request.handed = true;
    return end - std::exchange(request.moved, end);
  }

  /// Call when an exit has stopped a write or atomic. A fence to that peer then fails, and so does all that follows it
  /// in the session, since any of that may say that the data is there. The session goes on, for the peer's injects.
  void bar_fences(PeerIndex peer) { barred_.insert(peer); }
  /// Call when any session ends, whether or not there is a `PeerState`.
  void unbar_fences(PeerIndex peer) { barred_.erase(peer), stopped_.erase(peer); }
  /// Whether a fence has failed so. Posts are then refused until the session ends, so its end must be noticed.
  bool is_stopped(PeerIndex peer) const { return stopped_.contains(peer); }

  /// Whether the quota of buffered sends has room now for `size` more bytes to this peer.
  bool has_room_to_buffer(PeerIndex peer, std::size_t size) const;
  /// Asks peers for all the delivery ACKs that they may be deferring. Call it when a flush, fence or close begins to
  /// wait.
  [[gnu::noinline]] void await_all();

  /// Asks each peer that may have quiet messages of ours to adopt them. Call it once, when closing begins.
  void announce_closing();
  bool take(const PeerState& peer_state, const Adopted& control_message);
  /// Marks the pending sends that are `which` as owed. From here on, an adopted send counts as settled.
  void begin_hand_over(Sends which);
  /// Whether every send that is owed has ended or been adopted.
  bool handed_over() const { return owed_ == 0; }
  bool settled() const { return slab_.lent() == (handing_over_ ? adopted_ : 0); }
  /// See `EndpointOptions::halts_at_lost_message`.
  void halt_at_lost_message() { halts_at_lost_message_ = true; }

  void released(std::uint32_t id);
  void answer(PeerState& peer_state, Request& request, Status status);
  /// A shortcut of `answer` for the success of a message that has left whole. It does nothing, and returns false,
  /// unless the id is of such a one, with nothing unusual about it.
  bool succeed(PeerState& peer_state, std::uint32_t id);
  /// Fails the peer's requests that have no response yet, and removes all from its lists. Returns how many `pings` end.
  std::size_t fail_all(PeerState& peer_state, Errc reason);
  /// Whether no part of any pending request to the peer has been given to the transport.
  static bool all_unsent(const PeerState& peer_state);
  /// Completes the requests that still wait for the transport to return their buffers, since it never will.
  void abandon();

  /// This and `is_pinging` count only those for a restart.
  std::size_t pings() const { return pings_; }
  bool is_pinging(PeerIndex peer) const;
  const Slab<Request>& all() const { return slab_; }
  std::uint64_t posted_bytes() const { return posted_bytes_; }
  std::uint32_t posts() const { return posts_; }
  /// How many of the pending requests will put their success in a completion queue.
  std::uint32_t signaled() const { return signaled_; }
  InjectLedger& injects() { return injects_; }
  void set_poster(ThreadNumber thread) { poster_ = thread; }

 private:
  /// How many bytes of the quota a request takes. An empty inject counts too, since nothing else need hold back a
  /// program that does not wait for its sends.
  std::size_t copy_cost(CopyQuota quota, bool injected, std::size_t copy_size, bool unlimited = false) const {
    if (quota == kMessageCopies && (unlimited_copies_ || unlimited)) return 0;
    return BufferPool::cost(std::max<std::size_t>(copy_size, injected ? 1 : 0));
  }
  void take_room(PeerState& peer_state, bool is_rma, CopyQuota quota, std::size_t cost) {
    places_[is_rma].take(1);
    copies_[quota].take(cost);
    ++peer_state.requests.pending[is_rma];
    peer_state.requests.copied_bytes[quota] += cost;
  }
  /// Puts a request that has been entered and described into its first stage. `sent` says that all of it has left.
  void set_off(PeerState& peer_state, Request& request, bool sent) {
    posted_bytes_ += request.until;
    if (!sent) return start_or_fence(peer_state, request);
    request.moved = request.until;
    request.handed = true;
    request.stage = Stage::announced;
    peer_state.requests[Stage::announced].push_back(request);
    ++peer_state.requests.started;
  }
  std::size_t copy_cost(CopyQuota quota, const Request& request) const;
  bool take_buffer(Buffer& buffer, const Draft& draft, std::size_t copy_size);
  /// Does all that can fail: takes the request's room in the quotas, its slot and its buffer. `enter` must follow.
  Errc admit(PeerState& peer_state, const Draft& draft, Request*& admitted);
  /// Whether anybody can see the admitted request complete, or will soon be waiting for its room.
  bool is_awaited(const Draft& draft) const;
  void enter(const Draft& draft, Request& request, bool awaited);
  [[gnu::noinline]] void start_or_fence(PeerState& peer_state, Request& request);
  void start(PeerState& peer_state, Request& request);
  void leave(PeerState& peer_state, Request& request);
  [[gnu::noinline]] void lift_fence(PeerState& peer_state);
  void stop_posts(PeerState& peer_state);
  [[gnu::noinline]] void note_refusal(PeerState& peer_state, const Request& request);
  void complete(Request& request);

  PeerStates& peer_states_;
  ControlMessages& control_messages_;
  BufferPool& buffers_;
  Completions& completions_;
  Sink& sink_;
  Statistics& statistics_;
  Slab<Request> slab_;
  std::array<Quota, 2> places_;  ///< For messages (index 0) and for RMA operations (index 1).
  std::array<Quota, kCopyQuotas> copies_;
  bool unlimited_copies_ = false;
  InjectLedger injects_;
  std::set<PeerIndex> barred_;   ///< The peers for whose present session `bar_fences` has been called.
  std::set<PeerIndex> stopped_;  ///< Those of them to which a fence has failed since.
  ThreadNumber poster_{};
  std::uint64_t posted_bytes_ = 0;
  std::uint32_t posts_ = 0;
  std::uint32_t signaled_ = 0;
  UnawaitedSends unawaited_{slab_};
  std::size_t pings_ = 0;
  std::size_t adopted_ = 0;  ///< How many pending requests are `adopted`.
  std::size_t owed_ = 0;     ///< How many pending requests are `owed`.
  bool handing_over_ = false;
  bool halts_at_lost_message_ = false;
  bool halted_ = false;  ///< Whether a message has been lost, and every later one is refused.
};

}  // namespace sennit::messaging
