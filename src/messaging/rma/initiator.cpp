#include "messaging/rma/initiator.hpp"

#include <array>

#include "base/assert.hpp"
#include "base/memory_range.hpp"
#include "messaging/rma/atomics.hpp"
#include "messaging/rma/closed_keys.hpp"
#include "sennit/limits.hpp"

namespace sennit::messaging {
namespace {

void aim(Request& request, RemoteAddress address, Errc if_key_is_chosen) {
  request.if_key_is_chosen = if_key_is_chosen;
  request.tag = static_cast<Tag>(address.key);
  request.offset = address.offset;
  request.until = request.operation == Operation::read ? 0 : request.buffer.size;
}

bool fetches(const Request& request) { return request.operation == Operation::atomic && request.result; }

/// How many bytes the target sends back for this read or atomic.
std::uint64_t reply_size(const Request& request) {
  return request.operation == Operation::read || fetches(request) ? request.size() : 0;
}

bool reads_bytes(const Request& request) { return request.operation == Operation::read && request.buffer.size != 0; }

std::uint32_t cost_of(const Request& request) { return window_cost(fetches(request) ? request.size() : 0); }

bool owes_strides(const Request& request) { return request.terms != nullptr && request.terms->strides; }

Requests::Draft draft_of_write(PeerIndex to, const ConstIoVec& data, const SendOptions& options, bool injected) {
  return {.operation = Operation::write,
          .peer = to,
          .pieces = data.pieces(),
          .options = options,
          .copy = injected || options.copy,
          .injected = injected,
          .strides = data.strides()};
}

std::size_t attach_next(Request& request, std::size_t room, OutRecord& record) {
  const std::size_t size = Requests::next_size(request, request.until, room);
  Requests::attach(request, size, record);
  return size;
}

}  // namespace

Status Initiator::read(PeerIndex from, RemoteAddress source, const IoVec& buffer, const SendOptions& options) {
  if (buffer.pieces().size() > Limits::pieces) return Errc::too_large;
  std::array<ConstBytes, Limits::pieces> pieces;
  std::ranges::copy(buffer.pieces(), pieces.begin());
  return post({.operation = Operation::read,
               .peer = from,
               .pieces = std::span(pieces).first(buffer.pieces().size()),
               .options = options,
               .strides = buffer.strides()},
              source, buffer.size_bytes());
}

Status Initiator::write(PeerIndex to, RemoteAddress target, const ConstIoVec& data, const SendOptions& options,
                        bool injected) {
  return post(draft_of_write(to, data, options, injected), target, data.size_bytes());
}

Status Initiator::accumulate(PeerIndex to, RemoteAddress target, const ConstIoVec& data, const Accumulation& how,
                             const SendOptions& options, std::uint64_t digest) {
  if (!how.type) return Errc::invalid_argument;
  const std::size_t size = data.size_bytes();
  if (const Errc flaw = check_accumulate(how.op, *how.type, size); flaw != Errc::ok) return flaw;
  // Refused at once, so that the program learns it on its first run, and not after its first failure.
  if (how.once && !how.digest && !how.values_may_differ) return Errc::values_differ;
  if (how.digest && !how.once) return Errc::invalid_argument;
  const auto word = [](const std::optional<RemoteAddress>& place) {
    return place ? AccumulateFields::Word{place->key, place->offset} : AccumulateFields::Word{};
  };
  return post(draft_of_write(to, data, options, false), target, size,
              AccumulateFields{how.op, *how.type, how.once.has_value(), word(how.once), word(how.digest), digest});
}

Status Initiator::post(const Requests::Draft& draft, RemoteAddress address, std::size_t size,
                       const std::optional<AccumulateFields>& accumulation) {
  const Strides* const strides = draft.options.remote_strides;
  if (strides != nullptr && strides->size_bytes() != size) return Errc::invalid_argument;
  const bool is_strided = strides != nullptr && !strides->levels().empty();
  std::byte* block = nullptr;
  if (is_strided || accumulation) {
    block = buffers_.take(sizeof(AccessTerms));
    if (block == nullptr) return Errc::out_of_resources;
  }
  const Status status = requests_.post(draft, [&](Request& request) {
    aim(request, address, if_key_is_chosen_);
    if (block)
      request.terms = new (block) AccessTerms{accumulation, is_strided ? std::optional(*strides) : std::nullopt};
  });
  if (block != nullptr && !status.ok()) buffers_.give_back(block, sizeof(AccessTerms));
  return status;
}

Status Initiator::atomic(PeerIndex to, RemoteAddress target, const Atomic& atomic, const SendOptions& options,
                         bool injected) {
  const std::span<const Bytes> scattered = atomic.result_pieces;
  const bool fetch = atomic.result != nullptr || !scattered.empty();
  if (const Errc flaw = check_atomic(atomic.op, atomic.type, atomic.count, fetch); flaw != Errc::ok) return flaw;
  if ((takes_operand(atomic.op) && !atomic.operand) || (takes_compare(atomic.op) && !atomic.compare) ||
      (injected && fetch) || options.remote_strides != nullptr) {
    return Errc::invalid_argument;
  }
  if (scattered.size() > Limits::pieces) return Errc::too_large;
  if (!scattered.empty() && (atomic.result != nullptr || has_impossible_piece(scattered) ||
                             IoVec(scattered).size_bytes() < atomic.count * size_of(atomic.type))) {
    return Errc::invalid_argument;
  }
  const auto values = [&](const void* first, bool taken) {
    return ConstBytes(static_cast<const std::byte*>(first), taken ? atomic.count * size_of(atomic.type) : 0);
  };
  const std::array pieces{values(atomic.operand, takes_operand(atomic.op)),
                          values(atomic.compare, takes_compare(atomic.op)), ConstBytes(std::as_bytes(scattered))};
  return requests_.post({Operation::atomic, to, pieces, options, true, injected}, [&](Request& request) {
    aim(request, target, if_key_is_chosen_);
    request.op = atomic.op;
    request.type = atomic.type;
    request.count = static_cast<std::uint16_t>(atomic.count);
    request.until -= scattered.size_bytes();
    request.result = scattered.empty() ? static_cast<std::byte*>(atomic.result) : request.buffer.data + request.until;
  });
}

Status Initiator::ping(PeerIndex peer, Ping purpose) {
  const SendOptions options;
  return requests_.post({.operation = Operation::read, .peer = peer, .pieces = {}, .options = options, .ping = purpose},
                        [](Request& request) { aim(request, {.key = RegionKey{0}, .offset = UINT64_MAX}, Errc::ok); });
}

void Initiator::keep_from_chosen_keys(PeerState& peer_state) {
  for (const Stage stage : {Stage::rma, Stage::fenced}) {
    for (Request* each = peer_state.requests[stage].front(); each != nullptr; each = each->hook.next)
      each->if_key_is_chosen = Errc::peer_restarted;
  }
}

Request* Initiator::sendable(const PeerState& peer_state) {
  Request* request = peer_state.requests[Stage::rma].front();
  if (request == nullptr || request->handed) return request;
  if (peer_state.requests.reads_under_way != 0 && fetches(*request)) return nullptr;
  return peer_state.window_used + cost_of(*request) <= kRmaWindow ? request : nullptr;
}

std::uint32_t Initiator::next_read_bytes(const PeerState& peer_state) {
  const Request* request = sendable(peer_state);
  if (request == nullptr || request->operation != Operation::read) return 0;
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(request->buffer.size, UINT32_MAX));
}

bool Initiator::next_record(PeerState& peer_state, std::size_t room, OutRecord& record) {
  Request* request = sendable(peer_state);
  if (request == nullptr || (room == 0 && request->until - request->moved > kInlineBytes)) return false;
  if (request->handed) {
    begin_header(record, RecordKind::rma_more);
  } else {
    write_fields(*request, record);
    peer_state.window_used += cost_of(*request);
    peer_state.requests.reads_under_way += reads_bytes(*request) ? 1 : 0;
  }
  if (request->terms != nullptr && (!request->handed || owes_strides(*request))) [[unlikely]] {
    write_terms(*request, record);
  } else if (request->disowned && request->operation == Operation::write) {
    peer_state.requests.rma_bytes -= Requests::withdraw(*request, request->until, record);
  } else {
    peer_state.requests.rma_bytes -= attach_next(*request, room, record);
  }
  if (request->moved == request->until && !owes_strides(*request)) {
    peer_state.requests.rma_bytes -= kTypicalHeader;
    request->moved = 0;
    Requests::move(peer_state, *request, Stage::awaiting);
  }
  return true;
}

void Initiator::write_fields(const Request& request, OutRecord& record) {
  const RmaFields access{request.id, RegionKey{request.tag}, request.offset, request.if_key_is_chosen};
  if (request.operation == Operation::atomic) {
    begin_header(record, RecordKind::atomic);
    append(record, access);
    return append(record, AtomicFields{request.op, request.type, fetches(request), request.count});
  }
  const bool write = request.operation == Operation::write;
  const bool has_data = write && request.has_data;
  begin_header(record, write ? RecordKind::write : RecordKind::read, has_data ? kHasData : 0);
  append(record, access);
  append(record, request.buffer.size);
  if (has_data) append(record, request.data);
}

// Strides do not fit behind the other fields, and so have the second record to themselves.
void Initiator::write_terms(Request& request, OutRecord& record) {
  AccessTerms& terms = *request.terms;
  if (terms.strides) record.header[0] |= std::byte{kStrided};
  if (!std::exchange(request.handed, true)) {
    if (!terms.accumulation) return;
    record.header[0] |= std::byte{kAccumulates};
    append(record, *terms.accumulation);
  } else if (const std::optional<Strides> strides = std::exchange(terms.strides, {})) {
    append(record, StridesFields{strides->run_bytes(), static_cast<std::uint8_t>(strides->levels().size())});
    for (const Dimension& level : strides->levels()) append(record, level);
  }
}

bool Initiator::answer(PeerState& peer_state, Request& request, Status status) {
  if (request.stage != Stage::awaiting || (status.ok() && reply_size(request) != 0)) return false;
  if (status == ClosedKeys::kRevokedByExit) {
    requests_.bar_fences(peer_state.peer);
    status = {Errc::revoked, status.outcome()};
  }
  finish(peer_state, request, status);
  return true;
}

bool Initiator::fetched(PeerState& peer_state, std::uint32_t id, ConstBytes result) {
  Request* request = find_replied(peer_state, id, result.size());
  if (request == nullptr || !fetches(*request) || result.size() != request->size()) return false;
  for (std::size_t done = 0; done < result.size();) {
    const Bytes piece = result_at(*request, done);
    copy_bytes(piece.data(), result.subspan(done, piece.size()));
    done += piece.size();
  }
  finish(peer_state, *request, {});
  return true;
}

Request* Initiator::find_replied(const PeerState& peer_state, std::uint32_t id, std::size_t size) const {
  Request* request = requests_.find(peer_state, id);
  if (request == nullptr || !request->is_rma() || request->stage != Stage::awaiting) return nullptr;
  return size <= reply_size(*request) - request->moved ? request : nullptr;
}

// The list of a scattered result lies, unaligned, behind the operands in the request's buffer.
Bytes Initiator::result_at(const Request& request, std::uint64_t offset) {
  const std::size_t list_bytes = request.disowned ? 0 : request.buffer.size - request.until;
  if (list_bytes == 0) return Bytes(request.result, request.size()).subspan(offset);
  std::array<Bytes, Limits::pieces> pieces;
  std::memcpy(static_cast<void*>(pieces.data()), request.result, list_bytes);
  const Bytes piece = piece_at(pieces, offset);
  return piece.first(std::min<std::uint64_t>(piece.size(), request.size() - offset));
}

Bytes Initiator::landing(const Request& request) {
  if (request.operation == Operation::read) return request.buffer.at(request.moved);
  return result_at(request, request.moved);
}

void Initiator::landed(PeerState& peer_state, Request& request, std::size_t size) {
  request.moved += size;
  SENNIT_ASSERT(request.moved <= request.size());
  if (request.moved == request.size()) finish(peer_state, request, {});
}

void Initiator::finish(PeerState& peer_state, Request& request, Status status) {
  SENNIT_ASSERT(request.stage == Stage::awaiting && cost_of(request) <= peer_state.window_used);
  if (request.disowned && request.operation == Operation::write && !status.ok())
    status = {Errc::canceled, status.outcome()};
  if (status == Errc::canceled) requests_.bar_fences(peer_state.peer);
  if (request.disowned && status.ok() && reply_size(request) != 0) status = {Errc::canceled, Outcome::happened};
  const bool was_blocked = !sendable(peer_state);
  peer_state.window_used -= cost_of(request);
  peer_state.requests.reads_under_way -= reads_bytes(request) ? 1 : 0;
  if (was_blocked && sendable(peer_state)) {
    ++statistics_.rma_window_reopened;
    peer_states_.request_send(peer_state);
  }
  requests_.answer(peer_state, request, status);
}

}  // namespace sennit::messaging
