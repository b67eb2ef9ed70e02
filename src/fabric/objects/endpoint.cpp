#include "sennit/endpoint.hpp"

#include "base/device_memory.hpp"
#include "fabric/objects/access.hpp"
#include "fabric/objects/endpoint_state.hpp"
#include "fabric/objects/thread_number.hpp"
#include "messaging/rma/values_digest.hpp"

namespace sennit {

using fabric::Access;
using messaging::Messenger;
using messaging::PlainSend;
using messaging::Posting;

namespace {

// A *plain* send or receive has one piece of memory, a tag, and no option that is rare. It tries the short path first.

template <class Byte>
bool is_one_piece(const BufferList<Byte>& list) {
  return list.pieces().size() == 1 && list.strides() == nullptr;
}

bool is_plain(const ConstIoVec& data, const SendOptions& options) {
  return is_one_piece(data) && options.counter == nullptr &&
         !(options.untagged | options.fence | options.more | options.buffered | options.unlimited_copy);
}

bool is_plain(const IoVec& buffer, const ReceiveOptions& options) {
  return is_one_piece(buffer) && options.counter == nullptr && !(options.untagged | options.quiet) &&
         !options.multi_min_free;
}

[[gnu::noinline, gnu::flatten, gnu::hot]] Status post_any_send(fabric::EndpointState& state, Peer to, Tag tag,
                                                               const ConstIoVec& data, const SendOptions& options,
                                                               Posting posting) {
  return state.post_locked_to(to, options, [&](Messenger& messenger, PeerIndex peer) {
    if (posting == Posting::inject || options.buffered)
      messenger.set_poster(fabric::this_thread_as_poster(state.options()));
    return messenger.send(peer, tag, data, options, posting);
  });
}

[[gnu::noinline, gnu::flatten, gnu::hot]] Status post_any_receive(fabric::EndpointState& state, Peer from, Tag tag,
                                                                  const IoVec& buffer, const ReceiveOptions& options) {
  return state.post_locked_to(from, options, [&](Messenger& messenger, PeerIndex peer) {
    return messenger.receive(peer, tag, buffer, options);
  });
}

template <PlainSend kForm>
[[gnu::noinline, gnu::flatten, gnu::hot]] Status post_send(fabric::EndpointState& state, Peer to, Tag tag,
                                                           const ConstIoVec& data, const SendOptions& options) {
  if (has_device_memory(data.pieces())) return Errc::device_memory;
  const auto try_plain = [&](Messenger& messenger, PeerIndex peer) {
    if (!is_plain(data, options)) return false;
    if (kForm == PlainSend::inject) messenger.set_poster(fabric::this_thread_as_poster(state.options()));
    if (kForm != PlainSend::inject && options.quiet != options.copy) return false;
    return messenger.send_plain<kForm>(peer, tag, data.pieces()[0], options);
  };
  return state.post_plain<true>(to, try_plain, [&] {
    return post_any_send(state, to, tag, data, options, kForm == PlainSend::inject ? Posting::inject : Posting::normal);
  });
}

}  // namespace

Endpoint::Endpoint(Domain& domain, const EndpointOptions& options)
    : state_(fabric::make_state<fabric::EndpointState>(Access::state(domain), options)) {}

Endpoint::Endpoint(Domain& domain, AddressVector& peers, CompletionQueue& queue, const EndpointOptions& options)
    : Endpoint(domain, options) {
  enable(peers, {.send_queue = &queue, .receive_queue = &queue});
}

Endpoint::Endpoint(std::shared_ptr<fabric::EndpointState> state) : state_(std::move(state)) {}

void Endpoint::enable(AddressVector& peers, const Bindings& bindings) {
  fabric::setting_up([&] { state_->enable(Access::state(peers), bindings); });
}

Endpoint::Endpoint(Endpoint&&) noexcept = default;
Endpoint& Endpoint::operator=(Endpoint&&) noexcept = default;
Endpoint::~Endpoint() = default;

Address Endpoint::address() const { return state_->address(); }

void Endpoint::count_remote_accesses(Counter* reads, Counter* writes) { state_->count_remote_accesses(reads, writes); }

Status Endpoint::send(Peer to, Tag tag, const ConstIoVec& data, const SendOptions& options) {
  return options.copy ? post_send<PlainSend::quiet_copy>(*state_, to, tag, data, options)
                      : post_send<PlainSend::signaled>(*state_, to, tag, data, options);
}

Status Endpoint::inject(Peer to, Tag tag, const ConstIoVec& data, const SendOptions& options) {
  return post_send<PlainSend::inject>(*state_, to, tag, data, options);
}

Status Endpoint::flush(Duration timeout) { return state_->flush(timeout, {}); }
Status Endpoint::flush(Duration timeout, const OnWait& on_wait) { return state_->flush(timeout, on_wait); }

[[gnu::flatten, gnu::hot]] Status Endpoint::receive(Peer from, Tag tag, const IoVec& buffer,
                                                    const ReceiveOptions& options) {
  if (has_device_memory(buffer.pieces())) return Errc::device_memory;
  const auto try_plain = [&](Messenger& messenger, PeerIndex peer) {
    return is_plain(buffer, options) && messenger.receive_plain(peer, tag, buffer.pieces()[0], options);
  };
  return state_->post_plain<false>(from, try_plain,
                                   [&] { return post_any_receive(*state_, from, tag, buffer, options); });
}

Status Endpoint::peek(Peer from, Tag tag, PeekAction action, const ReceiveOptions& options) {
  return state_->post_to(
      from, options, [&](Messenger& messenger, PeerIndex peer) { return messenger.peek(peer, tag, action, options); });
}

Status Endpoint::receive_claimed(Claim claim, const IoVec& buffer, const ReceiveOptions& options) {
  if (has_device_memory(buffer.pieces())) return Errc::device_memory;
  return state_->post(options, [&](Messenger& messenger) { return messenger.receive_claimed(claim, buffer, options); });
}

Status Endpoint::discard(Claim claim, const ReceiveOptions& options) {
  return state_->post(options, [&](Messenger& messenger) { return messenger.discard(claim, options); });
}

Status Endpoint::watch(Peer peer, const ReceiveOptions& options) {
  return state_->post_to(peer, options,
                         [&](Messenger& messenger, PeerIndex index) { return messenger.watch(index, options); });
}

bool Endpoint::cancel(void* context) { return state_->cancel(context); }

bool Endpoint::withdraw(void* context) {
  bool withdrawn = false;
  (void)state_->post(ReceiveOptions{}, [&](Messenger& messenger) {
    withdrawn = messenger.withdraw(context);
    return Status();
  });
  return withdrawn;
}

void Endpoint::cease_outlasting(void* context) {
  (void)state_->post(ReceiveOptions{}, [&](Messenger& messenger) {
    messenger.cease_outlasting(context);
    return Status();
  });
}

Status Endpoint::put_back(const Completion& received, ConstBytes bytes, Tag ignore) {
  if (is_device_memory(bytes)) return Errc::device_memory;
  return state_->put_back(received, bytes, ignore);
}

bool Endpoint::is_overtaken(void* context, const Completion& received) {
  return state_->is_overtaken(context, received);
}

Status Endpoint::read(Peer from, RemoteAddress source, const IoVec& buffer, const SendOptions& options) {
  if (has_device_memory(buffer.pieces())) return Errc::device_memory;
  return state_->post_access(from, options, [&](Messenger& messenger, PeerIndex peer) {
    return messenger.read(peer, source, buffer, options);
  });
}

Status Endpoint::write(Peer to, RemoteAddress target, const ConstIoVec& data, const SendOptions& options) {
  if (has_device_memory(data.pieces())) return Errc::device_memory;
  return state_->post_access(
      to, options, [&](Messenger& messenger, PeerIndex peer) { return messenger.write(peer, target, data, options); });
}

Status Endpoint::accumulate(Peer to, RemoteAddress target, const ConstIoVec& data, const Accumulation& how,
                            const SendOptions& options) {
  if (has_device_memory(data.pieces())) return Errc::device_memory;
  const std::uint64_t digest = messaging::digest_of(data, how);
  return state_->post_access(to, options, [&](Messenger& messenger, PeerIndex peer) {
    return messenger.accumulate(peer, target, data, how, options, digest);
  });
}

Status Endpoint::atomic(Peer to, RemoteAddress target, const Atomic& atomic, const SendOptions& options) {
  if (is_device_memory(atomic.operand) || is_device_memory(atomic.compare) || is_device_memory(atomic.result) ||
      has_device_memory(atomic.result_pieces)) {
    return Errc::device_memory;
  }
  return state_->post_access(to, options, [&](Messenger& messenger, PeerIndex peer) {
    return messenger.atomic(peer, target, atomic, options);
  });
}

std::optional<PeerEvent> Endpoint::next_event(Duration timeout) { return state_->next_event(timeout); }

int Endpoint::event_descriptor() { return state_->event_descriptor(); }

bool Endpoint::is_open() const { return state_->is_open(); }

void Endpoint::give_up(Peer peer) { state_->give_up(peer); }

std::optional<std::string> Endpoint::route(Peer peer) { return state_->route(peer); }

PeerPath Endpoint::path(Peer peer) { return state_->path(peer); }

Duration Endpoint::silence_of(Peer peer) { return state_->silence_of(peer); }

void Endpoint::leave_last_words(std::uint64_t words) {
  fabric::setting_up([&] { state_->leave_last_words(words); });
}

std::optional<std::uint64_t> Endpoint::last_words_of(Peer peer) {
  return fabric::setting_up([&] { return state_->last_words_of(peer); });
}

Statistics Endpoint::statistics() const { return state_->statistics(); }

Inspection Endpoint::inspect() const {
  return fabric::setting_up([&] { return state_->inspect(); });
}

void Endpoint::disown_buffers() { state_->disown_buffers(); }

void Endpoint::abort(Status reason) { state_->abort(reason.ok() ? Errc::closed : reason); }

std::uint64_t Endpoint::incarnation() const { return state_->incarnation(); }

void Endpoint::end_epoch(Status reason) { state_->end_epoch(reason == Errc::ok ? Errc::revoked : reason); }

Endpoint Endpoint::successor(AddressVector& peers, CompletionQueue& queue, std::uint32_t epoch) {
  return Endpoint(fabric::setting_up(
      [&] { return state_->successor(Access::state(peers), {.send_queue = &queue, .receive_queue = &queue}, epoch); }));
}

void Endpoint::count_late_failures(Counter* counter) { state_->count_late_failures(counter); }

bool Endpoint::hand_over(Sends which, Duration timeout) { return state_->hand_over(which, timeout); }

CloseReport Endpoint::close(Duration linger) { return state_->close(linger); }

}  // namespace sennit
