#include "messaging/rma/responder.hpp"

#include <array>

#include "messaging/rma/atomics.hpp"

namespace sennit::messaging {
namespace {

std::size_t vector_bytes(const AtomicFields& atomic) { return atomic.count * size_of(atomic.type); }

/// Calls `visit(piece, bytes_before_it)` for each contiguous part of a range that is within bounds.
template <class Visit>
void for_each_piece(const Region& region, std::uint64_t offset, std::size_t size, Visit visit) {
  for (std::size_t done = 0; done < size;) {
    Bytes piece = region.at(offset + done);
    piece = piece.first(std::min(piece.size(), size - done));
    visit(piece, done);
    done += piece.size();
  }
}

Errc check(const Region& region, const RmaFields& access, const AtomicFields& atomic) {
  const Rights rights = !takes_operand(atomic.op) ? Rights::read : atomic.fetch ? Rights::read_write : Rights::write;
  Errc flaw = region.check(access.offset, vector_bytes(atomic), rights);
  if (flaw != Errc::ok) return flaw;
  for_each_piece(region, access.offset, vector_bytes(atomic), [&](Bytes piece, std::size_t) {
    const std::uintptr_t both_ends = reinterpret_cast<std::uintptr_t>(piece.data()) | piece.size();
    if ((both_ends & (size_of(atomic.type) - 1)) != 0) flaw = Errc::misaligned;
  });
  return flaw;
}

}  // namespace

bool Responder::read_arrived(PeerState& peer_state, const RmaFields& access, std::uint64_t size) {
  if (!admits(peer_state, 1)) return false;
  const Region* region = regions_.find(access.key);
  // A sparse region is probed only as the reply leaves, since a whole window of long reads can arrive at once.
  const Errc flaw = region ? region->check_range(access.offset, size, Rights::read) : regions_.refusal_of(access.key);
  if (flaw != Errc::ok) {
    refuse(peer_state, access.id, flaw);
  } else if (size == 0) {
    control_messages_.answer(peer_state, Done{access.id});
    sink_.accessed(RemoteAccess::read, nullptr);
  } else {
    replies_.add_read(peer_state, access, size, region->serial);
  }
  return true;
}

bool Responder::write_arrived(PeerState& peer_state, const RmaFields& access, std::uint64_t size,
                              std::optional<std::uint64_t> data) {
  if (!admits(peer_state, 1)) return false;
  IncomingRma* write = begin(peer_state, access, size);
  if (write == nullptr) return false;
  const Region* region = regions_.find(access.key);
  if (write->status.ok())
    write->status = region ? region->check(access.offset, size, Rights::write) : regions_.refusal_of(access.key);
  if (data && write->status.ok() && sink_.completions_piled_up()) write->status = Errc::out_of_resources;
  write->serial = region ? region->serial : 0;
  write->data = data;
  if (size == 0) landed(peer_state, 0);
  return true;
}

bool Responder::atomic_arrived(PeerState& peer_state, const RmaFields& access, const AtomicFields& atomic) {
  if (check_atomic(atomic.op, atomic.type, atomic.count, atomic.fetch) != Errc::ok) return false;
  if (!admits(peer_state, window_cost(atomic.fetch ? vector_bytes(atomic) : 0))) return false;
  const std::size_t size = vector_bytes(atomic) * (takes_operand(atomic.op) + takes_compare(atomic.op));
  IncomingRma* incoming = begin(peer_state, access, size);
  if (incoming == nullptr) return false;
  incoming->atomic = atomic;
  if (!buffers_.allocate(incoming->operands, size)) incoming->status = Errc::out_of_resources;
  if (size == 0) landed(peer_state, 0);
  return true;
}

IncomingRma* Responder::begin(PeerState& peer_state, const RmaFields& access, std::uint64_t size) {
  peer_state.incoming = incoming_.take();
  if (peer_state.incoming) {
    IncomingRma& incoming = *peer_state.incoming;
    incoming.access = access;
    incoming.size = size;
    incoming.arrived = 0;
    incoming.atomic.reset();
    incoming.operands = {};
    incoming.status = with_lost_bytes_.contains(peer_state.peer) ? Errc::canceled : Errc::ok;
    if (regions_.suspended()) bytes_lost(peer_state);
  } else {
    peer_states_.abort(peer_state.peer, Errc::out_of_resources);
  }
  return peer_state.incoming;
}

Bytes Responder::landing(const PeerState& peer_state) {
  IncomingRma& incoming = *peer_state.incoming;
  if (regions_.suspended()) bytes_lost(peer_state);
  if (!incoming.status.ok()) return {};
  if (incoming.atomic) return incoming.operands.at(incoming.arrived);
  const Region* region = regions_.find(incoming.access.key, incoming.serial);
  if (region == nullptr) return cut_short(incoming, regions_.refusal_of(incoming.access.key));
  const std::uint64_t offset = incoming.access.offset + incoming.arrived;
  const Bytes place = region->at(offset);
  if (region->probe == nullptr) [[likely]] {
    return place;
  }
  // The first stretch was probed when the write arrived, and each later one is probed as the write reaches it.
  const std::uint64_t into_stretch = incoming.arrived % Region::kLongestProbe;
  if (into_stretch == 0 && incoming.arrived != 0) {
    const Errc flaw = region->check(offset, incoming.size - incoming.arrived, Rights::write);
    if (flaw != Errc::ok) return cut_short(incoming, flaw);
  }
  return place.first(std::min<std::uint64_t>(place.size(), Region::kLongestProbe - into_stretch));
}

Bytes Responder::cut_short(IncomingRma& write, Errc reason) {
  ++statistics_.rma_cut_short;
  write.status = {reason, write.arrived == 0 ? Outcome::did_not_happen : Outcome::may_have_happened};
  return {};
}

void Responder::bytes_lost(const PeerState& peer_state) {
  with_lost_bytes_.insert(peer_state.peer);
  if (peer_state.incoming->status.ok()) cut_short(*peer_state.incoming, Errc::canceled);
}

void Responder::landed(PeerState& peer_state, std::size_t size) {
  IncomingRma& incoming = *peer_state.incoming;
  incoming.arrived += size;
  if (incoming.arrived < incoming.size) return;
  if (!incoming.status.ok()) {
    refuse(peer_state, incoming.access.id, incoming.status);
  } else if (incoming.atomic) {
    finish_atomic(peer_state, incoming);
  } else {
    finish_write(peer_state, incoming);
  }
  end(peer_state);
}

void Responder::finish_write(PeerState& peer_state, const IncomingRma& write) {
  const Region* region = regions_.find(write.access.key, write.serial);
  control_messages_.answer(peer_state, Done{write.access.id});
  sink_.accessed(RemoteAccess::write, region ? region->write_counter : nullptr);
  if (!write.data) return;
  Completion completion{
      .data = *write.data, .size = write.size, .operation = Operation::remote_write, .has_data = true};
  completions_.report(completion, peer_state.peer, nullptr, false);
}

void Responder::finish_atomic(PeerState& peer_state, const IncomingRma& incoming) {
  const RmaFields& access = incoming.access;
  const AtomicFields& atomic = *incoming.atomic;
  const Region* region = regions_.find(access.key);
  const Errc flaw = region ? check(*region, access, atomic) : regions_.refusal_of(access.key);
  if (flaw != Errc::ok) return refuse(peer_state, access.id, flaw);

  // Room for the result is found first: once applied, an atomic must not be reported as not having happened.
  const std::size_t size = vector_bytes(atomic);
  std::array<std::byte, kInlineBytes> short_result;
  std::byte* result = atomic.fetch ? short_result.data() : nullptr;
  if (result && size > kInlineBytes) {
    result = replies_.add_result(peer_state, access.id, size);
    if (result == nullptr) return refuse(peer_state, access.id, Errc::out_of_resources);
  }
  const std::byte* operands = incoming.operands.data;
  for_each_piece(*region, access.offset, size, [&](Bytes piece, std::size_t at) {
    apply_atomic(atomic.op, atomic.type, piece, takes_operand(atomic.op) ? operands + at : nullptr,
                 takes_compare(atomic.op) ? operands + size + at : nullptr, result ? result + at : nullptr);
  });

  if (result == nullptr) {
    control_messages_.answer(peer_state, Done{access.id});
  } else if (size <= kInlineBytes) {
    control_messages_.answer(peer_state, Fetched{access.id, static_cast<std::uint8_t>(size)}, {result, size});
  }
  sink_.accessed(atomic.fetch ? RemoteAccess::read : RemoteAccess::write,
                 takes_operand(atomic.op) ? region->write_counter : nullptr);
}

void Responder::refuse(PeerState& peer_state, std::uint32_t id, Status status) {
  ++statistics_.rma_refused;
  control_messages_.answer(peer_state, Failed{id, status.code(), status.outcome()});
}

void Responder::end(PeerState& peer_state) {
  buffers_.release(peer_state.incoming->operands);
  incoming_.give_back(*std::exchange(peer_state.incoming, nullptr));
}

void Responder::session_ended(PeerState& peer_state) {
  if (peer_state.incoming) end(peer_state);
  replies_.drop_all(peer_state);
  forget_lost_bytes(peer_state.peer);
}

}  // namespace sennit::messaging
