#include "messaging/rma/responder.hpp"

#include <array>

#include "messaging/rma/atomics.hpp"

namespace sennit::messaging {
namespace {

std::size_t vector_bytes(const AtomicFields& atomic) { return atomic.count * size_of(atomic.type); }

Accumulator::Target target_of(const Region& region, const IncomingRma& write) {
  return {region, write.access.offset, write.strides ? &*write.strides : nullptr};
}

Errc check(const Region& region, const RmaFields& access, const AtomicFields& atomic) {
  const Rights rights = !takes_operand(atomic.op) ? Rights::read : atomic.fetch ? Rights::read_write : Rights::write;
  const Errc flaw = region.check(access.offset, vector_bytes(atomic), rights);
  if (flaw != Errc::ok) return flaw;
  return region.is_aligned(access.offset, vector_bytes(atomic), size_of(atomic.type)) ? Errc::ok : Errc::misaligned;
}

}  // namespace

inline Errc Responder::refusal_of(const RmaFields& access, const Region* region) const {
  if (region == nullptr) return regions_.refusal_of(access.key);
  if (access.if_key_is_chosen == Errc::ok || !region->key_is_chosen) return Errc::ok;
  return access.if_key_is_chosen == Errc::peer_restarted ? Errc::peer_restarted : Errc::ambiguous_restart;
}

bool Responder::read_arrived(PeerState& peer_state, const RmaFields& access, std::uint64_t size, bool is_strided) {
  if (!admits(peer_state, 1)) return false;
  if (!is_strided) {
    serve_read(peer_state, access, size, nullptr);
    return true;
  }
  IncomingRma* read = begin(peer_state, access, size);
  if (read != nullptr) read->strides_due = IncomingRma::StridesDue::for_read;
  return read != nullptr;
}

void Responder::serve_read(PeerState& peer_state, const RmaFields& access, std::uint64_t size, const Strides* strides) {
  const Region* region = regions_.find(access.key);
  if (const Errc refusal = refusal_of(access, region); refusal != Errc::ok)
    return refuse(peer_state, access.id, refusal);
  // A sparse region is probed only as the reply leaves, since a whole window of long reads can arrive at once.
  const Errc flaw = strides ? region->check(access.offset, *strides, Rights::read)
                            : region->check_range(access.offset, size, Rights::read);
  if (flaw != Errc::ok) {
    refuse(peer_state, access.id, flaw);
  } else if (size == 0) {
    control_messages_.answer(peer_state, Done{access.id});
    sink_.accessed(RemoteAccess::read, nullptr);
  } else {
    replies_.add_read(peer_state, access, size, region->serial, strides);
  }
}

bool Responder::write_arrived(PeerState& peer_state, const RmaFields& access, std::uint64_t size,
                              std::optional<std::uint64_t> data, const std::optional<AccumulateFields>& accumulation,
                              bool is_strided) {
  if (accumulation && check_accumulate(accumulation->op, accumulation->type, size) != Errc::ok) return false;
  if (!admits(peer_state, 1)) return false;
  IncomingRma* write = begin(peer_state, access, size);
  if (write == nullptr) return false;
  write->data = data;
  if (accumulation) write->accumulator.emplace(*accumulation);
  if (is_strided) {
    write->strides_due = IncomingRma::StridesDue::for_write;
  } else {
    start_write(peer_state, *write);
  }
  return true;
}

bool Responder::strides_arrived(PeerState& peer_state, const Strides& strides) {
  using enum IncomingRma::StridesDue;
  IncomingRma* incoming = peer_state.incoming;
  if (incoming == nullptr || incoming->strides_due == no || strides.size_bytes() != incoming->size ||
      incoming->size == 0)
    return false;
  if (std::exchange(incoming->strides_due, no) == for_read) {
    serve_read(peer_state, incoming->access, incoming->size, &strides);
    end(peer_state);
  } else {
    incoming->strides = strides;
    start_write(peer_state, *incoming);
  }
  return true;
}

void Responder::start_write(PeerState& peer_state, IncomingRma& write) {
  const RmaFields& access = write.access;
  const Region* region = regions_.find(access.key);
  const auto flaw = [&] {
    if (const Errc refusal = refusal_of(access, region); refusal != Errc::ok) return refusal;
    const Errc found = write.strides ? region->check(access.offset, *write.strides, Rights::write)
                                     : region->check(access.offset, write.size, Rights::write);
    if (found != Errc::ok) return found;
    if ((write.data && replies_.answers().has_evaded_window(peer_state.peer)) ||
        (is_staged(peer_state) && !buffers_.prepare_staging()))
      return Errc::out_of_resources;
    return write.accumulator ? write.accumulator->begin(regions_, target_of(*region, write), write.size) : Errc::ok;
  };
  if (goes_on(peer_state)) write.status = flaw();
  write.serial = region ? region->serial : 0;
  if (write.size == 0) landed(peer_state, 0);
}

bool Responder::atomic_arrived(PeerState& peer_state, const RmaFields& access, const AtomicFields& atomic) {
  if (check_atomic(atomic.op, atomic.type, atomic.count, atomic.fetch) != Errc::ok) return false;
  if (!admits(peer_state, window_cost(atomic.fetch ? vector_bytes(atomic) : 0))) return false;
  const std::size_t size = vector_bytes(atomic) * (takes_operand(atomic.op) + takes_compare(atomic.op));
  IncomingRma* incoming = begin(peer_state, access, size);
  if (incoming == nullptr) return false;
  incoming->atomic = atomic;
  if (regions_.suspended()) bytes_lost(peer_state);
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
    incoming.strides_due = IncomingRma::StridesDue::no;
    incoming.strides.reset();
    incoming.accumulator.reset();
    incoming.operands = {};
    incoming.status = with_lost_bytes_.contains(peer_state.peer) ? Errc::canceled : Errc::ok;
  } else {
    peer_states_.abort(peer_state.peer, Errc::out_of_resources);
  }
  return peer_state.incoming;
}

bool Responder::goes_on(const PeerState& peer_state) {
  if (regions_.suspended()) bytes_lost(peer_state);
  return peer_state.incoming->status.ok();
}

void Responder::place(const PeerState& peer_state, ConstBytes bytes) {
  IncomingRma& write = *peer_state.incoming;
  if (!goes_on(peer_state)) return;
  const Region* region = regions_.find(write.access.key, write.serial);
  if (region == nullptr) return (void)cut_short(write, regions_.refusal_of(write.access.key));
  if (write.accumulator) {
    const Errc flaw = write.accumulator->apply(regions_, target_of(*region, write), write.arrived, bytes);
    if (flaw != Errc::ok) cut_short(write, flaw);
  } else if (write.strides) {
    write.strides->scatter(region->at(write.access.offset).data(), write.arrived, bytes);
  }
}

Bytes Responder::landing(const PeerState& peer_state) {
  IncomingRma& incoming = *peer_state.incoming;
  if (!goes_on(peer_state)) return {};
  if (incoming.atomic) return incoming.operands.at(incoming.arrived);
  const Region* region = regions_.find(incoming.access.key, incoming.serial);
  if (region == nullptr) return cut_short(incoming, regions_.refusal_of(incoming.access.key));
  if (incoming.strides) [[unlikely]] {
    return run_at(region->at(incoming.access.offset).data(), *incoming.strides, incoming.arrived);
  }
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
  if (regions_.has_lost_regions() && regions_.find(incoming.access.key) == nullptr &&
      (incoming.atomic || !incoming.status.ok())) [[unlikely]] {
    // An exit has stopped it, so what is ordered after it must not arrive. Both codes tell the initiator so.
    with_lost_bytes_.insert(peer_state.peer);
    const bool is_in_job = regions_.refusal_of(incoming.access.key) == Errc::revoked;
    incoming.status = {is_in_job ? ClosedKeys::kRevokedByExit : Errc::canceled,
                       incoming.atomic ? Outcome::did_not_happen : incoming.status.outcome()};
  }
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
  if (write.data) {
    replies_.answers().confirm_write_with_data(peer_state, write.access.id);
  } else {
    control_messages_.answer(peer_state, Done{write.access.id});
  }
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
  const Errc refusal = refusal_of(access, region),
             flaw = refusal == Errc::ok ? check(*region, access, atomic) : refusal;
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
  region->for_each_piece(access.offset, size, [&](Bytes piece, std::size_t at) {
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
  replies_.answers().refuse(peer_state, id, status);
}

void Responder::end(PeerState& peer_state) {
  buffers_.release(peer_state.incoming->operands);
  incoming_.give_back(*std::exchange(peer_state.incoming, nullptr));
}

void Responder::session_ended(PeerState& peer_state) {
  if (peer_state.incoming) end(peer_state);
  replies_.drop_all(peer_state);
  forget_peer(peer_state.peer);
}

}  // namespace sennit::messaging
