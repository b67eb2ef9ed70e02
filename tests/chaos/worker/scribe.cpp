#include "chaos/worker/scribe.hpp"

#include <algorithm>
#include <cstring>

#include "chaos/record/stamp.hpp"

namespace sennit::chaos {
namespace {

constexpr std::uint64_t kIntegerTypes = static_cast<std::uint64_t>(AtomicType::f32);
constexpr std::uint64_t kOperations = static_cast<std::uint64_t>(AtomicOp::masked_swap) + 1;

std::uint64_t load(const std::byte* element, AtomicType type) {
  std::uint64_t value = 0;
  std::memcpy(&value, element, size_of(type));
  return value;
}

/// What atomic.hpp says that an element becomes. Only the type's own bytes of it count.
std::uint64_t after(const Atomic& atomic, std::uint64_t target, std::uint64_t operand, std::uint64_t compare) {
  const bool is_signed = static_cast<unsigned>(atomic.type) % 2 == 0;
  const std::uint64_t sign = std::uint64_t{is_signed} << (8 * size_of(atomic.type) - 1);
  const auto less = [sign](std::uint64_t a, std::uint64_t b) { return (a ^ sign) < (b ^ sign); };
  const auto swap_if = [=](bool condition) { return condition ? operand : target; };
  switch (atomic.op) {
    case AtomicOp::sum:
      return target + operand;
    case AtomicOp::product:
      return target * operand;
    case AtomicOp::min:
      return swap_if(less(operand, target));
    case AtomicOp::max:
      return swap_if(less(target, operand));
    case AtomicOp::logical_or:
      return target != 0 || operand != 0;
    case AtomicOp::logical_and:
      return target != 0 && operand != 0;
    case AtomicOp::logical_xor:
      return (target != 0) != (operand != 0);
    case AtomicOp::bit_or:
      return target | operand;
    case AtomicOp::bit_and:
      return target & operand;
    case AtomicOp::bit_xor:
      return target ^ operand;
    case AtomicOp::read:
      return target;
    case AtomicOp::write:
      return operand;
    case AtomicOp::compare_swap:
      return swap_if(compare == target);
    case AtomicOp::compare_swap_ne:
      return swap_if(compare != target);
    case AtomicOp::compare_swap_le:
      return swap_if(!less(target, compare));
    case AtomicOp::compare_swap_lt:
      return swap_if(less(compare, target));
    case AtomicOp::compare_swap_ge:
      return swap_if(!less(compare, target));
    case AtomicOp::compare_swap_gt:
      return swap_if(less(target, compare));
    case AtomicOp::masked_swap:
      return (operand & compare) | (target & ~compare);
  }
  return target;
}

/// Elements that are now and then 0, or equal to their target, so that every comparison goes both ways.
std::vector<std::byte> draw_elements(ConstBytes targets, AtomicType type, Prng& prng) {
  std::vector<std::byte> elements(targets.size());
  for (std::size_t at = 0; at < elements.size(); at += size_of(type)) {
    const std::uint64_t draw = prng.below(~std::uint64_t{0});
    const std::uint64_t value = draw % 7 == 0 ? 0 : draw % 7 == 1 ? load(&targets[at], type) : draw;
    std::memcpy(&elements[at], &value, size_of(type));
  }
  return elements;
}

}  // namespace

Bytes Scribe::draw_place(std::size_t size, std::size_t alignment) {
  return Bytes(copy_).subspan(shop_.prng.below((copy_.size() - size) / alignment + 1) * alignment, size);
}

template <class Call>
bool Scribe::post(Kind kind, Bytes place, Call call) {
  const RemoteAddress target{contact_.key, contact_.plot_offset() + offsetof(Plot, slate) + (place.data() - &copy_[0])};
  const auto size = static_cast<std::uint32_t>(place.size());
  pending_ =
      nullptr != shop_.post({.incarnation = contact_.incarnation, .size = size, .rank = contact_.rank, .kind = kind},
                            [&](Entry& entry) { return call(target, shop_.draw_options(entry)); });
  return pending_;
}

bool Scribe::step() {
  if (pending_ || !shop_.features.every_atomic) return false;
  const std::uint64_t draw = shop_.prng.below(64);
  expected_.clear();
  if (copy_of_ != contact_.incarnation) {
    write(copy_.size());
  } else if (draw < 16) {
    write(shop_.prng.below(kSmallestPayload));
  } else if (draw < 32) {
    read(draw < 20 ? copy_.size() : shop_.prng.below(kSmallestPayload));
  } else {
    update();
  }
  return pending_;
}

void Scribe::write(std::size_t size) {
  const Bytes place = draw_place(size, 1), bytes = Bytes(buffer_).first(size);
  std::ranges::copy(draw_elements(place, AtomicType::u8, shop_.prng), bytes.begin());
  const auto call = [&](auto target, auto options) {
    return shop_.library.write(contact_.peer(), target, bytes, options);
  };
  if (!post(Kind::slate_write, place, call)) return;
  std::ranges::copy(bytes, place.begin());
  copy_of_ = contact_.incarnation;
}

void Scribe::read(std::size_t size) {
  const Bytes place = draw_place(size, 1);
  expected_.assign(place.begin(), place.end());
  post(Kind::slate_read, place, [&](auto source, auto options) {
    return shop_.library.read(contact_.peer(), source, Bytes(buffer_).first(size), options);
  });
}

void Scribe::update() {
  Prng& prng = shop_.prng;
  Atomic atomic{.op = AtomicOp(prng.below(kOperations)), .type = AtomicType(prng.below(kIntegerTypes))};
  const std::size_t width = size_of(atomic.type);
  atomic.count = 1 + prng.below(prng.one_in(8) ? Limits::atomic_bytes / width : 8);
  const Bytes place = draw_place(atomic.count * width, width);
  const auto operands = draw_elements(place, atomic.type, prng), compares = draw_elements(place, atomic.type, prng);
  if (atomic.op != AtomicOp::read) atomic.operand = operands.data();
  if (atomic.op >= AtomicOp::compare_swap) atomic.compare = compares.data();
  if (atomic.op == AtomicOp::read || !prng.one_in(4)) {
    atomic.result = buffer_.data();
    expected_.assign(place.begin(), place.end());
  }
  const auto call = [&](auto target, auto options) {
    return shop_.library.atomic(contact_.peer(), target, atomic, options);
  };
  if (!post(Kind::slate_atomic, place, call)) return;
  for (std::size_t at = 0; at < place.size(); at += width) {
    const std::uint64_t value = after(atomic, load(&place[at], atomic.type), load(&operands[at], atomic.type),
                                      load(&compares[at], atomic.type));
    std::memcpy(&place[at], &value, width);
  }
}

void Scribe::complete(Entry& entry, const Completion& done) {
  if (done.status.ok() && !std::equal(expected_.begin(), expected_.end(), buffer_.begin())) {
    entry.flaw = entry.kind == Kind::slate_read ? Flaw::write_unseen : Flaw::wrong_fetch;
  }
  shop_.end(entry, done.status);
  if (!done.status.ok() || entry.flaw != Flaw::none) copy_of_ = 0;
  pending_ = false;
}

}  // namespace sennit::chaos
