#include "reliable/send/send_stream.hpp"

#include "base/assert.hpp"
#include "wire/cursor.hpp"

namespace sennit::reliable {

SentRecord* SendStream::pull(TransportClient& client, PeerIndex peer, std::size_t payload_room,
                             Pool<SentRecord>& pool) {
  SentRecord& record = pool.take();
  OutRecord out{.header = &record.head[wire::kRecordPrefixBytes], .stretch = lanes::kStretch};
  if (!client.next_record(peer, payload_room, out)) {
    pool.give_back(record);
    return nullptr;
  }
  SENNIT_ASSERT(out.header_size != 0 && out.header_size <= kMaxRecordHeader && out.payload.size() <= kMaxRecordPayload);
  wire::Writer(record.head.data()).put<1>(out.header_size).put<3>(out.payload.size());
  record.head_size = static_cast<std::uint32_t>(wire::kRecordPrefixBytes + out.header_size);
  record.begin = end_;
  record.payload = out.payload;
  record.loan = out.loan;
  record.changing = out.changing;
  record.draws_response = out.draws_response;
  record.lost = record.on_lanes = false;
  records_.push_back(record);
  ++record_count_;
  if (record.changing) ++copy_count_;
  end_ = record.end();
  return &record;
}

void SendStream::lose(std::uint64_t loan) {
  for (SentRecord* record = records_.front(); record; record = record->hook.next) {
    if (record->loan != loan) continue;
    SENNIT_ASSERT(!record->changing);
    record->snapshot = std::make_unique<std::byte[]>(record->payload.size());
    record->lost = true;
    filler_end_ = std::max(filler_end_, record->end());
  }
}

bool SendStream::cut_at_filler(wire::Range& range) const {
  for (const SentRecord* record = records_.front(); record && record->begin < range.end; record = record->hook.next) {
    if (!record->lost || record->end() <= range.begin) continue;
    const wire::Offset payload_begin = record->begin + record->head_size;
    const bool is_filler = range.begin >= payload_begin;
    range.end = std::min(range.end, is_filler ? record->end() : payload_begin);
    return is_filler;
  }
  return false;
}

}  // namespace sennit::reliable
