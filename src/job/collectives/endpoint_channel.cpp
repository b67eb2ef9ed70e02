#include "job/collectives/endpoint_channel.hpp"

#include "base/clock.hpp"
#include "base/secret.hpp"
#include "fabric/objects/access.hpp"
#include "fabric/objects/endpoint_state.hpp"
#include "fabric/progress/spin_policy.hpp"

namespace sennit::collectives {
namespace {

// A rank that has restarted sends notices from an address that nobody has listed yet. To be answered it must be listed,
// and then no longer counts against `Settings::unlisted_peers`.
constexpr std::size_t kMostStrangers = 1 << 16;
// Nothing reads the endpoint meanwhile. And once a rank is this late, messages add little to the time of the call.
constexpr Duration kLongestSpin = std::chrono::microseconds(50);
constexpr std::uint32_t kTurnsPerClockRead = 32;

}  // namespace

Status EndpointChannel::post(const Transfer& transfer) try {
  if (endpoint_ == nullptr) return Errc::closed;
  const Peer peer = transfer.peer != nullptr ? peers_.insert(*transfer.peer) : kAnyPeer;
  Counter* const counter = transfer.background ? &background_ : nullptr;
  if (transfer.kind == Transfer::Kind::inject || transfer.kind == Transfer::Kind::buffered)
    may_hold_sends_ = may_hold_sends_ || !shares_memory_with(peer);
  switch (transfer.kind) {
    case Transfer::Kind::inject:
      return endpoint_->inject(peer, transfer.tag, transfer.bytes, {.data = transfer.data});
    case Transfer::Kind::buffered:
      has_buffered_ = true;
      [[fallthrough]];
    case Transfer::Kind::send:
      return endpoint_->send(peer, transfer.tag, transfer.bytes,
                             {.context = transfer.listener,
                              .data = transfer.data,
                              .counter = counter,
                              .label = transfer.label,
                              .buffered = transfer.kind == Transfer::Kind::buffered});
    case Transfer::Kind::watch:
      return endpoint_->watch(peer, {.context = transfer.listener, .counter = counter, .label = transfer.label});
    case Transfer::Kind::receive:
      break;
  }
  return endpoint_->receive(
      peer, transfer.tag, transfer.bytes,
      {.context = transfer.listener, .ignore = transfer.ignore, .counter = counter, .label = transfer.label});
} catch (const Error& error) {
  return error.code();
}

void EndpointChannel::give_up(const Address& peer) {
  if (endpoint_ == nullptr) return;
  if (const std::optional<Peer> number = peers_.find(peer)) endpoint_->give_up(*number);
}

std::optional<Address> EndpointChannel::sender_of(const Completion& received) try {
  if (endpoint_ == nullptr) return std::nullopt;
  if (received.address == Address{}) return peers_.address_of(received.peer);
  if (!peers_.find(received.address)) {
    if (strangers_ == kMostStrangers) return std::nullopt;
    peers_.insert(received.address);
    ++strangers_;
  }
  return received.address;
} catch (const Error&) {
  throw std::bad_alloc();
}

bool EndpointChannel::shares_memory_with(Peer peer) {
  const auto number = static_cast<std::size_t>(peer);
  if (number >= shares_memory_.size()) shares_memory_.resize(number + 1);
  if (!shares_memory_[number]) shares_memory_[number] = endpoint_->route(peer) == "shm";
  return *shares_memory_[number];
}

std::optional<std::uint64_t> EndpointChannel::last_words_of(const Address& peer) try {
  return endpoint_ != nullptr ? endpoint_->last_words_of(peers_.insert(peer)) : std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

std::optional<std::uint64_t> EndpointChannel::words_left_at(const Address& address) {
  return endpoint_ != nullptr ? fabric::Access::state(*endpoint_)->words_left_at(address) : std::nullopt;
}

Duration EndpointChannel::silence_of(const Address& peer) try {
  return endpoint_ != nullptr ? endpoint_->silence_of(peers_.insert(peer)) : Duration::zero();
} catch (const Error&) {
  return Duration::zero();
}

Duration EndpointChannel::press_machine_of(const Address& peer) {
  return endpoint_ != nullptr ? fabric::Access::state(*endpoint_)->press_machine_of(peer) : Duration::zero();
}

Time EndpointChannel::last_local_proof_of(const Address& peer) {
  return endpoint_ != nullptr ? fabric::Access::state(*endpoint_)->last_local_proof_of(peer) : Time{};
}

// `Settings::bundles` must not count, since ranks may differ in it. Ranks on `tcp` reach only others on `tcp`.
bool EndpointChannel::can_bundle() const {
  return endpoint_ == nullptr || !fabric::Access::state(*endpoint_)->uses_tcp();
}

std::uint64_t EndpointChannel::draw_memory_name() { return unguessable_number(); }

std::shared_ptr<void> EndpointChannel::attach_memory(std::uint64_t name, std::size_t size_bytes,
                                                     const Address& neighbour) {
  if (!is_open() || endpoint_->route(peers_.insert(neighbour)) != "shm") return nullptr;
  return slot_memory_.attach(name, size_bytes);
}

bool EndpointChannel::is_open() const { return endpoint_ != nullptr && fabric::Access::state(*endpoint_)->is_open(); }

bool EndpointChannel::keep_spinning(Spin& spin) {
  fabric::SpinPolicy::pause();
  if (++spin.turns % kTurnsPerClockRead != 0) return true;
  const Time time = now();
  spin.until = std::min(spin.until, time + kLongestSpin);
  return time < spin.until;
}

bool EndpointChannel::recheck_buffered() {
  if (has_buffered_ && endpoint_ != nullptr) has_buffered_ = !endpoint_->flush(Duration::zero()).ok();
  return has_buffered_;
}

}  // namespace sennit::collectives
