#include "job/collectives/signature.hpp"

#include <fmt/core.h>

#include <array>

#include "job/collectives/combine.hpp"

namespace sennit::collectives {
namespace {

using Kind = Collective::Kind;

struct Field {
  unsigned shift, width;

  constexpr std::uint64_t mask() const { return (std::uint64_t{1} << width) - 1; }
  constexpr std::uint64_t pack(std::uint64_t value) const { return (value & mask()) << shift; }
  constexpr std::uint64_t of(std::uint64_t bits) const { return bits >> shift & mask(); }
};

constexpr Field kKind{60, 4}, kType{54, 6}, kOperation{50, 4}, kRoot{33, 17};
constexpr Field kUneven{32, 1}, kHashed{31, 1}, kSize{0, 31};

constexpr auto kOpaque = static_cast<std::uint64_t>(DataType::opaque);
// Opaque types are told apart by their size. The rest of the field holds the sizes below this, and larger ones are
// hashed.
constexpr std::uint64_t kOpaqueSizes = 47;

}  // namespace

std::string_view name_of(Kind kind) {
  static constexpr std::array kNames{"barrier", "broadcast",  "reduce",         "all_reduce", "gather",
                                     "scatter", "all_gather", "reduce_scatter", "all_to_all", "exchange"};
  return static_cast<std::size_t>(kind) < kNames.size() ? kNames[static_cast<std::size_t>(kind)] : "a collective";
}

Signature::Signature(Kind kind, ElementType element, const Reduction& reduction, Rank root, bool uneven,
                     std::uint64_t size) {
  const auto type = static_cast<std::uint64_t>(element.type);
  const std::uint64_t size_beyond = type == kOpaque ? element.size_bytes / kOpaqueSizes : 0;
  const std::uint64_t identity = size_beyond << 32 | element.identity;
  const bool hashed = size > kSize.mask() || identity != 0;
  bits_ = kKind.pack(static_cast<std::uint64_t>(kind)) |
          kType.pack(type == kOpaque ? type + element.size_bytes % kOpaqueSizes : type) |
          kOperation.pack(static_cast<std::uint64_t>(reduction.op) + (reduction.commutative == Commutative::no)) |
          kRoot.pack(root) | kUneven.pack(uneven) | kHashed.pack(hashed) |
          kSize.pack(hashed ? mix(mix(identity) + size) : size);
}

std::string Signature::describe() const {
  const auto kind = static_cast<Kind>(kKind.of(bits_));
  std::string text(name_of(kind));
  if (kind == Kind::barrier || kind == Kind::exchange) return text;
  if (kUneven.of(bits_) != 0) {
    text += " of uneven blocks";
  } else if (kHashed.of(bits_) == 0) {
    text += fmt::format(" of {} bytes", kSize.of(bits_));
  }
  if (kType.of(bits_) < kOpaque) text += fmt::format(" of {}", name_of(static_cast<DataType>(kType.of(bits_))));
  if (kind == Kind::reduce || kind == Kind::all_reduce || kind == Kind::reduce_scatter) {
    text += fmt::format(" by {}", name_of(static_cast<ReduceOp>(kOperation.of(bits_))));
  }
  if (kind == Kind::broadcast || kind == Kind::reduce || kind == Kind::gather || kind == Kind::scatter) {
    text += fmt::format(" with root {}", kRoot.of(bits_));
  }
  return text;
}

std::string_view Signature::difference_from(Signature other) const {
  const std::uint64_t different = bits_ ^ other.bits_;
  if (kKind.of(different) != 0) return "called different collectives";
  if (kType.of(different) != 0) return "gave different types to a collective";
  if (kOperation.of(different) != 0) return "gave different operations to a collective";
  if (kRoot.of(different) != 0) return "gave different roots to a collective";
  const std::uint64_t either = bits_ | other.bits_;
  if (kHashed.of(either) != 0 && kType.of(bits_) >= kOpaque)
    return "gave different types or numbers of bytes to a collective";
  if (kHashed.of(either) != 0 && kUneven.of(either) == 0)
    return "gave different shapes or numbers of bytes to a collective";
  return "gave different numbers of bytes to a collective";
}

}  // namespace sennit::collectives
