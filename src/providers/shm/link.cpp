#include "providers/shm/link.hpp"

namespace sennit::shm {

Link::Link(PeerIndex peer, Introduction introduction, const RecordWriter::Shared& shared, Ringer& ringer)
    : peer_(peer),
      memory_(std::move(introduction)),
      ringer_(ringer),
      ours_(memory_.our_side()),
      theirs_(memory_.their_side()),
      lobby_(*memory_.lobby.as<Lobby>()),
      reader_(peer, shared.client, shared.statistics, memory_),
      writer_(peer, shared, ours_, theirs_) {
  ours_.flag.store(number(peer) % Lobby::kFlags);
}

void Link::take_notice() {
  notices_seen_ = theirs_.notices.load(std::memory_order_acquire);
  ours_.echo.store(notices_seen_, std::memory_order_relaxed);
  const Ending ending = theirs_.ending.load(std::memory_order_acquire);
  if (ending == Ending::goodbye) receive_rest();
  if (ending != Ending::none) condemn(reason_for(ending));
}

void Link::receive_rest() {
  for (std::size_t round = 0; round < kRingBytes / kCacheLine && reader_.has_frame(); ++round)
    reader_.receive(verdict_);
}

void Link::signal_if_owed() {
  if (!writer_.unread() && !peer_wants_room()) return;
  if (theirs_.polling.load() == 0) raise_flag(lobby_, theirs_.flag.load());
  wake();
}

void Link::wake() {
  std::uint64_t sleep = lobby_.sleep.load();
  if (sleep == 0) return;
  // Ring first: if we died between the two steps the other way round, no other peer would ring either.
  ringer_.ring(memory_.incarnation, memory_.doorbell_token);
  lobby_.sleep.compare_exchange_strong(sleep, 0);
}

void Link::notify() {
  ours_.notices.store(++notices_sent_);
  raise_flag(lobby_, theirs_.flag.load());
}

bool Link::probe(Time now) {
  probed_at_ = now;
  notify();
  return ringer_.ring(memory_.incarnation, memory_.doorbell_token);
}

std::optional<Time> Link::answered_probe() const {
  return theirs_.echo.load(std::memory_order_relaxed) == notices_sent_ ? std::optional(probed_at_) : std::nullopt;
}

void Link::end(Ending ending) {
  ours_.ending.store(ending);
  notify();
  wake();
}

bool Link::peer_exists() { return ringer_.exists(SocketName::doorbell(memory_.incarnation)); }

bool Link::holds_blocks() { return writer_.holds_blocks() && theirs_.ending.load() == Ending::none && peer_exists(); }

}  // namespace sennit::shm
