#include "job/collectives/arguments.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>

#include "base/device_memory.hpp"
#include "job/collectives/combine.hpp"
#include "sennit/status.hpp"

namespace sennit::collectives {
namespace {

using Kind = Collective::Kind;

/// No array is larger, so sums of sizes cannot wrap around.
constexpr std::size_t kMostBytes = std::size_t{1} << 62;

class Checker {
 public:
  Checker(const Collective& call, std::uint32_t group_size) : call_(call), group_size_(group_size) {}

  template <class... Values>
  void require(bool holds, fmt::format_string<Values...> fault, Values&&... values) const {
    if (holds) [[likely]] {
      return;
    }
    throw Error(Errc::invalid_argument,
                fmt::format("{}: {}", name_of(call_.kind), fmt::format(fault, std::forward<Values>(values)...)));
  }

  /// Throws unless the array has the call's type and so many bytes. An empty one may be of any type.
  void require_array(const char* which, ConstValues array, ElementType element, std::size_t bytes) const {
    require(array.count == 0 || array.element == element, "the input and the output have different types");
    require(array.count <= kMostBytes / element.size_bytes, "a count is negative or absurdly large");
    require(array.size_bytes() == bytes, "the {} has {} elements, and should have {}", which, array.count,
            bytes / element.size_bytes);
    require(array.data != nullptr || bytes == 0, "the {} is a null pointer", which);
    if (bytes != 0 && is_device_memory(array.data)) Status(Errc::device_memory).check();
  }

  Blocks blocks(Counts counts, ElementType element, std::size_t even_bytes) const {
    if (counts.empty()) return Blocks::even(group_size_, even_bytes);
    require(counts.size() == group_size_, "there are {} counts for {} ranks", counts.size(), group_size_);
    const std::size_t most = kMostBytes / group_size_ / element.size_bytes;
    require(std::ranges::max(counts) <= most, "a count is negative or absurdly large");
    return Blocks::uneven(group_size_, [&](std::size_t rank) { return counts[rank] * element.size_bytes; });
  }

  /// Checks the messages of an exchange, and returns a copy of their list.
  template <class Message>
  std::vector<Message> messages(std::span<const Message> listed, int Message::* peer, Rank self) const {
    for (const Message& message : listed) {
      const auto other = static_cast<Rank>(message.*peer);
      require(other < group_size_ && other != self, "{} is not another rank of the group", message.*peer);
      if (is_device_memory(message.bytes)) Status(Errc::device_memory).check();
    }
    return {listed.begin(), listed.end()};
  }

  /// Throws unless the arrays are apart, or `part` is just where it would be copied to or from in `whole`.
  void require_no_overlap(ConstBytes part, ConstBytes whole, std::optional<std::size_t> in_place_at) const {
    const auto at = [](ConstBytes bytes) { return reinterpret_cast<std::uintptr_t>(bytes.data()); };
    const bool apart =
        part.empty() || whole.empty() || at(part) + part.size() <= at(whole) || at(whole) + whole.size() <= at(part);
    require(apart || (in_place_at && at(part) == at(whole) + *in_place_at), "the input and the output overlap");
  }

  /// Throws if a receive of an exchange shares bytes with any other message.
  void require_no_overlap(std::span<const Outgoing> sends, std::span<const Incoming> receives) const {
    std::vector<std::tuple<std::uintptr_t, std::size_t, bool>> messages;
    const auto add = [&](ConstBytes bytes, bool is_receive) {
      if (!bytes.empty())
        messages.emplace_back(reinterpret_cast<std::uintptr_t>(bytes.data()), bytes.size(), is_receive);
    };
    for (const Outgoing& message : sends) add(message.bytes, false);
    for (const Incoming& message : receives) add(message.bytes, true);
    std::ranges::sort(messages);
    std::uintptr_t end_of_any = 0, end_of_receive = 0;
    for (const auto& [begin, size, is_receive] : messages) {
      require(begin >= (is_receive ? end_of_any : end_of_receive), "a receive overlaps another message");
      end_of_any = std::max(end_of_any, begin + size);
      if (is_receive) end_of_receive = begin + size;
    }
  }

 private:
  const Collective& call_;
  std::uint32_t group_size_;
};

bool has_root(Kind kind) {
  return kind == Kind::broadcast || kind == Kind::reduce || kind == Kind::gather || kind == Kind::scatter;
}

bool reduces(Kind kind) { return kind == Kind::reduce || kind == Kind::all_reduce || kind == Kind::reduce_scatter; }

/// Fills in the blocks, and returns the size that the signature carries.
std::uint64_t measure(Arguments& arguments, const Collective& call, Rank rank, std::uint32_t group_size) {
  const Checker check(call, group_size);
  const auto& [kind, in, out, element, reduction, root, blocks, receive_blocks, sends, receives, signature] = arguments;
  const auto require_in = [&](std::size_t bytes) { check.require_array("input", call.in, arguments.element, bytes); };
  const auto require_out = [&](std::size_t bytes) {
    check.require_array("output", call.out, arguments.element, bytes);
  };
  switch (kind) {
    case Kind::barrier:
      return 0;
    case Kind::exchange:
      arguments.sends = check.messages(call.sends, &Outgoing::to, rank);
      arguments.receives = check.messages(call.receives, &Incoming::from, rank);
      check.require_no_overlap(sends, receives);
      return 0;
    case Kind::broadcast:
      require_out(out.size());
      return out.size();
    case Kind::reduce:
    case Kind::all_reduce:
      require_in(in.size());
      if (kind == Kind::reduce && rank != root) return in.size();
      require_out(in.size());
      check.require_no_overlap(in, out, 0);
      return in.size();
    case Kind::gather:
    case Kind::all_gather:
      arguments.blocks = check.blocks(call.counts, element, in.size());
      require_in(blocks.size(rank));
      if (kind == Kind::gather && rank != root) break;
      require_out(blocks.total());
      check.require_no_overlap(in, out, blocks.offset(rank));
      break;
    case Kind::scatter:
    case Kind::reduce_scatter:
      arguments.blocks = check.blocks(call.counts, element, out.size());
      require_out(blocks.size(rank));
      if (kind == Kind::scatter && rank != root) break;
      require_in(blocks.total());
      check.require_no_overlap(out, in, kind == Kind::scatter ? std::optional(blocks.offset(rank)) : std::nullopt);
      break;
    case Kind::all_to_all:
      check.require(call.counts.empty() == call.receive_counts.empty(), "give both lists of counts, or neither");
      check.require(!call.counts.empty() || call.in.count % group_size == 0,
                    "{} elements cannot be divided evenly among {} ranks", call.in.count, group_size);
      arguments.blocks = check.blocks(call.counts, element, in.size() / group_size);
      arguments.receive_blocks = check.blocks(call.receive_counts, element, in.size() / group_size);
      require_in(blocks.total());
      require_out(receive_blocks.total());
      check.require(blocks.size(rank) == receive_blocks.size(rank), "the two counts of the rank's own block differ");
      check.require_no_overlap(in, out, std::nullopt);
      if (!blocks.is_even()) return 0;  // Each rank has counts of its own, which the algorithm compares.
      break;
  }
  if (blocks.is_even()) return blocks.size(0);
  std::uint64_t hash = 0;
  for (Rank each = 0; each < group_size; ++each) hash = mix(hash + blocks.size(each) + 1);
  return hash;
}

}  // namespace

Arguments::Arguments(const Collective& call, Rank rank, std::uint32_t group_size)
    : kind(call.kind),
      in(static_cast<const std::byte*>(call.in.data), call.in.size_bytes()),
      out(static_cast<std::byte*>(call.out.data), call.out.size_bytes()) {
  const Checker check(call, group_size);
  check.require(kind <= Kind::exchange, "there is no such collective");
  // The array that decides the type is one that every rank has.
  if (kind != Kind::barrier) {
    element = kind == Kind::broadcast || kind == Kind::scatter ? call.out.element : call.in.element;
  }
  check.require(is_valid(element), "there is no such type of element");
  if (has_root(kind)) {
    root = static_cast<Rank>(call.root);
    check.require(root < group_size, "the root is {}, and the group has {} ranks", call.root, group_size);
  }
  if (reduces(kind)) {
    reduction = call.reduction;
    if (reduction.op == ReduceOp::custom) {
      check.require(reduction.combine && reduction.element == element, "the operation is not one for this type");
    } else {
      reduction = built_in(reduction.op, element);
    }
  }
  const std::uint64_t size = measure(*this, call, rank, group_size);
  signature = Signature(kind, element, reduction, root, !blocks.is_even(), size);
}

}  // namespace sennit::collectives
