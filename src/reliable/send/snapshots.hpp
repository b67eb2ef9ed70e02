// Private copies of payloads that may change, which are the replies to reads.
//
// A long read needs one copy for each burst, from when that is sent until it is acknowledged. The heap would give such
// memory back to the kernel and fault it in again, so blocks are kept, and the one that was used last is used next.
#pragma once

#include <cstring>
#include <memory>
#include <vector>

#include "sennit/datagram_provider.hpp"

namespace sennit::reliable {

struct Snapshot {
  std::unique_ptr<std::byte[]> bytes;
  bool is_block = false;  ///< Whether `bytes` has room for a whole burst, and so can be used again.
};

class Snapshots {
 public:
  Snapshot take(ConstBytes payload) {
    Snapshot snapshot{nullptr, payload.size() > kBlockBytes / 2 && payload.size() <= kBlockBytes};
    if (snapshot.is_block) spare_.reserve(kMostSpareBlocks);
    if (snapshot.is_block && !spare_.empty()) {
      snapshot = std::move(spare_.back());
      spare_.pop_back();
    } else {
      snapshot.bytes = std::make_unique_for_overwrite<std::byte[]>(snapshot.is_block ? kBlockBytes : payload.size());
    }
    std::memcpy(snapshot.bytes.get(), payload.data(), payload.size());
    return snapshot;
  }
  /// This never allocates.
  void give_back(Snapshot snapshot) {
    if (snapshot.is_block && spare_.size() < kMostSpareBlocks) spare_.push_back(std::move(snapshot));
  }

 private:
  static constexpr std::size_t kBlockBytes = ProviderLimits::most_burst_bytes;
  static constexpr std::size_t kMostSpareBlocks = 32;  // journal/bursts.md

  std::vector<Snapshot> spare_;
};

}  // namespace sennit::reliable
