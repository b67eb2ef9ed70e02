#include "providers/shm/session.hpp"

namespace sennit::shm {

Session::Session(PeerIndex peer, HandshakeResult result, const RecordWriter::Shared& shared, Notifier& notifier)
    : peer_(peer),
      memory_(std::move(result)),
      notifier_(notifier),
      ours_(memory_.our_side()),
      theirs_(memory_.their_side()),
      flags_(*memory_.flags.as<DoorbellFlags>()),
      writer_(peer, shared, *memory_.session_memory.as<SessionMemory>(), memory_.ours, memory_.theirs),
      reader_(peer, shared.client, shared.statistics, memory_, writer_.unconfirmed()) {}

void Session::take_notice() {
  notices_seen_ = theirs_.notices.load(std::memory_order_acquire);
  ours_.echo.store(notices_seen_, std::memory_order_relaxed);
  const Ending ending = theirs_.ending.load(std::memory_order_acquire);
  if (ending == Ending::closed || ending == Ending::left_epoch || ending == Ending::aborted) receive_rest();
  if (ending != Ending::none) abort(reason_for(ending));
  if (close_reason_ == Errc::ok && writer_.copy_on_request(ours_, memory_.our_spill())) notify();
}

void Session::receive_rest() {
  for (std::size_t round = 0; round < kLargeRingBytes / kCacheLine && reader_.has_frame(); ++round)
    reader_.receive(close_reason_);
}

void Session::signal_if_owed() {
  if (!writer_.unread() && !peer_wants_room()) return;
  if (theirs_.polling.load() == 0) flags_.flag(theirs_.flag.load()).store(1);
  wake();
}

void Session::wake() {
  std::uint64_t sleep = flags_.sleep.load();
  if (sleep == 0) return;
  // Ring first: if we died between the two steps the other way round, no other peer would ring either.
  notifier_.notify(memory_.incarnation, memory_.doorbell_token);
  flags_.sleep.compare_exchange_strong(sleep, 0);
}

void Session::post_notice() {
  ours_.notices.store(++notices_sent_);
  flags_.flag(theirs_.flag.load()).store(1);
}

void Session::notify() {
  post_notice();
  wake();
}

bool Session::probe(Time now) {
  if (answered_probe()) unanswered_since_ = now;
  probed_at_ = now;
  post_notice();
  probe_notice_ = notices_sent_;
  return notifier_.notify(memory_.incarnation, memory_.doorbell_token);
}

std::optional<Time> Session::answered_probe() const {
  const std::uint32_t echo = theirs_.echo.load(std::memory_order_relaxed);
  return echo - probe_notice_ <= notices_sent_ - probe_notice_ ? std::optional(probed_at_) : std::nullopt;
}

void Session::end(Ending ending) {
  ours_.ending.store(ending);
  notify();
}

bool Session::peer_exists() { return notifier_.exists(SocketName::doorbell(memory_.incarnation)); }

// In this order, since a peer ends its sessions before it goes.
bool Session::peer_has_crashed() {
  if (peer_exists()) return false;
  const Ending ending = theirs_.ending.load();
  return ending == Ending::none || ending == Ending::aborted;
}

bool Session::holds_blocks() {
  return writer_.holds_blocks() && theirs_.ending.load() == Ending::none && peer_exists();
}

}  // namespace sennit::shm
