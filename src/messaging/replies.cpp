#include "messaging/replies.hpp"

namespace sennit::messaging {

void Replies::add_read(Link& link, const AccessFields& access, std::uint64_t size, std::uint64_t serial) {
  Reply* reply = add(link, access.id, size, {});
  if (reply == nullptr) {
    return commons_.notices.answer(link, Failed{access.id, Errc::out_of_resources, Outcome::did_not_happen});
  }
  reply->key = access.key;
  reply->serial = serial;
  reply->offset = access.offset;
}

std::byte* Replies::add_result(Link& link, std::uint32_t request, std::size_t size) {
  Buffer result;
  if (commons_.buffers.allocate(result, size) && add(link, request, size, result)) return result.data;
  commons_.buffers.release(result);
  return nullptr;
}

Reply* Replies::add(Link& link, std::uint32_t request, std::uint64_t size, const Buffer& result) {
  Reply* reply = slab_.take();
  if (reply == nullptr) return nullptr;
  *reply = {.result = result, .left = size, .request = request, .id = reply->id, .lent = true};
  link.replies.push_back(*reply);
  link.reply_cost += window_cost(result.size);
  link.owed_bytes += size;
  commons_.links.request_send(link);
  return reply;
}

bool Replies::next_record(Link& link, std::size_t room, OutRecord& record) {
  Reply* reply = link.replies.front();
  if (reply == nullptr) return false;
  const bool is_read = reply->result.size == 0;
  const Region* region = is_read ? regions_.find(reply->key, reply->serial) : nullptr;
  if (is_read && region == nullptr) {
    ++commons_.statistics.accesses_cut_short;
    commons_.notices.answer(link, Failed{reply->request, Errc::bad_key, Outcome::may_have_happened});
    unlist(link, *reply);
    if (link.notices.blocks.empty()) return false;
    commons_.notices.next_record(link, record);
    return true;
  }

  ConstBytes bytes = is_read ? region->at(reply->offset) : reply->result.at(reply->offset);
  bytes = bytes.first(std::min({bytes.size(), reply->left, room, kChunkBytes}));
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
  reply->offset += bytes.size();
  reply->left -= bytes.size();
  link.owed_bytes -= bytes.size();
  if (reply->left == 0) unlist(link, *reply);
  return true;
}

void Replies::released(std::uint32_t id) {
  if (Reply* reply = slab_.find(id)) {
    --reply->loans;
    retire_if_done(*reply);
  }
}

void Replies::drop_all(Link& link) {
  while (Reply* reply = link.replies.front()) unlist(link, *reply);
}

void Replies::unlist(Link& link, Reply& reply) {
  link.replies.remove(reply);
  link.reply_cost -= window_cost(reply.result.size);
  link.owed_bytes -= reply.left;
  retire_if_done(reply);
}

// A read is counted only now, so that an application which waits for the count may then change the memory.
void Replies::retire_if_done(Reply& reply) {
  if (reply.loans != 0 || reply.hook.linked()) return;
  if (reply.result.size == 0 && reply.left == 0) commons_.sink.accessed(RemoteAccess::read, nullptr);
  commons_.buffers.release(reply.result);
  slab_.give_back(reply);
}

}  // namespace sennit::messaging
