#include "messaging/memory/disowning.hpp"

#include "messaging/rma/initiator.hpp"

namespace sennit::messaging {
namespace {

/// Whether any of the `size` bytes that `piece_at(offset)` gives lies in the range.
template <class PieceAt>
bool reaches(AddressRange range, std::uint64_t size, PieceAt piece_at) {
  for (std::uint64_t offset = 0; offset < size; offset += piece_at(offset).size()) {
    if (range.overlaps(piece_at(offset))) return true;
  }
  return false;
}

bool reaches(AddressRange range, const Buffer& buffer) {
  return !buffer.copy && reaches(range, buffer.size, [&](std::uint64_t offset) { return buffer.at(offset); });
}

bool reaches(AddressRange range, const Receive& receive) { return !receive.disowned && reaches(range, receive.buffer); }

bool reaches(AddressRange range, const Request& request) {
  if (request.disowned) return false;
  if (request.operation != Operation::atomic) return reaches(range, request.buffer);
  const auto result_at = [&](std::uint64_t offset) { return Initiator::result_at(request, offset); };
  return request.result != nullptr && reaches(range, request.size(), result_at);
}

}  // namespace

bool Disowning::anything_left(bool only_with_named_peers) const {
  bool any = false;
  receives_.all().for_each([&](const Receive& receive) {
    any = any || (reaches({}, receive) && !(only_with_named_peers && receive.pattern.source == kAnySource));
  });
  requests_.all().for_each([&](const Request& request) { any = any || reaches({}, request); });
  return any;
}

void Disowning::disown(AddressRange gone) {
  receives_.all().for_each([&](Receive& receive) {
    if (reaches(gone, receive)) disown(receive);
  });
  requests_.all().for_each([&](Request& request) {
    if (!reaches({}, request)) return;
    request.doubted = true;
    if (request.loans != 0 && !request.buffer.copy) peer_states_.doubt_loans(request.peer);
    if (reaches(gone, request)) disown(request);
  });
}

void Disowning::disown_doubted() {
  requests_.all().for_each([&](Request& request) {
    if (request.doubted && !request.disowned) disown(request);
  });
}

void Disowning::disown(Request& request) {
  if (request.operation == Operation::atomic) {
    request.result = substitute(request.size());
  } else if (request.operation == Operation::read) {
    redirect(request.buffer);
  } else if (request.loans != 0 && !request.buffer.is_staged() &&
             request.stage != Stage::orphaned) {  // Only a device may still have an orphan's bytes.
    peer_states_.loan_lost(request.peer, make_loan(Lender::request, request.id));
  }
  request.disowned = true;
}

void Disowning::disown(Receive& receive) {
  if (receive.outstanding != 0) redirect(receive.buffer);
  receive.disowned = true;
  if (!receive.accepting) return;
  PeerState* source = peer_states_.find(receive.pattern.source);
  receives_.fail(receive, Errc::canceled);
  if (source != nullptr) peer_states_.tidy(*source);
}

std::byte* Disowning::substitute(std::size_t size_bytes) {
  return substitutes_.emplace_back(std::make_unique_for_overwrite<std::byte[]>(size_bytes)).get();
}

void Disowning::redirect(Buffer& buffer) {
  const Buffer replacement{substitute(buffer.size), buffer.size};
  buffers_.release(std::exchange(buffer, replacement));
}

}  // namespace sennit::messaging
