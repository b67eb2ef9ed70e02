#pragma once

#include <cstdint>
#include <memory>

#include "messaging/link.hpp"

namespace sennit::messaging {

/// A link put away in little space. Of a crowd, most peers only wait with a receive, a send or an early message, so
/// that a few of their link's words are not zero. Only those are kept. Nothing points at a link, so it may move.
class FoldedLink {
 public:
  FoldedLink() = default;
  /// May throw `std::bad_alloc`.
  explicit FoldedLink(const Link& link);

  explicit operator bool() const { return words_ != nullptr; }
  /// All but its identity: `peer`, `id` and `lent`.
  Link unfold() const;

 private:
  std::unique_ptr<std::uint64_t[]> words_;  ///< A mask of the words that are kept, and then those.
};

}  // namespace sennit::messaging
