// Messages that matched a receive whose caller had just given up, as when an asyncio task is cancelled. Their senders
// were told of success, so they are kept here, and later receives and peeks look here before they go to the library.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "sennit/address_vector.hpp"
#include "sennit/buffers.hpp"
#include "sennit/completion.hpp"

namespace sennit::python {

/// What a receive or peek asks for.
struct Pattern {
  Peer source;
  Tag tag;
  Tag ignore;

  /// By address, since the sender may have been given a number after its message came.
  bool matches(const Completion& message, const AddressVector& peers) const {
    return ((tag ^ message.tag) & ~ignore) == 0 && (source == kAnyPeer || peers.address_of(source) == message.address);
  }
};

struct ReturnedMessage {
  Completion completion;
  std::vector<std::byte> bytes;

  /// Copies what fits, and gives the completion of that receive.
  Completion deliver_to(Bytes buffer) const {
    Completion delivered = completion;
    delivered.size = std::min(bytes.size(), buffer.size());
    std::copy_n(bytes.begin(), delivered.size, buffer.begin());
    if (delivered.size < bytes.size()) delivered.status = {Errc::truncated, Outcome::happened};
    return delivered;
  }
};

/// Keyed by the posting order of the receives that matched them, which for one sender is the order sent.
using ReturnedMessages = std::map<std::uint64_t, ReturnedMessage>;

}  // namespace sennit::python
