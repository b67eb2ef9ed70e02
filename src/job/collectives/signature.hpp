#pragma once

#include <string>

#include "job/collectives/tags.hpp"
#include "sennit/collective.hpp"

namespace sennit::collectives {

std::string_view name_of(Collective::Kind kind);

/// A colour and a key, which `split` gathers. Its identity keeps a program's own `all_gather` from matching that.
inline constexpr ElementType kSplitChoice{DataType::opaque, 2 * sizeof(int), 0x73706c74};

/// All that the ranks of a call must agree on, in the 64 bits of immediate data that each of its messages carries.
/// Uneven counts, sizes from 2 GiB up, and a size together with its type's identity, are represented by a 31-bit hash.
class Signature {
 public:
  Signature() = default;
  explicit Signature(std::uint64_t bits) : bits_(bits) {}
  /// `size` is that of one rank's block in bytes or, if the blocks are uneven, a hash of their sizes.
  Signature(Collective::Kind kind, ElementType element, const Reduction& reduction, Rank root, bool uneven,
            std::uint64_t size);

  std::uint64_t bits() const { return bits_; }
  bool operator==(const Signature&) const = default;

  /// The call in words, such as "reduce of 32 bytes of f64 by sum with root 0".
  std::string describe() const;
  /// How two calls differ, in words that complete the sentence "The two ranks ...".
  std::string_view difference_from(Signature other) const;

 private:
  std::uint64_t bits_ = 0;
};

}  // namespace sennit::collectives
