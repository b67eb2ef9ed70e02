#pragma once

#include <bit>
#include <memory>
#include <optional>
#include <string>

#include "sennit/address_vector.hpp"
#include "sennit/atomic.hpp"
#include "sennit/buffers.hpp"
#include "sennit/completion_queue.hpp"
#include "sennit/inspection.hpp"
#include "sennit/limits.hpp"
#include "sennit/operation.hpp"
#include "sennit/request.hpp"
#include "sennit/statistics.hpp"

namespace sennit {

namespace fabric {
class EndpointState;
}

struct EndpointOptions {
  /// The address to bind, in place of the one in the settings. Port 0 is any free one.
  std::optional<Address> address{};
  /// Whether every peer's address was bound before it was inserted. If so, operations fail once its machine proves that
  /// nothing listens there. Otherwise a peer that was never met has the peer timeout in which to start.
  /// It reports a peer that died before the first contact at once, and not after the timeout; that gain was not
  /// measured apart. It is off because it would fail a peer that is merely late. Turn it on if addresses are traded
  /// only once they are bound, as `Job` does. See journal/crashes.md.
  bool peers_have_started = false;
  /// The endpoint's epoch. Endpoints of different epochs are silent to each other. See `successor`.
  std::uint32_t epoch = 0;
  /// If not 0, the endpoint takes this incarnation and draws none, so that all of a process's can share one. It must be
  /// random, and must never be given to two endpoints at one address: the second would accept replays of the first's
  /// packets, and reuse its encryption nonces.
  std::uint64_t incarnation = 0;
  /// Whether the queues are as deep as they can be, whatever `Settings::send_queue` and `receive_queue` say. It is for
  /// a caller that would only queue what is refused, behind operations that may be waiting for it. No send or receive
  /// then gets `try_again` for the number that are pending. Beyond `Limits::queue_depth` it gets `out_of_resources`.
  /// It ends the deadlock of such a caller; no gain in speed was measured. It is off because nothing else then bounds
  /// the memory of pending operations. The plug-in turns it on for tagged endpoints. See
  /// journal/bugs/unmatched_sends_stop_atomics.md.
  bool deepest_queues = false;
  /// Whether injects and sends with `copy` may take any amount of memory, and so never get `try_again` for the lack of
  /// it. Nothing then holds back a program that injects faster than its peer receives.
  /// That is why it is off. It ends the deadlock of a caller that retries an inject before it posts its receives; no
  /// gain in speed was measured. Turn it on only for such a caller, as MPICH is. See
  /// journal/bugs/mpich_isends_hang_at_two_mib.md.
  bool unlimited_copies = false;
  /// Whether every send is refused, with `try_again`, once one has failed with its session for any reason but
  /// `peer_closed`. It is for a caller that ends when it reads that failure, and must send nothing past the gap.
  /// It keeps a later message from matching in place of a lost one; no gain in speed was measured. It is off because
  /// other programs go on after a failure. The plug-in turns it on for MPI. See
  /// journal/bugs/mpi_goes_on_after_lost_messages.md.
  bool halts_at_lost_message = false;
  /// Whether a peer that is listed with an identity is only that incarnation. Anybody else at its address is ignored,
  /// and not taken for its restart. That keeps sends out of other jobs; it gains no speed. It is off because a restart
  /// is then unreachable until it is named. The plug-ins turn it on for MPI and NCCL. See journal/seats.md.
  bool only_named_incarnations = false;
  /// Whether no exit handler or static destructor frees the buffers of its operations. Those of any other endpoint are
  /// disowned once these have run: see `Endpoint::disown_buffers`.
  /// It lets the endpoint go on working throughout an exit; no gain in speed was measured. It is off because peers
  /// could otherwise reach memory that has been freed. Turn it on only if you own every buffer and free none at exit,
  /// as the job's own mailbox does. See journal/bugs/exit_handlers_free_served_memory.md.
  bool buffers_outlast_exit = false;
};

/// Where an endpoint reports. Completions for a null queue are dropped; counters still count them.
struct Bindings {
  CompletionQueue* send_queue = nullptr;  ///< Gets the completions of sends, reads, writes and atomics.
  /// Gets the completions of receives, peeks and peers' writes with immediate data.
  CompletionQueue* receive_queue = nullptr;
  Counter* remote_reads = nullptr;   ///< Counts peers' reads and fetching atomics.
  Counter* remote_writes = nullptr;  ///< Counts peers' writes and other atomics.
};

struct CloseReport {
  /// How many injects were not known to be delivered, of those since the last `flush` and of the calling thread's since
  /// its own last one.
  std::uint64_t undelivered_injects = 0;
  std::uint64_t canceled = 0;           ///< How many other operations were still pending. Each got its completion.
  std::uint64_t unconfirmed_peers = 0;  ///< How many peers may lack our last acknowledgements.

  bool clean() const { return undelivered_injects == 0 && canceled == 0 && unconfirmed_peers == 0; }
};

/// A reliable, connectionless endpoint. A call that returns ok has accepted the operation, which then ends in exactly
/// one completion; any other status means that nothing happened and none will come. No posting call blocks.
///
/// A send completes only once its bytes are in the matching receive's buffer, so two peers that each wait for a send
/// before they post a receive wait for ever. `inject` is the buffered send.
///
/// Reads, writes and atomics to one peer take effect in the order posted, except that a read may also see later
/// writes and atomics. They are not ordered against messages; wait for the completion, or set `fence`.
class SENNIT_API Endpoint {
 public:
  Endpoint(Domain& domain, AddressVector& peers, CompletionQueue& queue, const EndpointOptions& options = {});
  /// Makes an endpoint that has its address at once, but answers nobody until `enable`.
  explicit Endpoint(Domain& domain, const EndpointOptions& options = {});
  void enable(AddressVector& peers, const Bindings& bindings);
  Endpoint(Endpoint&&) noexcept;
  Endpoint& operator=(Endpoint&&) noexcept;
  /// Closes, if `close` was not called.
  ~Endpoint();

  Address address() const;
  /// A random number that tells this endpoint from all others that ever have its address. A `successor` keeps it.
  std::uint64_t incarnation() const;
  /// The address and the incarnation as one value, for peers to give to `AddressVector::insert` or `restarted`.
  Identity identity() const { return {address(), incarnation()}; }
  /// Whether it has been enabled and not closed.
  bool is_open() const;
  /// Replaces the two counters of `Bindings` on an enabled endpoint. Throws `Error` if one is of another domain.
  void count_remote_accesses(Counter* reads, Counter* writes);
  /// Has an enabled endpoint count, as an error, each buffered send that fails after its success. Throws likewise.
  void count_late_failures(Counter* counter);

  Status send(Peer to, Tag tag, const ConstIoVec& data, const SendOptions& options = {});
  template <OwningTemporary Range>
  Status send(Peer to, Tag tag, Range&& data, const CopyingOptions& options) {
    return send(to, tag, ConstIoVec(data), std::bit_cast<SendOptions>(options));
  }
  /// Sends a copy of the data, with no completion, so it says nothing about delivery. Every failure shows in `flush`.
  /// One that comes of the peer's failing or closing is also counted in that event; `truncated` is not, and raises
  /// none.
  Status inject(Peer to, Tag tag, const ConstIoVec& data, const SendOptions& options = {});
  template <OwningTemporary Range>
  Status inject(Peer to, Tag tag, Range&& data, const SendOptions& options = {}) {
    return inject(to, tag, ConstIoVec(data), options);
  }
  /// Waits until everything injected so far is delivered. Returns the first failure since the last flush, if any;
  /// threads that flush at the same time each get it. The thread that posted a failed inject gets that failure from its
  /// own next flush, whichever others have flushed meanwhile. Until then, so does the first thread to flush that never
  /// injects.
  Status flush(Duration timeout = kForever);
  /// The same, and calls `on_wait` while it waits. If that throws, any failure is left for the next flush.
  Status flush(Duration timeout, const OnWait& on_wait);

  Status receive(Peer from, Tag tag, const IoVec& buffer, const ReceiveOptions& options = {});
  /// Completes with the message that such a receive would get now, or with `no_message`. After a pause of this process
  /// that was longer than the peer timeout, it first waits to hear from the sender, and fails if that has gone.
  Status peek(Peer from, Tag tag, PeekAction action = PeekAction::look, const ReceiveOptions& options = {});
  Status receive_claimed(Claim claim, const IoVec& buffer, const ReceiveOptions& options = {});
  Status discard(Claim claim, const ReceiveOptions& options = {});
  /// Waits for the peer to fail or close, within the bounds of P4, and completes with the reason. It never succeeds.
  /// It takes no message and delays none. In all else it is like an unmatched receive that names the peer: it takes a
  /// place in the receive queue, and `cancel`, `withdraw` and `close` end it. The options about matching are ignored.
  Status watch(Peer peer, const ReceiveOptions& options = {});
  /// Completes the earliest unmatched receive with this context as `canceled`. Returns false if there is none.
  bool cancel(void* context);
  /// As `cancel`, but as if the receive had never been posted: it gets no completion, and its counter does not count
  /// it. It does not apply to a multi-receive.
  bool withdraw(void* context);
  /// Takes `outlasts_closing` from the earliest unmatched receive with this context, if there is one.
  void cease_outlasting(void* context);
  /// For a tagged receive that succeeded although you wanted to withdraw it: copies its message back, to its place in
  /// the order of arrival, for a receive or peek to match again. The message stays whatever becomes of its sender,
  /// and follows a sender that `AddressVector::restarted` moves to another address. It is refused if it came to another
  /// endpoint or epoch, or if the completion has no address and its peer has been removed or replaced since.
  /// Give that receive's `ignore`, so that another like it gets the message at once even under backpressure.
  /// A receive or peek that failed in the place of a lost message goes back too, without bytes, and fails the next.
  /// One that was cut off while it landed gets `no_message`, unless a later message of that incarnation is waiting.
  Status put_back(const Completion& received, ConstBytes bytes, Tag ignore = 0);
  /// Whether the receive with this context is still taking in a message of the sender whose later message was
  /// `received`. If it is put back, the two have been seen out of order.
  bool is_overtaken(void* context, const Completion& received);

  Status read(Peer from, RemoteAddress source, const IoVec& buffer, const SendOptions& options = {});
  Status write(Peer to, RemoteAddress target, const ConstIoVec& data, const SendOptions& options = {});
  template <OwningTemporary Range>
  Status write(Peer to, RemoteAddress target, Range&& data, const CopyingOptions& options) {
    return write(to, target, ConstIoVec(data), std::bit_cast<SendOptions>(options));
  }
  /// A write, of any size, that combines its values with the target's. Each element is updated atomically with respect
  /// to the other accumulates and atomics that the target's domain serves, but not to the target's own threads.
  /// One that fails has been applied at most once, to some leading elements: see `Accumulation::once`.
  Status accumulate(Peer to, RemoteAddress target, const ConstIoVec& data, const Accumulation& how,
                    const SendOptions& options = {});
  Status atomic(Peer to, RemoteAddress target, const Atomic& atomic, const SendOptions& options = {});

  template <class T>
  Status fetch_add(Peer to, RemoteAddress target, std::type_identity_t<T> addend, T& before,
                   const SendOptions& options = {}) {
    return atomic(to, target, {.type = atomic_type_of<T>(), .operand = &addend, .result = &before}, options);
  }

  // The same operations, each with a `Request` in place of an entry in the queue. A refusal is the request's status.
  // They throw `Error` only if there is no memory for the request. A multi-receive cannot have one, and `buffered` is
  // ignored.

  [[nodiscard]] Request async_send(Peer to, Tag tag, const ConstIoVec& data, const SendOptions& options = {});
  [[nodiscard]] Request async_receive(Peer from, Tag tag, const IoVec& buffer, const ReceiveOptions& options = {});
  [[nodiscard]] Request async_peek(Peer from, Tag tag, PeekAction action = PeekAction::look,
                                   const ReceiveOptions& options = {});
  [[nodiscard]] Request async_receive_claimed(Claim claim, const IoVec& buffer, const ReceiveOptions& options = {});
  [[nodiscard]] Request async_discard(Claim claim, const ReceiveOptions& options = {});
  [[nodiscard]] Request async_watch(Peer peer, const ReceiveOptions& options = {});
  [[nodiscard]] Request async_read(Peer from, RemoteAddress source, const IoVec& buffer,
                                   const SendOptions& options = {});
  [[nodiscard]] Request async_write(Peer to, RemoteAddress target, const ConstIoVec& data,
                                    const SendOptions& options = {});
  [[nodiscard]] Request async_accumulate(Peer to, RemoteAddress target, const ConstIoVec& data, const Accumulation& how,
                                         const SendOptions& options = {});
  [[nodiscard]] Request async_atomic(Peer to, RemoteAddress target, const Atomic& update,
                                     const SendOptions& options = {});

  template <class T>
  [[nodiscard]] Request async_fetch_add(Peer to, RemoteAddress target, std::type_identity_t<T> addend, T& before,
                                        const SendOptions& options = {}) {
    return async_atomic(to, target, {.type = atomic_type_of<T>(), .operand = &addend, .result = &before}, options);
  }

  /// The oldest unread failure, restart or closing of a peer. Makes progress, and waits for one up to `timeout`. The
  /// latest 131,072 are kept. Once the endpoint is no longer open it does not wait, and `flush` says why.
  std::optional<PeerEvent> next_event(Duration timeout = Duration::zero());
  /// A descriptor for epoll, readable while there is an unread event, and once the endpoint has failed or its epoch has
  /// ended. Do not read it; call `next_event`.
  int event_descriptor();
  /// Ends the session with a peer as if its timeout had passed: all that is pending with it fails with
  /// `peer_unreachable`. This is the one way to take back a send, or a receive that has matched.
  void give_up(Peer peer);
  /// The name of the provider that reaches the peer, or nothing if no allowed one does.
  std::optional<std::string> route(Peer peer);
  /// How a peer with an open session over the network is reached. For any other peer it is `direct`.
  PeerPath path(Peer peer);
  /// How much of `Settings::peer_timeout` a peer has used up since it last proved alive. 0 if nothing waits for it.
  Duration silence_of(Peer peer);
  /// Leaves a value with this machine, to be passed on with the proof that this endpoint is gone. It is safe there on
  /// return, even if the process is killed at once. It is signed and not encrypted.
  void leave_last_words(std::uint64_t words);
  /// After an operation has failed: the last value that the peer left, if proof of its exit has come. It is 0 if the
  /// peer left none, and also if its machine turns our packets away with no proof, so that none is to be expected.
  std::optional<std::uint64_t> last_words_of(Peer peer);
  Statistics statistics() const;
  /// A snapshot of what `sennit stat` shows. Taking it holds the domain's lock for a time in proportion to the peers
  /// and the queues.
  Inspection inspect() const;

  /// Cancels unmatched receives, lets everything else finish, and lingers until peers have our last
  /// acknowledgements: for at most `linger`, and never beyond 10 s. A peer *adopts* each inject, buffered or `quiet`
  /// send that it has whole and has not matched: that waits there for its receive, unless the peer's program says that
  /// we have restarted. It is not known to be delivered, so the report counts it.
  CloseReport close(Duration linger = std::chrono::seconds(10));
  /// Begins to close, and waits until each of `which` has ended or been adopted: for as long as a live peer has no room
  /// for one. False if the time ran out. `close`, next, waits for no adopted message, and deducts a wait of under 10 s.
  bool hand_over(Sends which, Duration timeout = kForever);
  /// For a process that is exiting, whose buffers may have gone with `main`. None is touched again: all of the domain's
  /// regions close, receives end, and a send or write fails if its peer lacks bytes that it has not copied.
  /// The endpoint begins to close, and still delivers its injects. What fails of this is not reported, so no thread
  /// that waits for it wakes. Call `close` next. An exit takes every endpoint's buffers away by itself.
  void disown_buffers();
  /// Closes at once, as a crash would. Everything that is pending fails with `reason`, and so does every later call.
  void abort(Status reason = Errc::closed);
  /// As `abort`, but the address stays bound, on every adapter, until `successor` takes it or this is destroyed.
  void end_epoch(Status reason = Errc::revoked);
  /// Ends this endpoint's epoch, and returns an endpoint of a later one that has its sockets and nothing else of it. If
  /// it throws `Error`, the sockets stay here for another try. An endpoint that was closed or aborted has given its
  /// address up, so its successor has to bind that again.
  [[nodiscard]] Endpoint successor(AddressVector& peers, CompletionQueue& queue, std::uint32_t epoch);

 private:
  friend fabric::Access;
  explicit Endpoint(std::shared_ptr<fabric::EndpointState> state);
  std::shared_ptr<fabric::EndpointState> state_;
};

}  // namespace sennit
