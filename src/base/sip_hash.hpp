#pragma once

#include <array>
#include <bit>
#include <cstdint>

namespace sennit {

/// SipHash-2-4 of two words: a keyed function that cannot be predicted without the key, and is cheap enough for the
/// path of every packet, as HMAC is not.
class SipHash {
 public:
  using Key = std::array<std::uint64_t, 2>;

  explicit constexpr SipHash(const Key& key)
      : start_{key[0] ^ 0x736f6d6570736575, key[1] ^ 0x646f72616e646f6d, key[0] ^ 0x6c7967656e657261,
               key[1] ^ 0x7465646279746573} {}

  constexpr std::uint64_t operator()(std::uint64_t first, std::uint64_t second) const {
    constexpr std::uint64_t kLength = std::uint64_t{16} << 56;
    State state = start_;
    state.absorb(first);
    state.absorb(second);
    state.absorb(kLength);
    state.c ^= 0xff;
    state.stir_twice();
    state.stir_twice();
    return state.a ^ state.b ^ state.c ^ state.d;
  }

 private:
  struct State {
    std::uint64_t a, b, c, d;

    constexpr void absorb(std::uint64_t word) {
      d ^= word;
      stir_twice();
      a ^= word;
    }
    constexpr void stir_twice() {
      for (int round = 0; round < 2; ++round) {
        a += b;
        c += d;
        b = std::rotl(b, 13) ^ a;
        d = std::rotl(d, 16) ^ c;
        a = std::rotl(a, 32) + d;
        c += b;
        b = std::rotl(b, 17) ^ c;
        d = std::rotl(d, 21) ^ a;
        c = std::rotl(c, 32);
      }
    }
  };

  State start_;
};

}  // namespace sennit
