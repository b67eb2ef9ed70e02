#include "messaging/notices.hpp"

namespace sennit::messaging {

void Notices::next_record(Link& link, OutRecord& record) {
  NoticeBlock& block = *link.notices.blocks.pop_front();
  begin_header(record, RecordKind::notices);
  std::memcpy(record.header, block.header.data(), block.size);
  record.header_size = block.size;
  link.notices.answers -= block.answers;
  if (--link.notices.block_count == 0) link.notices = {};
  blocks_.give_back(block);
}

void Notices::drop_all(Link& link) {
  while (NoticeBlock* block = link.notices.blocks.pop_front()) blocks_.give_back(*block);
  link.notices = {};
}

NoticeBlock* Notices::add_block(Link& link) {
  NoticeBlock* block = link.notices.block_count < max_blocks_ ? blocks_.take() : nullptr;
  if (block == nullptr) {
    links_.abort(link.peer, Errc::out_of_resources);
    return nullptr;
  }
  store(block->header.data(), RecordKind::notices);
  block->size = 1;
  block->answers = 0;
  link.notices.blocks.push_back(*block);
  ++link.notices.block_count;
  return block;
}

}  // namespace sennit::messaging
