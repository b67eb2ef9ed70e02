// AES-256-GCM with vector AES and carry-less multiplication, for any width of register.
//
// One pass reads the text, encrypts it in counter mode, writes it and hashes it, sixteen blocks at a time. GHASH is
// computed as POLYVAL on byte-reversed blocks (RFC 8452, appendix A), with one reduction for each sixteen products
// (Gueron and Kounavis, "Intel Carry-Less Multiplication Instruction and its Usage for Computing the GCM Mode").
//
// Invariant: no branch and no address depends on the key or the text.
//
// The file that includes this defines SENNIT_GCM_TARGET, the attribute that enables its instructions, and supplies
// `Lanes`: the operations on a register of several 16-byte blocks.
#pragma once

#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/byte_order.hpp"
#include "base/prefetch.hpp"
#include "wire/aes_gcm/aes_gcm.hpp"

#ifndef SENNIT_GCM_TARGET
#define SENNIT_GCM_TARGET [[gnu::target("avx2,vaes,vpclmulqdq,aes,pclmul")]]
#endif

namespace sennit::wire {

template <class Lanes>
class VectorGcm final : public AesGcm {
  using Block = __m128i;
  using Vector = decltype(Lanes::broadcast(Block{}));

  static constexpr std::size_t kRounds = 14, kChunkBlocks = 16, kChunkBytes = kChunkBlocks * sizeof(Block);
  static constexpr std::size_t kLanes = sizeof(Vector) / sizeof(Block), kChunkVectors = kChunkBlocks / kLanes;

 public:
  ~VectorGcm() override {
    explicit_bzero(round_keys_, sizeof round_keys_);
    explicit_bzero(powers_, sizeof powers_);
  }

  SENNIT_GCM_TARGET void set_key(const Key& key) override {
    expand(key);
    const Block hash_key = times_x(_mm_shuffle_epi8(encrypt_block(Block{}), byte_reversal()));
    Block power = powers_[kChunkBlocks - 1] = hash_key;
    for (std::size_t at = kChunkBlocks - 1; at-- > 0;) {
      Products product;
      product.add(Lanes::in_first_lane(power), Lanes::in_first_lane(hash_key));
      powers_[at] = power = product.reduce();
    }
  }

  SENNIT_GCM_TARGET Tag encrypt(std::uint64_t number, Associated associated, ConstBytes plain, std::byte* to) override {
    Tag tag;
    _mm_storeu_si128(reinterpret_cast<Block*>(tag.data()), transform<true>(number, associated, plain, to));
    return tag;
  }

  SENNIT_GCM_TARGET bool decrypt(std::uint64_t number, Associated associated, Bytes text, const Tag& tag) override {
    const Block difference = transform<false>(number, associated, text, text.data()) ^ load_block(tag.data());
    return _mm_testz_si128(difference, difference) != 0;
  }

 private:
  /// A sum of 256-bit products in each lane, not yet reduced.
  struct Products {
    Vector low{}, middle{}, high{};

    SENNIT_GCM_TARGET void add(Vector a, Vector b) {
      low ^= Lanes::template multiply<0x00>(a, b);
      middle ^= Lanes::template multiply<0x01>(a, b);
      middle ^= Lanes::template multiply<0x10>(a, b);
      high ^= Lanes::template multiply<0x11>(a, b);
    }
    /// Montgomery reduction, 64 bits at a time, and the sum over the lanes.
    SENNIT_GCM_TARGET Block reduce() const {
      const Vector modulus = Lanes::broadcast(polynomial());
      const Vector folded = middle ^ Lanes::swap_halves(low) ^ Lanes::template multiply<0x10>(low, modulus);
      return Lanes::sum(high ^ Lanes::swap_halves(folded) ^ Lanes::template multiply<0x10>(folded, modulus));
    }
  };

  SENNIT_GCM_TARGET static Block load_block(const std::byte* at) {
    return _mm_loadu_si128(reinterpret_cast<const Block*>(at));
  }
  SENNIT_GCM_TARGET static Block byte_reversal() { return _mm_set_epi64x(0x0001020304050607, 0x08090a0b0c0d0e0f); }
  SENNIT_GCM_TARGET static Vector reversed(Vector blocks) {
    return Lanes::shuffle(blocks, Lanes::broadcast(byte_reversal()));
  }
  /// POLYVAL's, without x^128.
  SENNIT_GCM_TARGET static Block polynomial() { return _mm_set_epi32(static_cast<int>(0xc2000000), 0, 0, 1); }
  SENNIT_GCM_TARGET static Block times_x(Block value) {
    const Block overflow = _mm_srai_epi32(_mm_shuffle_epi32(value, 0xff), 31);
    return (_mm_slli_epi64(value, 1) | _mm_slli_si128(_mm_srli_epi64(value, 63), 8)) ^ (overflow & polynomial());
  }

  /// FIPS 197, 5.2. With four equal columns, a last round is SubWord and the addition of its round key.
  SENNIT_GCM_TARGET void expand(const Key& key) {
    round_keys_[0] = load_block(key.data());
    round_keys_[1] = load_block(&key[sizeof(Block)]);
    for (std::size_t round = 2; round <= kRounds; ++round) {
      const bool rotates = round % 2 == 0;
      const Block last = _mm_shuffle_epi8(round_keys_[round - 1], _mm_set1_epi32(rotates ? 0x0c0f0e0d : 0x0f0e0d0c));
      Block words = round_keys_[round - 2];
      words ^= _mm_slli_si128(words, 4);
      words ^= _mm_slli_si128(words, 8);
      round_keys_[round] = words ^ _mm_aesenclast_si128(last, _mm_set1_epi32(rotates ? 1 << (round / 2 - 1) : 0));
    }
  }

  SENNIT_GCM_TARGET Block encrypt_block(Block block) const {
    block ^= round_keys_[0];
    for (std::size_t round = 1; round < kRounds; ++round) block = _mm_aesenc_si128(block, round_keys_[round]);
    return _mm_aesenclast_si128(block, round_keys_[kRounds]);
  }

  /// The next vectors of the key stream. The counters are kept byte-reversed, so that they can be added to.
  /// If `hash` is given, the chunk at `text` is added to it between the rounds, which keeps both kinds of instruction
  /// in flight.
  template <std::size_t Count>
  SENNIT_GCM_TARGET void generate(Vector& counters, Vector (&stream)[Count], Block* hash = nullptr,
                                  const std::byte* text = nullptr) const {
    Products products;
#pragma GCC unroll 16
    for (Vector& blocks : stream) {
      blocks = reversed(counters) ^ Lanes::broadcast(round_keys_[0]);
      counters += Lanes::broadcast(_mm_cvtsi32_si128(kLanes));
    }
#pragma GCC unroll 16
    for (std::size_t round = 1; round < kRounds; ++round) {
#pragma GCC unroll 16
      for (Vector& blocks : stream) blocks = Lanes::round(blocks, Lanes::broadcast(round_keys_[round]));
      if (hash != nullptr && round <= kChunkVectors) {
        absorb(products, *hash, Lanes::load(text + (round - 1) * sizeof(Vector)), round - 1, kChunkBlocks);
        asm(""
            : "+v"(products.low), "+v"(products.middle),
              "+v"(products.high));  // Else g++ puts off the sums, and spills.
      }
    }
    if (hash != nullptr) *hash = products.reduce();
#pragma GCC unroll 16
    for (Vector& blocks : stream) blocks = Lanes::last_round(blocks, Lanes::broadcast(round_keys_[kRounds]));
  }

  /// Adds the `index`-th vector of a run of `blocks` blocks, which is padded with zeros, to its hash.
  SENNIT_GCM_TARGET void absorb(Products& products, Block hash, Vector text, std::size_t index,
                                std::size_t blocks) const {
    products.add(index == 0 ? reversed(text) ^ Lanes::in_first_lane(hash) : reversed(text),
                 Lanes::load(&powers_[kChunkBlocks - blocks + index * kLanes]));
  }

  /// Takes `hash` and `text` as `generate` does.
  SENNIT_GCM_TARGET void transform_chunk(Vector& counters, const std::byte* from, std::byte* to, Block* hash,
                                         const std::byte* text) const {
    Vector stream[kChunkVectors];
    generate(counters, stream, hash, text);
#pragma GCC unroll 16
    for (std::size_t i = 0; i < kChunkVectors; ++i) {
      Lanes::store(to + i * sizeof(Vector), Lanes::load(from + i * sizeof(Vector)) ^ stream[i]);
    }
  }

  SENNIT_GCM_TARGET Block hash_chunk(Block hash, const std::byte* text) const {
    Products products;
#pragma GCC unroll 16
    for (std::size_t i = 0; i < kChunkVectors; ++i)
      absorb(products, hash, Lanes::load(text + i * sizeof(Vector)), i, kChunkBlocks);
    return products.reduce();
  }

  /// For a whole number of chunks, at least one. It is the ciphertext that is hashed, so encryption hashes one chunk
  /// behind.
  template <bool Encrypting>
  SENNIT_GCM_TARGET Block transform_chunks(Vector& counters, Block hash, ConstBytes chunks, std::byte* to) const {
    if constexpr (Encrypting) transform_chunk(counters, chunks.data(), to, nullptr, nullptr);
    for (std::size_t at = Encrypting ? kChunkBytes : 0; at < chunks.size(); at += kChunkBytes) {
      for (std::size_t line = 0; Encrypting && line < kChunkBytes; line += kCacheLine)
        prefetch_next_page(&chunks[at + line]);
      transform_chunk(counters, &chunks[at], to + at, &hash, Encrypting ? to + at - kChunkBytes : &chunks[at]);
    }
    return Encrypting ? hash_chunk(hash, to + chunks.size() - kChunkBytes) : hash;
  }

  /// For less than a chunk.
  template <bool Encrypting>
  SENNIT_GCM_TARGET Block transform_rest(Vector counters, Block hash, ConstBytes rest, std::byte* to) const {
    const std::size_t blocks = (rest.size() + sizeof(Block) - 1) / sizeof(Block);
    Products products;
    for (std::size_t at = 0; at < rest.size(); at += sizeof(Vector)) {
      const std::size_t size = std::min(rest.size() - at, sizeof(Vector));
      Vector stream[1];
      generate(counters, stream);
      const Vector input = Lanes::load_part(&rest[at], size), output = Lanes::keep_part(input ^ stream[0], size);
      Lanes::store_part(to + at, output, size);
      absorb(products, hash, Encrypting ? output : input, at / sizeof(Vector), blocks);
    }
    return products.reduce();
  }

  /// Returns the tag.
  template <bool Encrypting>
  [[gnu::flatten]] SENNIT_GCM_TARGET Block transform(std::uint64_t number, Associated associated, ConstBytes text,
                                                     std::byte* to) const {
    const Block first_counter = _mm_set_epi64x(std::int64_t{1} << 56, std::bit_cast<std::int64_t>(number));
    Vector counters = reversed(Lanes::broadcast(first_counter)) + Lanes::counting_from_one();
    const Block lengths = _mm_set_epi64x(8 * Associated::extent, 8 * std::ssize(text));

    Products header;
    absorb(header, Block{}, Lanes::load_24(associated.data()), 0, 2);
    Block hash = header.reduce();
    const std::size_t whole = text.size() / kChunkBytes * kChunkBytes;
    if (whole != 0) hash = transform_chunks<Encrypting>(counters, hash, text.first(whole), to);
    if (whole != text.size()) hash = transform_rest<Encrypting>(counters, hash, text.subspan(whole), to + whole);

    Products last;
    last.add(Lanes::in_first_lane(hash ^ lengths), Lanes::in_first_lane(powers_[kChunkBlocks - 1]));
    return _mm_shuffle_epi8(last.reduce(), byte_reversal()) ^ encrypt_block(first_counter);
  }

  /// The hash key to the 16th, the 15th and so on, and then zeros for a vector that reaches beyond the first power.
  alignas(Vector) Block powers_[kChunkBlocks + kLanes - 1]{};
  Block round_keys_[kRounds + 1]{};
};

}  // namespace sennit::wire
