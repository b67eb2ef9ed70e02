// A copy as a rank that leaves hands it on. The receiver need not have made that checkpoint yet, so its `Ledger` keeps
// the parcel until the next vote on the name. There it votes for the sender too, and keeps the winning version's
// copies.
#pragma once

#include <compare>
#include <cstdint>
#include <memory>
#include <vector>

#include "job/bootstrap/messages.hpp"

namespace sennit::checkpoint {

struct ParcelLabel {
  std::uint64_t name_hash = 0;
  /// The version of the copy, and the one that its sender had committed, both as in `Vote::latest`.
  std::uint64_t version = 0, committed = 0;
  std::uint32_t part = 0;
  std::int32_t copies = 0;       ///< As in `CheckpointOptions`.
  std::uint64_t disk_every = 0;  ///< As in `Store`.
  std::uint64_t is_flushed = 0;  ///< Whether its first sender had the latest version on disk.

  auto operator<=>(const ParcelLabel&) const = default;
};

/// The bytes of a label, followed by those of the copy.
using Parcel = std::shared_ptr<bootstrap::Message>;

/// The ranks that are to leave at the end of an epoch.
struct Leavers {
  std::uint32_t epoch = 0;
  std::vector<int> ranks;

  bool operator==(const Leavers&) const = default;
};

}  // namespace sennit::checkpoint
