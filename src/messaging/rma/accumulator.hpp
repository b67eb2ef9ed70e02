#pragma once

#include <array>
#include <cstdint>

#include "messaging/records.hpp"
#include "messaging/rma/region_table.hpp"

namespace sennit::messaging {

/// Applies one accumulate to its region as the bytes arrive, so that it needs no memory however large it is. It uses
/// ordinary vector instructions: the domain's lock keeps other remote operations out.
///
/// A *tally* counts the leading elements that this accumulate, or another that names the same tally, has updated. Those
/// are skipped. Invariant: whenever the lock is free, exactly the elements below the tally have been updated.
/// Whoever moves it from 0 leaves the digest of its values, and only an accumulate with that digest may move it on.
class Accumulator {
 public:
  /// Where the elements lie. `strides` is null if they are contiguous.
  struct Target {
    const Region& region;
    std::uint64_t offset;
    const Strides* strides;
  };

  explicit Accumulator(const AccumulateFields& fields) : fields_(fields) {}

  /// Checks what a write to the same `size` bytes would not: their alignment, and the tally.
  Errc begin(const RegionTable& regions, const Target& target, std::uint64_t size);
  /// Applies the bytes that follow the first `position`. They may begin or end within an element.
  Errc apply(const RegionTable& regions, const Target& target, std::uint64_t position, ConstBytes bytes);

 private:
  /// Either is null if the accumulate has none.
  struct Words {
    std::uint64_t *tally = nullptr, *digest = nullptr;
  };

  Errc find_words(const RegionTable& regions, Words& words) const;
  bool may_continue(Words words, std::uint64_t done) const;
  Errc apply_elements(const Target& target, Words words, std::uint64_t position, ConstBytes values) const;

  AccumulateFields fields_;
  /// The serial numbers of those words' regions when the accumulate began.
  std::uint64_t tally_serial_ = 0, digest_serial_ = 0;
  std::array<std::byte, 8> partial_{};  ///< The start of an element whose other bytes have yet to arrive.
};

}  // namespace sennit::messaging
