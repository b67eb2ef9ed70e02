// The algorithm of AEGIS-128L, for any width of register. Its steps have the names that the specification gives them.
// Each 16-byte lane of a register belongs to another packet, and no step mixes lanes. No branch or address depends on a
// key, a text or a tag.
//
// The file that includes this defines SENNIT_AEGIS_TARGET, the attribute that enables its instructions, and supplies
// `Lanes` for each width. These are types of its own, so that no two files share an instantiation:
//
//     Vector                                   a register
//     round(in, key)                           AESRound in each lane
//     join(blocks), spread(block)              a register from one block for each lane, or from one for all
//     load(from, offset, first, second)        two registers, from 32 bytes at the offset in each lane's source
//     store(at, stride, first, second)         the reverse, to places at equal distances
#pragma once

#include <algorithm>
#include <cstring>

#include "base/byte_order.hpp"
#include "base/copy_few.hpp"
#include "base/prefetch.hpp"
#include "wire/aegis/aegis.hpp"

#ifndef SENNIT_AEGIS_TARGET
#define SENNIT_AEGIS_TARGET
#endif

namespace sennit::wire::aegis {

using Block = long long __attribute__((vector_size(16)));

template <std::size_t Count>
using Sources = std::array<const std::byte*, Count>;

inline constexpr std::size_t kRateBytes = 2 * sizeof(Block);  // What one update absorbs.
inline constexpr std::size_t kTrailerBytes = Aegis::kNumberBytes + Aegis::kTagBytes;

/// All of `Lanes` that needs no special instruction, for a register of one lane.
template <class File>
struct OneLane {
  using Vector = Block;

  static Block spread(Block block) { return block; }
  static Block join(const std::array<Block, 1>& blocks) { return blocks[0]; }
  static void load(const Sources<1>& from, std::size_t offset, Block& first, Block& second) {
    first = sennit::load<Block>(from[0] + offset);
    second = sennit::load<Block>(from[0] + offset + sizeof(Block));
  }
  static void store(std::byte* at, std::size_t, Block first, Block second) {
    sennit::store(at, first);
    sennit::store(at + sizeof(Block), second);
  }
};

/// The state of as many packets as a register has lanes.
template <class Lanes>
class State {
 public:
  using Vector = typename Lanes::Vector;

  /// Init.
  SENNIT_AEGIS_TARGET State(Vector key, Vector nonce) {
    const Vector c0 = Lanes::spread(load<Block>(std::as_bytes(std::span(kC0)).data()));
    const Vector c1 = Lanes::spread(load<Block>(std::as_bytes(std::span(kC1)).data()));
    s0_ = key ^ nonce, s1_ = c1, s2_ = c0, s3_ = c1;
    s4_ = key ^ nonce, s5_ = key ^ c0, s6_ = key ^ c1, s7_ = key ^ c0;
#pragma GCC unroll 10
    for (int turn = 0; turn < 10; ++turn) update(nonce, key);
  }

  /// Update. A round ends by adding its key, so S0 and S4 can be added afterwards, which shortens the wait for them.
  SENNIT_AEGIS_TARGET void update(Vector m0, Vector m1) {
    const Vector last = s7_;
    s7_ = Lanes::round(s6_, s7_);
    s6_ = Lanes::round(s5_, s6_);
    s5_ = Lanes::round(s4_, s5_);
    s4_ = Lanes::round(s3_, m1) ^ s4_;
    s3_ = Lanes::round(s2_, s3_);
    s2_ = Lanes::round(s1_, s2_);
    s1_ = Lanes::round(s0_, s1_);
    s0_ = Lanes::round(last, m0) ^ s0_;
  }

  /// The two blocks of key stream that Enc and Dec add to a text.
  SENNIT_AEGIS_TARGET Vector z0() const { return s6_ ^ s1_ ^ (s2_ & s3_); }
  SENNIT_AEGIS_TARGET Vector z1() const { return s2_ ^ s5_ ^ (s6_ & s7_); }

  /// Finalize, which returns the tags.
  SENNIT_AEGIS_TARGET Vector finalize(std::size_t associated_bytes, std::size_t text_bytes) {
    const Block bits{static_cast<long long>(associated_bytes) * 8, static_cast<long long>(text_bytes) * 8};
    const Vector t = s2_ ^ Lanes::spread(bits);
#pragma GCC unroll 7
    for (int turn = 0; turn < 7; ++turn) update(t, t);
    return s0_ ^ s1_ ^ s2_ ^ s3_ ^ s4_ ^ s5_ ^ s6_;
  }

 private:
  static constexpr std::array<std::uint8_t, 16> kC0{0x00, 0x01, 0x01, 0x02, 0x03, 0x05, 0x08, 0x0d,
                                                    0x15, 0x22, 0x37, 0x59, 0x90, 0xe9, 0x79, 0x62};
  static constexpr std::array<std::uint8_t, 16> kC1{0xdb, 0x3d, 0x18, 0x55, 0x6d, 0xc2, 0x2f, 0xf1,
                                                    0x20, 0x11, 0x31, 0x42, 0x73, 0xb5, 0x28, 0xdd};

  Vector s0_, s1_, s2_, s3_, s4_, s5_, s6_, s7_;
};

/// As many packets as a register has lanes.
template <class Lanes>
class Group {
 public:
  using Vector = typename Lanes::Vector;
  static constexpr std::size_t kLanes = sizeof(Vector) / sizeof(Block);

  Group(const PacketRun& run, std::size_t index, std::size_t header_bytes)
      : first_(run[index].data()),
        stride_(run.stride),
        header_bytes_(header_bytes),
        body_bytes_(run.packet_bytes - header_bytes - kTrailerBytes),
        ahead_(run.ahead != nullptr ? offset_address(run.ahead, index * body_bytes_) : first_) {}

  /// Encrypt.
  SENNIT_AEGIS_TARGET void seal(const Aegis::Key& key, const std::byte* const* bodies) const {
    // A source may end with its last byte, so its partial block is copied first, and encrypted where a trailer follows.
    const std::size_t whole = whole_blocks_of(body_bytes_);
    const Sources<kLanes> from = sources(bodies);
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      std::byte* to = body() + lane * stride_;
      if (from[lane] != to) copy_few<kRateBytes>(to + whole, {from[lane] + whole, body_bytes_ - whole});
    }
    scatter(tag(), transform<true>(key, from));
  }

  /// Decrypt. All 128 bits of a tag are compared at once.
  SENNIT_AEGIS_TARGET void open(const Aegis::Key& key, bool* authentic) const {
    const Vector given = gather(tag());
    const Vector difference = given ^ transform<false>(key, sources(nullptr));
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < kLanes; ++lane)
      authentic[lane] = (difference[2 * lane] | difference[2 * lane + 1]) == 0;
  }

 private:
  /// A partial block of a packet, read as two halves. The trailer is longer than a half, so one that starts before it
  /// lies within the packet. If the second has no byte of the text, it is read from the place of the first.
  struct Partial {
    std::size_t second_offset;
    Vector first_mask, second_mask;  ///< All ones in the bytes of the text.

    SENNIT_AEGIS_TARGET explicit Partial(std::size_t bytes) : second_offset(bytes > sizeof(Block) ? sizeof(Block) : 0) {
      alignas(64) static constexpr std::array<std::int64_t, 8> kOnesThenZeros{-1, -1, -1, -1};
      const std::byte* mask = std::as_bytes(std::span(kOnesThenZeros)).data() + kRateBytes - bytes;
      first_mask = Lanes::spread(load<Block>(mask));
      second_mask = Lanes::spread(load<Block>(mask + sizeof(Block)));
    }
  };

  static std::size_t whole_blocks_of(std::size_t bytes) { return bytes - bytes % kRateBytes; }
  std::byte* body() const { return first_ + header_bytes_; }
  std::byte* number() const { return body() + body_bytes_; }
  std::byte* tag() const { return number() + Aegis::kNumberBytes; }

  Sources<kLanes> sources(const std::byte* const* bodies) const {
    Sources<kLanes> from;
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < kLanes; ++lane)
      from[lane] = bodies != nullptr ? bodies[lane] : body() + lane * stride_;
    return from;
  }
  SENNIT_AEGIS_TARGET Vector gather(const std::byte* at) const {
    std::array<Block, kLanes> blocks;
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < kLanes; ++lane) blocks[lane] = load<Block>(at + lane * stride_);
    return Lanes::join(blocks);
  }
  SENNIT_AEGIS_TARGET void scatter(std::byte* at, Vector vector) const {
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < kLanes; ++lane)
      std::memcpy(at + lane * stride_, reinterpret_cast<const std::byte*>(&vector) + lane * sizeof(Block),
                  sizeof(Block));
  }
  SENNIT_AEGIS_TARGET Vector nonces(const Aegis::Key& key) const {
    std::array<Block, kLanes> blocks;
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < kLanes; ++lane)
      blocks[lane] = Block{load<long long>(number() + lane * stride_), load<long long>(&key[sizeof(Block)])};
    return Lanes::join(blocks);
  }

  /// Absorb, for each block of the headers.
  SENNIT_AEGIS_TARGET void absorb_headers(State<Lanes>& state) const {
    for (std::size_t at = 0; at < header_bytes_; at += kRateBytes) {
      const Partial block(std::min(header_bytes_ - at, kRateBytes));
      state.update(gather(first_ + at) & block.first_mask,
                   gather(first_ + at + block.second_offset) & block.second_mask);
    }
  }

  /// Keeps the compiler from reading a source a second time, when it may have changed.
  SENNIT_AEGIS_TARGET static void pin(Vector& vector) {
#ifdef __x86_64__
    asm("" : "+v"(vector));
#else
    asm("" : "+w"(vector));
#endif
  }

  enum class Cache : std::uint8_t { second = 2, first = 3 };  // As `__builtin_prefetch` numbers them.

  /// Prefetches the bytes after `start` as fast as the group works. The processor's own prefetcher does not follow such
  /// short streams.
  template <Cache Into>
  [[gnu::always_inline]] static void prefetch_in_step(const std::byte* start, std::size_t offset) {
#pragma GCC unroll 2
    for (std::size_t at = 0; at < kLanes * kRateBytes; at += kCacheLine)
      __builtin_prefetch(offset_address(start, kLanes * offset + at), 0, static_cast<int>(Into));
  }

  /// Enc or Dec for each block of the bodies, between Init and Finalize. Returns the tags.
  template <bool Seals>
  SENNIT_AEGIS_TARGET Vector transform(const Aegis::Key& key, const Sources<kLanes>& from) const {
    State<Lanes> state(Lanes::spread(load<Block>(key.data())), nonces(key));
    absorb_headers(state);
    const std::size_t whole = whole_blocks_of(body_bytes_);
    // Copies, or each store would make the compiler read these again.
    const std::byte *const next_group = offset_address(from.back(), body_bytes_), *const ahead = ahead_;
    std::byte* const to = body();
    const std::size_t stride = stride_;
#pragma GCC unroll 2
    for (std::size_t at = 0; at < whole; at += kRateBytes) {
      prefetch_in_step<Cache::second>(next_group, at);
      if constexpr (Seals) {
        // A burst is larger than the first cache, and unaligned stores that miss it wait one after another.
        prefetch_in_step<Cache::first>(offset_address(to, kLanes * stride), at);
      } else {
        prefetch_in_step<Cache::second>(ahead, at);
      }
      Vector in0, in1;
      Lanes::load(from, at, in0, in1);
      pin(in0), pin(in1);
      const Vector out0 = in0 ^ state.z0(), out1 = in1 ^ state.z1();
      Lanes::store(to + at, stride, out0, out1);
      state.update(Seals ? in0 : out0, Seals ? in1 : out1);
    }
    if (whole != body_bytes_) {
      // The bytes beyond the text are written back as they were. The first half goes last, as it may have one place
      // with the second.
      const Partial block(body_bytes_ - whole);
      std::byte* at = body() + whole;
      const Vector in0 = gather(at), in1 = gather(at + block.second_offset);
      const Vector out0 = in0 ^ (state.z0() & block.first_mask), out1 = in1 ^ (state.z1() & block.second_mask);
      scatter(at + block.second_offset, out1);
      scatter(at, out0);
      state.update((Seals ? in0 : out0) & block.first_mask, (Seals ? in1 : out1) & block.second_mask);
    }
    return state.finalize(header_bytes_, body_bytes_);
  }

  std::byte* first_;
  std::size_t stride_, header_bytes_, body_bytes_;
  const std::byte* ahead_;
};

/// The cipher that takes a run in groups of the first of `Widths`, and what is left by the next. The last has one lane.
template <class... Widths>
class Runs {
 public:
  static Aegis functions(std::string_view instructions) { return {instructions, seal, open}; }

 private:
  static void seal(const Aegis::Key& key, const PacketRun& run, std::size_t header_bytes,
                   const std::byte* const* bodies) {
    std::size_t index = 0;
    const auto by_groups = [&]<class Lanes>(Lanes) {
      for (; run.count - index >= Group<Lanes>::kLanes; index += Group<Lanes>::kLanes)
        seal_group<Lanes>(key, run, index, header_bytes, bodies != nullptr ? bodies + index : nullptr);
    };
    (by_groups(Widths{}), ...);
  }

  static void open(const Aegis::Key& key, const PacketRun& run, std::size_t header_bytes, bool* authentic) {
    std::size_t index = 0;
    const auto by_groups = [&]<class Lanes>(Lanes) {
      for (; run.count - index >= Group<Lanes>::kLanes; index += Group<Lanes>::kLanes)
        open_group<Lanes>(key, run, index, header_bytes, authentic + index);
    };
    (by_groups(Widths{}), ...);
  }

  // All is inlined into these two, so that the state stays in registers.
  template <class Lanes>
  [[gnu::flatten]] SENNIT_AEGIS_TARGET static void seal_group(const Aegis::Key& key, const PacketRun& run,
                                                              std::size_t index, std::size_t header_bytes,
                                                              const std::byte* const* bodies) {
    Group<Lanes>(run, index, header_bytes).seal(key, bodies);
  }
  template <class Lanes>
  [[gnu::flatten]] SENNIT_AEGIS_TARGET static void open_group(const Aegis::Key& key, const PacketRun& run,
                                                              std::size_t index, std::size_t header_bytes,
                                                              bool* authentic) {
    Group<Lanes>(run, index, header_bytes).open(key, authentic);
  }
};

}  // namespace sennit::wire::aegis
