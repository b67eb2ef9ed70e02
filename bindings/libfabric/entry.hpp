// A `Completion` in libfabric's terms.
#pragma once

#include <rdma/fi_eq.h>

#include <cstring>

#include "bindings/libfabric/label.hpp"
#include "sennit/completion.hpp"

namespace sennit::plugin {

/// A claim waits in the `fi_context` that the client must provide from the peek until the receive.
struct Claimed {
  Claim claim;
  Tag tag;
  Peer sender;
  bool has_data;
};
static_assert(sizeof(Claimed) <= sizeof(fi_context));

inline void store_claim(const Completion& peek) {
  const Claimed claimed{peek.claim, peek.tag, peek.peer, peek.has_data};
  std::memcpy(peek.context, &claimed, sizeof(claimed));
}

inline Claimed stored_claim(const void* context) {
  Claimed claimed{};
  std::memcpy(&claimed, context, sizeof(claimed));
  return claimed;
}

inline std::uint64_t flags_of(const Completion& completion) {
  const std::uint64_t posted =
      completion.operation == Operation::remote_write ? FI_RMA | FI_REMOTE_WRITE : completion.label & label::kFlags;
  return posted | (completion.has_data ? FI_REMOTE_CQ_DATA : 0) | (completion.buffer_released ? FI_MULTI_RECV : 0);
}

/// Fills an entry of any format, the error entry included: each format is the one before it with more fields.
template <class Entry>
void fill(Entry& entry, const Completion& completion) {
  const bool peeked = completion.operation == Operation::peek;
  if (peeked && (completion.label & label::kClaiming) != 0) store_claim(completion);
  entry.op_context = completion.context;
  if constexpr (requires { entry.flags; }) {
    entry.flags = flags_of(completion);
    entry.len = peeked ? completion.message_size : completion.size;
  }
  if constexpr (requires { entry.data; }) {
    entry.buf = completion.buffer;
    entry.data = completion.data;
  }
  if constexpr (requires { entry.tag; }) entry.tag = completion.tag;
}

}  // namespace sennit::plugin
