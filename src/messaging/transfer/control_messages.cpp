#include "messaging/transfer/control_messages.hpp"

#include "base/assert.hpp"

namespace sennit::messaging {

void ControlMessages::next_record(PeerState& peer_state, OutRecord& record) {
  SENNIT_ASSERT(!peer_state.control_messages.blocks.empty());
  const ConstBytes header = front(peer_state);
  begin_header(record, RecordKind::control_messages);
  std::memcpy(record.header, header.data(), header.size());
  record.header_size = header.size();
  pop(peer_state);
}

void ControlMessages::drop_all(PeerState& peer_state) {
  while (ControlMessageBlock* block = peer_state.control_messages.blocks.pop_front()) blocks_.give_back(*block);
  peer_state.control_messages = {};
}

ControlMessageBlock* ControlMessages::add_block(PeerState& peer_state) {
  ControlMessageBlock* block = peer_state.control_messages.block_count < max_blocks_ ? blocks_.take() : nullptr;
  if (block == nullptr) {
    peer_states_.abort(peer_state.peer, Errc::out_of_resources);
    return nullptr;
  }
  store(block->header.data(), RecordKind::control_messages);
  block->size = 1;
  block->answers = 0;
  peer_state.control_messages.blocks.push_back(*block);
  ++peer_state.control_messages.block_count;
  return block;
}

}  // namespace sennit::messaging
