#pragma once

#include <optional>

#include "base/try_allocating.hpp"
#include "fabric/objects/access.hpp"
#include "fabric/objects/counter_state.hpp"
#include "fabric/objects/request_state.hpp"
#include "fabric/stack/port.hpp"
#include "fabric/stack/stack.hpp"
#include "sennit/counter.hpp"

namespace sennit::fabric {

/// An endpoint through its incarnation: bound, enabled, closed. Each method takes the domain's lock.
class EndpointState : public InDomain {
 public:
  EndpointState(std::shared_ptr<DomainState> owner, const EndpointOptions& options);
  /// Makes the endpoint that follows `predecessor` in a new epoch. Only `successor` calls it.
  EndpointState(const EndpointState& predecessor, std::uint32_t epoch);
  ~EndpointState();

  void enable(std::shared_ptr<AddressVectorState> peers, const Bindings& bindings);
  void count_remote_accesses(const Counter* reads, const Counter* writes);
  void count_late_failures(const Counter* counter);
  const Address& address() const { return port_.address(); }
  const EndpointOptions& options() const { return port_.options(); }
  std::uint64_t incarnation() const {
    const auto locked = lock();
    return port_.incarnation();
  }

  /// Posts an operation: runs `call(messenger)`, which returns a `Status`, under the lock, and then sends what that has
  /// queued.
  template <class Options, class Call>
  Status post(const Options& options, Call call) {
    Progress& progress = this->progress();
    if (progress.inherited()) [[unlikely]] {
      return Errc::closed;
    }
    const std::scoped_lock locked(progress);
    return post_locked(options, call);
  }

  /// The short path of `post_to`, for options without a counter. It first lets `try_plain(messenger, index)` post the
  /// operation. If that returns false it has done nothing, and `post_any()` is called, which must use `post_locked_to`.
  template <bool kSends, class TryPlain, class PostAny>
  Status post_plain(Peer peer, TryPlain try_plain, PostAny post_any) {
    Progress& progress = this->progress();
    if (progress.inherited()) [[unlikely]] {
      return Errc::closed;
    }
    const std::scoped_lock locked(progress);
    if (stack_ && stack_->running() && progress.clock_is_wound()) [[likely]] {
      const PeerIndex index = stack_->peers().index_or_none(peer);
      if (index != AddressVectorState::kNoIndex && try_plain(stack_->messenger(), index)) [[likely]] {
        if (stack_->messenger().take_transmit_due() || kSends) progress.posted();
        return {};
      }
    }
    return post_any();
  }

  template <class Options, class Call>
  Status post_locked(const Options& options, Call call) {
    Progress& progress = this->progress();
    if (options.counter != nullptr || !stack_ || !stack_->running()) [[unlikely]] {
      if (const Status refusal = refusal_of(options.counter); !refusal.ok()) return refusal;
    }
    progress.wind_clock();
    Status status;
    if (!try_allocating([&] { status = call(stack_->messenger()); })) [[unlikely]] {
      stack_->stop(Errc::out_of_resources);  // The call was accepted, so this gives it its completion.
      return {};
    }
    if (options.counter != nullptr && status.ok()) [[unlikely]] {
      tell_counter(options);
    }
    // A send may have left already, but what is held back elsewhere waits for any post.
    if (stack_->messenger().take_transmit_due() || std::is_same_v<Options, SendOptions>) {
      progress.posted(more_follows(options));
    }
    if (status == Errc::try_again) [[unlikely]] {
      progress.poll();  // Or a caller who only injects would wait for the progress thread.
    }
    return status;
  }

  /// Posts an operation to one peer: like `post`, but it looks the peer's index up and runs `call(messenger, index)`.
  template <class Options, class Call>
  Status post_to(Peer peer, const Options& options, Call call) {
    return post(options, to_peer<Options>(peer, call));
  }
  template <class Options, class Call>
  Status post_locked_to(Peer peer, const Options& options, Call call) {
    return post_locked(options, to_peer<Options>(peer, call));
  }

  /// As `post_to`, for a read, write or atomic.
  template <class Call>
  Status post_access(Peer peer, const SendOptions& options, Call call) {
    return post_to(peer, options, [&](messaging::Messenger& messenger, PeerIndex index) {
      messenger.set_if_key_is_chosen(stack_->refusal_of_chosen_keys(index));
      return call(messenger, index);
    });
  }

  bool cancel(void* context) {
    const auto call = [&](messaging::Messenger& messenger) -> Status {
      return messenger.cancel(context) ? Errc::ok : Errc::no_message;
    };
    return post(ReceiveOptions{}, call).ok();
  }

  Status put_back(const Completion& received, ConstBytes bytes, Tag ignore);
  bool is_overtaken(void* context, const Completion& received);
  Status flush(Duration timeout, const OnWait& on_wait);
  std::optional<PeerEvent> next_event(Duration timeout);
  int event_descriptor();
  bool is_open() const;
  void give_up(Peer peer);
  std::optional<std::string> route(Peer peer);
  bool uses_tcp() const { return port_.uses_tcp(); }
  PeerPath path(Peer peer);
  Duration silence_of(Peer peer, Stack::Silence measure = &Transport::silence_of);
  /// See `Transport::press_machine_of`.
  Duration press_machine_of(const Address& address);
  /// See `shm::LocalTransport::last_proof_of`.
  Time last_local_proof_of(const Address& address);
  void leave_last_words(std::uint64_t words);
  std::optional<std::uint64_t> last_words_of(Peer peer);
  /// See `Transport::words_left_at`.
  std::optional<std::uint64_t> words_left_at(const Address& address);
  /// As `Stack::has_bounced`, for any endpoint of the domain.
  bool has_bounced(const Address& to, Time since);
  Statistics statistics();
  Inspection inspect();
  CloseReport close(Duration linger);
  bool hand_over(Sends which, Duration timeout);
  void disown_buffers();
  void abort(Status reason);
  void end_epoch(Status reason);
  /// As `end_epoch`, and tells the queue even if nothing is pending: a thread may wait there for remote writes.
  void revoke(Status reason);
  std::shared_ptr<EndpointState> successor(const std::shared_ptr<AddressVectorState>& peers, const Bindings& bindings,
                                           std::uint32_t epoch);

 private:
  template <class Options, class Call>
  auto to_peer(Peer peer, Call& call) {
    return [this, peer, &call](messaging::Messenger& messenger) -> Status {
      if (std::is_same_v<Options, ReceiveOptions> && peer == kAnyPeer) return call(messenger, messaging::kAnySource);
      const std::optional<PeerIndex> index = stack_->peers().index_of(peer);
      if (!index) return Errc::unknown_peer;
      return stack_->router().admits(*index) ? call(messenger, *index) : Errc::no_route;
    };
  }

  static bool more_follows(const SendOptions& options) { return options.more; }
  static bool more_follows(const ReceiveOptions& /*options*/) { return false; }
  static std::uint64_t most_successes(const SendOptions& /*options*/) { return 1; }
  static std::uint64_t most_successes(const ReceiveOptions& options) { return options.multi_min_free ? UINT64_MAX : 1; }
  [[gnu::noinline]] static void tell_counter(const auto& options) {
    const bool is_request = options.counter == RequestState::marker();
    const Counter* counter = is_request ? static_cast<RequestState*>(options.context)->counter : options.counter;
    if (counter != nullptr) Access::state(*counter)->expect(most_successes(options));
  }

  void start(std::shared_ptr<AddressVectorState> peers, const Bindings& bindings);
  void stop(Status reason);
  void leave_epoch(Status reason);
  Status health() const {
    if (stack_) return stack_->health();
    return closed_unused_ ? Errc::closed : Errc::invalid_argument;
  }
  /// Whether the program reaches the job's ranks through it.
  bool is_jobs_own() const {
    return stack_ && stack_->peers().admission().lists_ranks() && !port_.options().buffers_outlast_exit;
  }
  [[gnu::noinline]] Status refusal_of(const Counter* counter) const {
    if (is_jobs_own()) domain().program.note_reported(health());
    return counter == nullptr || counter == RequestState::marker() || shares_domain_with(counter)
               ? health()
               : Errc::invalid_argument;
  }

  Port port_;
  std::optional<Stack> stack_;
  bool closed_unused_ = false;
};

}  // namespace sennit::fabric
