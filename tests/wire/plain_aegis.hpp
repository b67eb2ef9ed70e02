// AEGIS-128L's encryption as its specification writes it, with no special instruction and no code of the library's.
// Its tables leak through the cache, so it is fit only for tests.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <vector>

#include "base/byte_order.hpp"
#include "sennit/buffers.hpp"

namespace sennit::wire {

class PlainAegis {
 public:
  /// The key is the first 16 of `key_bytes`. The nonce is the number and the other 8.
  PlainAegis(const std::array<std::byte, 24>& key_bytes, std::uint64_t number, ConstBytes associated,
             ConstBytes plain) {
    const auto key = load<Block>(key_bytes.data());
    const Block nonce = number | Block{load<std::uint64_t>(&key_bytes[16])} << 64;
    const auto c0 = load<Block>("\x00\x01\x01\x02\x03\x05\x08\x0d\x15\x22\x37\x59\x90\xe9\x79\x62");
    const auto c1 = load<Block>("\xdb\x3d\x18\x55\x6d\xc2\x2f\xf1\x20\x11\x31\x42\x73\xb5\x28\xdd");
    s_ = {key ^ nonce, c1, c0, c1, key ^ nonce, key ^ c0, key ^ c1, key ^ c0};
    for (int turn = 0; turn < 10; ++turn) update({nonce, key});
    for (std::size_t at = 0; at < associated.size(); at += sizeof(Pair)) update(zero_padded(associated.subspan(at)));
    cipher.resize(plain.size() + sizeof(Pair));
    for (std::size_t at = 0; at < plain.size(); at += sizeof(Pair)) {
      const Pair in = zero_padded(plain.subspan(at));
      store(&cipher[at], Pair{in[0] ^ s_[6] ^ s_[1] ^ (s_[2] & s_[3]), in[1] ^ s_[2] ^ s_[5] ^ (s_[6] & s_[7])});
      update(in);
    }
    cipher.resize(plain.size());
    const Block t = s_[2] ^ (Block{associated.size()} * 8 | Block{plain.size()} * 8 << 64);
    for (int turn = 0; turn < 7; ++turn) update({t, t});
    store(short_tag.data(), s_[0] ^ s_[1] ^ s_[2] ^ s_[3] ^ s_[4] ^ s_[5] ^ s_[6]);
    store(long_tag.data(), Pair{s_[0] ^ s_[1] ^ s_[2] ^ s_[3], s_[4] ^ s_[5] ^ s_[6] ^ s_[7]});
  }

  std::vector<std::byte> cipher;
  std::array<std::byte, 16> short_tag{};
  std::array<std::byte, 32> long_tag{};

 private:
  using Block = __uint128_t;
  using Pair = std::array<Block, 2>;

  static Pair zero_padded(ConstBytes rest) {
    Pair pair{};
    std::memcpy(pair.data(), rest.data(), std::min(rest.size(), sizeof pair));
    return pair;
  }

  /// For each byte, the column that SubBytes and MixColumns make of it in the first row (FIPS 197, 5.1).
  static std::array<std::uint32_t, 256> make_columns() {
    const auto twice = [](std::uint8_t x) { return static_cast<std::uint8_t>(x << 1 ^ (x >> 7) * 0x1b); };
    std::array<std::uint8_t, 255> powers_of_3{1};
    for (std::size_t i = 1; i < 255; ++i) powers_of_3[i] = powers_of_3[i - 1] ^ twice(powers_of_3[i - 1]);
    std::array<std::uint8_t, 256> inverses{};
    for (std::size_t i = 0; i < 255; ++i) inverses[powers_of_3[i]] = powers_of_3[(255 - i) % 255];
    std::array<std::uint32_t, 256> columns{};
    std::ranges::transform(inverses, columns.begin(), [&](std::uint8_t x) {
      const std::uint8_t once = x ^ std::rotl(x, 1) ^ std::rotl(x, 2) ^ std::rotl(x, 3) ^ std::rotl(x, 4) ^ 0x63;
      return once * 0x01010100U ^ twice(once) * 0x01000001U;
    });
    return columns;
  }

  static Block aes_round(Block in, Block key) {
    static const std::array kColumns = make_columns();
    const auto bytes = std::bit_cast<std::array<std::uint8_t, 16>>(in);
    std::array<std::uint32_t, 4> out{};
#pragma GCC unroll 16
    for (int at = 0; at < 16; ++at) out[at / 4] ^= std::rotl(kColumns[bytes[(at + at % 4 * 4) % 16]], at % 4 * 8);
    return std::bit_cast<Block>(out) ^ key;
  }

  void update(const Pair& m) {
    s_ = {aes_round(s_[7], s_[0] ^ m[0]), aes_round(s_[0], s_[1]), aes_round(s_[1], s_[2]), aes_round(s_[2], s_[3]),
          aes_round(s_[3], s_[4] ^ m[1]), aes_round(s_[4], s_[5]), aes_round(s_[5], s_[6]), aes_round(s_[6], s_[7])};
  }

  std::array<Block, 8> s_{};
};

}  // namespace sennit::wire
