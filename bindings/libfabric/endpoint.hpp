#pragma once

#include <rdma/fi_cm.h>

#include "bindings/libfabric/address_vector.hpp"
#include "bindings/libfabric/completion_queue.hpp"
#include "bindings/libfabric/counter.hpp"
#include "bindings/libfabric/label.hpp"
#include "bindings/libfabric/mpi/announcements.hpp"
#include "bindings/libfabric/mpi/client.hpp"
#include "bindings/libfabric/mpi/excess_copies.hpp"
#include "bindings/libfabric/mpi/probed_peers.hpp"
#include "sennit/endpoint.hpp"
#include "sennit/memory_region.hpp"

namespace sennit::plugin {

/// `fid_ep`: what is bound to it, and how that and a call's flags become an operation's options. The posting calls
/// themselves are in messages.cpp, remote_memory.cpp and atomics.cpp.
class Endpoint : public Object<Endpoint, fid_ep, FI_CLASS_EP> {
 public:
  Endpoint(Domain& domain, const fi_info& info, void* context);
  ~Endpoint();

  int bind(::fid* other, std::uint64_t flags);
  int control(int command, void* argument);
  /// How long exiting may take, and closing once its last injects are safe. Any less, and an outage that must fail
  /// nothing could lose the last messages.
  static constexpr Duration kLinger = std::chrono::seconds(10);

  const Settings& settings() const { return domain_->settings(); }
  bool serves_mpi() const { return domain_->serves_mpi(); }
  /// Begins to close, and waits until its injects are safe. MPI may also finalize with a send whose request it freed.
  bool hand_over(Duration timeout) { return native_.hand_over(serves_mpi() ? Sends::all : Sends::copied, timeout); }
  /// Lets what was sent arrive, for at most `linger`. Only the first call does anything. A rank that has `left_open`
  /// its endpoint has not finalized. It then leaves as by a crash, since its peers' receives outlast an orderly close.
  void finish(Duration linger, bool left_open = false);
  void disown_buffers() { native_.disown_buffers(); }
  /// Lets `sennit mpirun` read that this rank waits in MPI_Finalize.
  void show_finalizing();

  /// The library's endpoint, for posting to.
  sennit::Endpoint& native() {
    require(enabled_, FI_EOPBADSTATE, "the endpoint is not enabled");
    return native_;
  }

  ssize_t post_send(fi_addr_t to, Tag tag, const ConstIoVec& data, const SendOptions& options) {
    const Status status = native().send(to_peer(to), tag, data, options);
    if (status == Errc::try_again && options.copy && has_excess_copies()) [[unlikely]]
      return posted(excess_copies_.send(native_, to_peer(to), tag, data, options));
    return posted(status);
  }

  /// The flags of the calls that take none.
  std::uint64_t transmit_flags() const { return transmit_.default_flags; }
  std::uint64_t receive_flags() const { return receive_.default_flags; }

  /// `kind` is the completion's flags: FI_TAGGED | FI_SEND, FI_RMA | FI_READ and so on.
  SendOptions send_options(std::uint32_t kind, void* context, std::uint64_t flags, std::uint64_t data = 0) const {
    return {.context = context,
            .data = (flags & FI_REMOTE_CQ_DATA) != 0 ? std::optional(data) : std::nullopt,
            .counter = native_of(counter_of(kind)),
            .label = label_ | kind,
            .untagged = (kind & FI_MSG) != 0,
            .quiet = transmit_.is_quiet(flags),
            .copy = (flags & FI_INJECT) != 0,
            .fence = (flags & FI_FENCE) != 0,
            .more = (flags & FI_MORE) != 0,
            .buffered = buffers_sends_ && ((flags | transmit_.default_flags) & kStrongerThanInject) == 0};
  }

  /// For the `fi_inject` calls. Unlike `sennit::Endpoint::inject`, they owe the queue an entry if they fail.
  SendOptions inject_options(std::uint32_t kind, std::uint64_t flags = 0, std::uint64_t data = 0) const {
    SendOptions options = send_options(kind | label::kInjected, nullptr, flags | FI_INJECT, data);
    options.quiet = true;
    options.buffered = false;
    return options;
  }

  /// `kind` is FI_MSG or FI_TAGGED.
  ReceiveOptions receive_options(std::uint32_t kind, void* context, std::uint64_t flags, Tag ignore = 0) const {
    const bool untagged = kind == FI_MSG;
    return {.context = context,
            .ignore = ignore,
            .counter = native_of(receives_),
            .label = label_ | kind | std::uint32_t{FI_RECV},
            .untagged = untagged,
            .quiet = receive_.is_quiet(flags),
            .outlasts_closing = serves_mpi() && ((flags & FI_PEEK) != 0 || !is_of_blocking_call(context)),
            .multi_min_free = untagged && (flags & FI_MULTI_RECV) != 0 ? std::optional(multi_min_free_) : std::nullopt};
  }

  /// Whom a receive listens to. Without FI_DIRECTED_RECV its address means nothing.
  Peer source(fi_addr_t address) const {
    return directed_receives_ && address != FI_ADDR_UNSPEC ? to_peer(address) : kAnyPeer;
  }

  /// Call before a peek at what this source has sent.
  void note_peek(Peer from) {
    if (serves_mpi() && from != kAnyPeer) probed_.note_peek(native(), from);
  }

  /// Call when the client has read the error entry of any endpoint's operation.
  void note_error_entry(const Completion& failure) {
    if (!label::same_endpoint(failure.label, label_)) return;
    if (const Use<Counter>& counter = counter_of(failure.label)) counter->note_error_entry();
  }

  // These two need an endpoint that has them bound.
  CompletionQueue& transmit_queue() const { return *transmit_.queue.get(); }
  AddressVector& peers() const { return *peers_.get(); }

 private:
  static constexpr std::uint64_t kStrongerThanInject =
      FI_TRANSMIT_COMPLETE | FI_DELIVERY_COMPLETE | FI_MATCH_COMPLETE | FI_COMMIT_COMPLETE;

  /// Transmitting or receiving.
  struct Side {
    Use<CompletionQueue> queue;
    bool selective = false;
    std::uint64_t default_flags = 0;

    bool is_quiet(std::uint64_t flags) const { return selective && (flags & FI_COMPLETION) == 0; }
  };

  template <class T>
  static auto native_of(const Use<T>& bound) -> decltype(&bound->native()) {
    return bound ? &bound->native() : nullptr;
  }

  bool has_excess_copies() const {
    return serves_mpi() && (caps_ & FI_TAGGED) != 0 && !domain_->client().injects_may_wait;
  }
  const Use<Counter>& counter_of(std::uint32_t kind) const {
    if ((kind & (FI_SEND | FI_RECV)) != 0) return (kind & FI_SEND) != 0 ? sends_ : receives_;
    return (kind & FI_READ) != 0 ? reads_ : writes_;
  }

  void bind_queue(CompletionQueue& queue, std::uint64_t flags);
  void bind_counter(Counter& counter, std::uint64_t flags);
  void enable();
  Side& side_named_by(std::uint64_t flags);

  ssize_t cancel(void* context);
  int get_option(int level, int name, void* value, std::size_t* size);
  int set_option(int level, int name, const void* value, std::size_t size);
  int get_name(void* name, std::size_t* size);
  int set_name(void* name, std::size_t size);

  static fi_ops_ep table;
  static fi_ops_cm naming_table;

  Use<Domain> domain_;
  Use<AddressVector> peers_;
  Side transmit_, receive_;
  Use<Counter> sends_, receives_, reads_, writes_, remote_reads_, remote_writes_;
  std::uint64_t caps_;
  ExcessCopies excess_copies_;
  sennit::Endpoint native_;
  ProbedPeers probed_;
  std::uint32_t label_;
  std::size_t multi_min_free_;
  bool directed_receives_;
  bool buffers_sends_;
  bool enabled_ = false;
  std::optional<AnnouncedRank> announced_;
  std::optional<MemoryRegion> finalizing_;
  std::optional<AddressVector::Reader> receive_reader_, transmit_reader_;
  std::atomic_flag finished_;
};

}  // namespace sennit::plugin
