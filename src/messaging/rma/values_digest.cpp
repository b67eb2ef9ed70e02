#include "messaging/rma/values_digest.hpp"

#include <isa-l/crc64.h>

#include <algorithm>
#include <array>

#include "base/memory_range.hpp"

namespace sennit::messaging {

std::uint64_t digest_of(const ConstIoVec& values, const Accumulation& how) {
  if (!how.once || !how.digest || how.values_may_differ || !how.type || has_impossible_piece(values.pieces())) return 0;
  std::uint64_t crc = 0;
  const auto add = [&](ConstBytes bytes) {
    crc = crc64_ecma_refl(crc, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
  };
  add(std::array{std::byte(how.op), std::byte(*how.type)});
  if (const Strides* strides = values.strides()) {
    std::array<std::byte, 4096> block;
    for (std::size_t done = 0; done < strides->size_bytes(); done += block.size()) {
      const Bytes part = Bytes(block).first(std::min(block.size(), strides->size_bytes() - done));
      strides->gather(values.pieces()[0].data(), done, part);
      add(part);
    }
  } else {
    std::ranges::for_each(values.pieces(), add);
  }
  return std::max<std::uint64_t>(crc, 1);
}

}  // namespace sennit::messaging
