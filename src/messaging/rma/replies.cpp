#include "messaging/rma/replies.hpp"

#include <atomic>

#include "base/assert.hpp"

namespace sennit::messaging {

void Replies::add_read(PeerState& peer_state, const RmaFields& access, std::uint64_t size, std::uint64_t serial,
                       const Strides* strides) {
  std::byte* block = strides != nullptr && buffers_.prepare_staging() ? buffers_.take(sizeof(Strides)) : nullptr;
  Reply* reply = strides == nullptr || block != nullptr ? add(peer_state, access.id, size, {}) : nullptr;
  if (reply == nullptr) {
    if (block != nullptr) buffers_.give_back(block, sizeof(Strides));
    return control_messages_.answer(peer_state, Failed{access.id, Errc::out_of_resources, Outcome::did_not_happen});
  }
  if (block != nullptr) reply->strides = new (block) Strides(*strides);
  reply->key = access.key;
  reply->serial = serial;
  reply->offset = access.offset;
}

std::byte* Replies::add_result(PeerState& peer_state, std::uint32_t request, std::size_t size) {
  Buffer result;
  if (buffers_.allocate(result, size) && add(peer_state, request, size, result)) return result.data;
  buffers_.release(result);
  return nullptr;
}

Reply* Replies::add(PeerState& peer_state, std::uint32_t request, std::uint64_t size, const Buffer& result) {
  Reply* reply = slab_.take();
  if (reply == nullptr) return nullptr;
  *reply = {.result = result, .left = size, .peer = peer_state.peer, .request = request, .id = reply->id, .lent = true};
  peer_state.replies.push_back(*reply);
  peer_state.reply_cost += window_cost(result.size);
  peer_state.owed_bytes += size;
  peer_states_.request_send(peer_state);
  return reply;
}

bool Replies::next_record(PeerState& peer_state, std::size_t room, OutRecord& record) {
  Reply* reply = peer_state.replies.front();
  if (reply == nullptr) return false;
  const bool is_read = reply->result.size == 0;
  const Region* region = is_read ? regions_.find(reply->key, reply->serial) : nullptr;
  if (is_read && region == nullptr) return cut_short(peer_state, *reply, regions_.refusal_of(reply->key), record);

  // The region's owner may be writing on another core, so the processor too must take the reads in order.
  std::atomic_thread_fence(std::memory_order_acquire);
  const std::size_t most = std::min({reply->left, room});
  const ConstBytes bytes = is_read ? next_bytes(*region, *reply, most) : reply->result.at(reply->offset).first(most);
  if (is_read && region->probe != nullptr) [[unlikely]] {
    const Errc flaw = region->check(reply->offset, bytes.size(), Rights::read);
    if (flaw != Errc::ok) return cut_short(peer_state, *reply, flaw, record);
  }
  begin_header(record, RecordKind::reply);
  append(record, reply->request);
  if (bytes.size() <= kInlineBytes) {
    copy_bytes(record.header + record.header_size, bytes);
    record.header_size += bytes.size();
  } else {
    record.payload = bytes;
    record.loan = make_loan(Lender::reply, reply->id);
    record.changing = is_read;
    ++reply->loans;
  }
  reply->begun = true;
  if (reply->strides == nullptr) reply->offset += bytes.size();
  reply->left -= bytes.size();
  peer_state.owed_bytes -= bytes.size();
  if (reply->left == 0) unlist(peer_state, *reply);
  return true;
}

ConstBytes Replies::next_bytes(const Region& region, const Reply& read, std::size_t most) const {
  const Bytes piece = region.at(read.offset);
  if (read.strides == nullptr) return piece.first(std::min(piece.size(), most));
  StridedMemory memory{piece.data(), *read.strides, buffers_.staging()};
  const Buffer array = Buffer::of(memory);
  const std::uint64_t position = array.size - read.left;
  return array.payload(position, std::min(array.longest_payload(position), most));
}

bool Replies::cut_short(PeerState& peer_state, Reply& read, Errc reason, OutRecord& record) {
  ++statistics_.rma_cut_short;
  const Outcome outcome = read.begun ? Outcome::may_have_happened : Outcome::did_not_happen;
  answers_.refuse(peer_state, read.request, {reason, outcome});
  unlist(peer_state, read);
  if (peer_state.control_messages.blocks.empty()) return false;
  control_messages_.next_record(peer_state, record);
  return true;
}

void Replies::released(std::uint32_t id) {
  Reply* reply = slab_.find(id);
  if (reply == nullptr || --reply->loans != 0 || !reply->in_flight) return;
  in_flight_.remove(*reply);
  retire(*reply);
}

void Replies::drop_all(PeerState& peer_state) {
  while (Reply* reply = peer_state.replies.front()) unlist(peer_state, *reply);
}

void Replies::session_failed(PeerIndex peer) {
  for (Reply* reply = in_flight_.front(); reply != nullptr; reply = reply->hook.next) {
    if (reply->peer == peer) reply->lost = true;
  }
}

void Replies::unlist(PeerState& peer_state, Reply& reply) {
  SENNIT_ASSERT(reply.left <= peer_state.owed_bytes && window_cost(reply.result.size) <= peer_state.reply_cost);
  peer_state.replies.remove(reply);
  peer_state.reply_cost -= window_cost(reply.result.size);
  peer_state.owed_bytes -= reply.left;
  if (reply.loans == 0) return retire(reply);
  reply.in_flight = true;
  in_flight_.push_back(reply);
}

// A read is counted only now, so that an application which waits for the count may then leave.
void Replies::retire(Reply& reply) {
  if (reply.result.size == 0 && reply.left == 0 && !reply.lost) sink_.accessed(RemoteAccess::read, nullptr);
  buffers_.release(reply.result);
  if (reply.strides != nullptr) buffers_.give_back(reinterpret_cast<std::byte*>(reply.strides), sizeof(Strides));
  slab_.give_back(reply);
}

}  // namespace sennit::messaging
