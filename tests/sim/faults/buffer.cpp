#include "sim/faults/buffer.hpp"

#include <algorithm>
#include <cstring>

namespace sennit::sim {
namespace {

constexpr std::byte kPoison{0xdd};
constexpr std::size_t kLargestPattern = 1 << 20;

}  // namespace

ConstBytes pattern(std::uint64_t number, std::size_t size) {
  static const std::vector<std::uint64_t> noise = [] {
    std::vector<std::uint64_t> words(2 * kLargestPattern / sizeof(std::uint64_t));
    std::ranges::generate(words, [random = Random(0)]() mutable { return random.next(); });
    return words;
  }();
  return std::as_bytes(std::span(noise)).subspan(mix(number + 1) % kLargestPattern, size);
}

bool same_bytes(ConstBytes a, ConstBytes b) {
  return a.size() == b.size() && (a.empty() || std::memcmp(a.data(), b.data(), a.size()) == 0);
}

Buffer::Buffer(std::size_t size, std::size_t split) : memory_(size + 2 * kGuardBytes, kPoison), split_(split) {}

std::vector<Bytes> Buffer::scatter() {
  if (split_ == 0) return {bytes()};
  return {bytes().last(split_), Bytes(), bytes().first(size() - split_)};
}

std::vector<ConstBytes> Buffer::gather() {
  const std::vector<Bytes> pieces = scatter();
  return {pieces.begin(), pieces.end()};
}

void Buffer::fill(ConstBytes contents) {
  std::ranges::copy(contents.first(split_), bytes().last(split_).begin());
  std::ranges::copy(contents.subspan(split_), bytes().begin());
}

bool Buffer::starts_with(ConstBytes contents) const {
  if (contents.size() > size()) return false;
  const std::size_t in_first = std::min(split_, contents.size());
  return same_bytes(contents.first(in_first), bytes().last(split_).first(in_first)) &&
         same_bytes(contents.subspan(in_first), bytes().first(contents.size() - in_first));
}

void Buffer::poison() {
  if (!memory_.empty()) std::ranges::fill(bytes(), kPoison);
}

bool Buffer::is_poisoned() const {
  const ConstBytes all = memory_;
  return all.empty() || (all.front() == kPoison && same_bytes(all.first(all.size() - 1), all.subspan(1)));
}

}  // namespace sennit::sim
