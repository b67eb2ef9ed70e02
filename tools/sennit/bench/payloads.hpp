#pragma once

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/random.hpp"
#include "sennit/buffers.hpp"

namespace sennit::tool::bench {

/// The contents of messages, as overlapping ranges of one block of noise that every rank makes alike. So a million
/// sends in flight need no million buffers, and a receiver can check every byte.
class Payloads {
 public:
  explicit Payloads(std::size_t largest) : words_(largest / sizeof words_[0] + 1 + kStarts) {
    std::ranges::generate(words_, [random = Random(0)]() mutable { return random.next(); });
  }

  ConstBytes of(std::uint64_t key, std::size_t size) const {
    return std::as_bytes(std::span(words_).subspan(mix(key) % kStarts)).first(size);
  }
  bool matches(std::uint64_t key, ConstBytes message) const {
    return message.empty() || std::memcmp(message.data(), of(key, message.size()).data(), message.size()) == 0;
  }
  std::size_t size_bytes() const { return std::span(words_).size_bytes(); }

 private:
  static constexpr std::size_t kStarts = 8192;

  std::vector<std::uint64_t> words_;
};

}  // namespace sennit::tool::bench
