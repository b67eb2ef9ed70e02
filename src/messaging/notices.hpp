#pragma once

#include <cstddef>

#include "messaging/links.hpp"
#include "messaging/records.hpp"

namespace sennit::messaging {

/// The small things that we have to tell each peer. They go before all else, many to a record, and in the order in
/// which they were queued, which the protocol for held messages relies on.
///
/// Queueing cannot fail: if there is no memory for a notice, the session is aborted instead.
class Notices {
 public:
  Notices(Links& links, std::size_t max_blocks_per_peer) : links_(links), max_blocks_(max_blocks_per_peer) {}

  /// Word that a message was placed. It may wait for a prompt reply to ride on.
  void receipt(Link& link, std::uint32_t id) {
    // One that joins other notices needs no note of its own: the transport will come for them.
    if (NoticeBlock* last = link.notices.blocks.back(); last && last->size + 1 + sizeof(Done) <= kMaxRecordHeader) {
      append_to(*last, Done{id}, {});
    } else {
      queue(link, Done{id}, {});
    }
  }

  template <class Notice>
  void urgent(Link& link, const Notice& notice) {
    if (queue(link, notice, {})) link.notices.urgent = true;
  }

  /// The end of a peer's access, which counts against that peer's window until it has left.
  template <class Notice>
  void answer(Link& link, const Notice& notice, ConstBytes tail = {}) {
    if (NoticeBlock* block = queue(link, notice, tail)) {
      link.notices.urgent = true;
      ++link.notices.answers;
      ++block->answers;
    }
  }

  /// At most one is queued at a time; a flood repeats the occasion.
  void advise(Link& link, bool lean) {
    if (!std::exchange(link.notices.advised, true)) urgent(link, Advice{lean});
  }

  static std::uint64_t backlog(const Link& link) {
    const NoticeBlock* last = link.notices.blocks.back();
    return last ? (link.notices.block_count - 1) * kMaxRecordHeader + last->size : 0;
  }
  /// There must be some.
  void next_record(Link& link, OutRecord& record);
  void drop_all(Link& link);

 private:
  template <class Notice>
  NoticeBlock* queue(Link& link, const Notice& notice, ConstBytes tail) {
    const std::size_t size = 1 + sizeof notice + tail.size();
    NoticeBlock* block = link.notices.blocks.back();
    if (block == nullptr || block->size + size > kMaxRecordHeader) block = add_block(link);
    if (block == nullptr) return nullptr;
    append_to(*block, notice, tail);
    links_.request_send(link);
    return block;
  }

  template <class Notice>
  static void append_to(NoticeBlock& block, const Notice& notice, ConstBytes tail) {
    std::byte* at = block.header.data() + block.size;
    block.size += 1 + sizeof notice + tail.size();
    store(at, Notice::kKind);
    store(at + 1, notice);
    copy_bytes(at + 1 + sizeof notice, tail);
  }

  NoticeBlock* add_block(Link& link);

  Links& links_;
  Slab<NoticeBlock> blocks_;
  std::size_t max_blocks_;
};

}  // namespace sennit::messaging
