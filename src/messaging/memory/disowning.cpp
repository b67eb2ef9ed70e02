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

}  // namespace

void Disowning::disown(AddressRange gone) {
  receives_.all().for_each([&](Receive& receive) {
    if (!receive.disowned && reaches(gone, receive.buffer)) disown(receive);
  });
  requests_.all().for_each([&](Request& request) {
    if (request.disowned) return;
    if (request.operation == Operation::atomic) {
      const auto result_at = [&](std::uint64_t offset) { return Initiator::result_at(request, offset); };
      if (request.result == nullptr || !reaches(gone, request.size(), result_at)) return;
      request.result = substitute(request.size());
      request.disowned = true;
    } else if (reaches(gone, request.buffer)) {
      request.operation == Operation::read ? redirect(request.buffer) : disown_source(request);
      request.disowned = true;
    }
  });
}

void Disowning::disown(Receive& receive) {
  if (receive.outstanding != 0) redirect(receive.buffer);
  receive.disowned = true;
  if (!receive.accepting) return;
  PeerState* source = peer_states_.find(receive.pattern.source);
  receives_.fail(receive, Errc::canceled);
  if (source != nullptr) peer_states_.tidy(*source);
}

// An orphan's session has ended, and only a device may still have its bytes.
void Disowning::disown_source(Request& request) {
  if (request.stage == Stage::orphaned) return;
  const bool is_announced = request.stage == Stage::announced || request.stage == Stage::held;
  const bool has_left = request.stage == Stage::awaiting || (is_announced && request.moved == request.until);
  if (!has_left) return peer_states_.abort(request.peer, Errc::canceled);
  if (request.loans != 0) peer_states_.loan_lost(request.peer, make_loan(Lender::request, request.id));
}

std::byte* Disowning::substitute(std::size_t size_bytes) {
  return substitutes_.emplace_back(std::make_unique_for_overwrite<std::byte[]>(size_bytes)).get();
}

void Disowning::redirect(Buffer& buffer) {
  const Buffer replacement{substitute(buffer.size), buffer.size};
  buffers_.release(std::exchange(buffer, replacement));
}

}  // namespace sennit::messaging
