#include "messaging/responder.hpp"

#include <array>

#include "messaging/atomics.hpp"

namespace sennit::messaging {
namespace {

Errc check(const Region* region, const AccessFields& access, std::uint64_t size, Rights rights) {
  return region ? region->check(access.offset, size, rights) : Errc::bad_key;
}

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

Errc check(const Region* region, const AccessFields& access, const AtomicFields& atomic) {
  const Rights rights = !takes_operand(atomic.op) ? Rights::read : atomic.fetch ? Rights::read_write : Rights::write;
  Errc flaw = check(region, access, vector_bytes(atomic), rights);
  if (flaw != Errc::ok) return flaw;
  for_each_piece(*region, access.offset, vector_bytes(atomic), [&](Bytes piece, std::size_t) {
    const std::uintptr_t both_ends = reinterpret_cast<std::uintptr_t>(piece.data()) | piece.size();
    if ((both_ends & (size_of(atomic.type) - 1)) != 0) flaw = Errc::misaligned;
  });
  return flaw;
}

}  // namespace

bool Responder::read_arrived(Link& link, const AccessFields& access, std::uint64_t size) {
  if (!admits(link, 1)) return false;
  const Region* region = regions_.find(access.key);
  if (const Errc flaw = check(region, access, size, Rights::read); flaw != Errc::ok) {
    refuse(link, access.id, flaw);
  } else if (size == 0) {
    commons_.notices.answer(link, Done{access.id});
    commons_.sink.accessed(RemoteAccess::read, nullptr);
  } else {
    replies_.add_read(link, access, size, region->serial);
  }
  return true;
}

bool Responder::write_arrived(Link& link, const AccessFields& access, std::uint64_t size,
                              std::optional<std::uint64_t> data) {
  if (!admits(link, 1)) return false;
  IncomingAccess* write = begin(link, access, size);
  if (write == nullptr) return false;
  const Region* region = regions_.find(access.key);
  write->status = check(region, access, size, Rights::write);
  if (data && write->status.ok() && commons_.sink.swamped()) write->status = Errc::out_of_resources;
  write->serial = region ? region->serial : 0;
  write->data = data;
  if (size == 0) landed(link, 0);
  return true;
}

bool Responder::atomic_arrived(Link& link, const AccessFields& access, const AtomicFields& atomic) {
  if (check_atomic(atomic.op, atomic.type, atomic.count, atomic.fetch) != Errc::ok) return false;
  if (!admits(link, window_cost(atomic.fetch ? vector_bytes(atomic) : 0))) return false;
  const std::size_t size = vector_bytes(atomic) * (takes_operand(atomic.op) + takes_compare(atomic.op));
  IncomingAccess* incoming = begin(link, access, size);
  if (incoming == nullptr) return false;
  incoming->atomic = atomic;
  if (!commons_.buffers.allocate(incoming->operands, size)) incoming->status = Errc::out_of_resources;
  if (size == 0) landed(link, 0);
  return true;
}

IncomingAccess* Responder::begin(Link& link, const AccessFields& access, std::uint64_t size) {
  link.incoming = incoming_.take();
  if (link.incoming) {
    IncomingAccess& incoming = *link.incoming;
    incoming.access = access;
    incoming.size = size;
    incoming.arrived = 0;
    incoming.atomic.reset();
    incoming.operands = {};
    incoming.status = {};
  } else {
    commons_.links.abort(link.peer, Errc::out_of_resources);
  }
  return link.incoming;
}

Bytes Responder::landing(const Link& link) {
  IncomingAccess& incoming = *link.incoming;
  if (!incoming.status.ok()) return {};
  if (incoming.atomic) return incoming.operands.at(incoming.arrived);
  if (const Region* region = regions_.find(incoming.access.key, incoming.serial)) {
    return region->at(incoming.access.offset + incoming.arrived);
  }
  ++commons_.statistics.accesses_cut_short;
  incoming.status = {Errc::bad_key, incoming.arrived == 0 ? Outcome::did_not_happen : Outcome::may_have_happened};
  return {};
}

void Responder::landed(Link& link, std::size_t size) {
  IncomingAccess& incoming = *link.incoming;
  incoming.arrived += size;
  if (incoming.arrived < incoming.size) return;
  if (!incoming.status.ok()) {
    refuse(link, incoming.access.id, incoming.status);
  } else if (incoming.atomic) {
    finish_atomic(link, incoming);
  } else {
    finish_write(link, incoming);
  }
  end(link);
}

void Responder::finish_write(Link& link, const IncomingAccess& write) {
  const Region* region = regions_.find(write.access.key, write.serial);
  commons_.notices.answer(link, Done{write.access.id});
  commons_.sink.accessed(RemoteAccess::write, region ? region->write_counter : nullptr);
  if (!write.data) return;
  Completion completion{
      .data = *write.data, .size = write.size, .operation = Operation::remote_write, .has_data = true};
  commons_.report(completion, link.peer, nullptr, false);
}

void Responder::finish_atomic(Link& link, const IncomingAccess& incoming) {
  const AccessFields& access = incoming.access;
  const AtomicFields& atomic = *incoming.atomic;
  const Region* region = regions_.find(access.key);
  if (const Errc flaw = check(region, access, atomic); flaw != Errc::ok) return refuse(link, access.id, flaw);

  // Room for the result is found first: once applied, an atomic must not be reported as not having happened.
  const std::size_t size = vector_bytes(atomic);
  std::array<std::byte, kInlineBytes> short_result;
  std::byte* result = atomic.fetch ? short_result.data() : nullptr;
  if (result && size > kInlineBytes) {
    result = replies_.add_result(link, access.id, size);
    if (result == nullptr) return refuse(link, access.id, Errc::out_of_resources);
  }
  const std::byte* operands = incoming.operands.data;
  for_each_piece(*region, access.offset, size, [&](Bytes piece, std::size_t at) {
    apply_atomic(atomic.op, atomic.type, piece, takes_operand(atomic.op) ? operands + at : nullptr,
                 takes_compare(atomic.op) ? operands + size + at : nullptr, result ? result + at : nullptr);
  });

  if (result == nullptr) {
    commons_.notices.answer(link, Done{access.id});
  } else if (size <= kInlineBytes) {
    commons_.notices.answer(link, Fetched{access.id, static_cast<std::uint8_t>(size)}, {result, size});
  }
  commons_.sink.accessed(atomic.fetch ? RemoteAccess::read : RemoteAccess::write,
                         takes_operand(atomic.op) ? region->write_counter : nullptr);
}

void Responder::refuse(Link& link, std::uint32_t id, Status status) {
  ++commons_.statistics.accesses_refused;
  commons_.notices.answer(link, Failed{id, status.code(), status.outcome()});
}

void Responder::end(Link& link) {
  commons_.buffers.release(link.incoming->operands);
  incoming_.give_back(*std::exchange(link.incoming, nullptr));
}

void Responder::session_ended(Link& link) {
  if (link.incoming) end(link);
  replies_.drop_all(link);
}

}  // namespace sennit::messaging
