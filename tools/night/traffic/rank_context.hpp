#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "night/backend.hpp"
#include "night/options.hpp"
#include "night/plan/prng.hpp"
#include "night/tally.hpp"

namespace sennit::night {

/// Keeps the tags and tokens of the parts of a rank apart.
enum class Channel : std::uint8_t { computing = 1, sum, halos, notes, tasks, gather, blocks, chain, phases };

/// Equal pieces of the window or of the buffers.
struct Slots {
  std::size_t start = 0;
  std::size_t size_bytes = 0;
  std::size_t stride_bytes = 0;

  std::size_t offset(std::size_t slot) const { return start + slot * stride_bytes; }
};

/// What the parts of one rank share: its memory, its back end, the current step, and its tally.
class RankContext {
 public:
  RankContext(const Options& options, Place place, std::uint32_t first_step = 0, const Tally& so_far = {})
      : options(options), place(place), prng(options.seed), step_(first_step), tally_(so_far) {}

  const Options options;
  const Place place;
  const Prng prng;

  /// Parts reserve their memory as they are constructed. `open` then allocates it all.
  Slots reserve_window(std::size_t count, std::size_t size_bytes) { return reserve(window_bytes_, count, size_bytes); }
  Slots reserve_buffers(std::size_t count, std::size_t size_bytes) { return reserve(buffer_bytes_, count, size_bytes); }
  /// A 64-bit counter in the window that grows by so much in each step. It starts where the first step needs it.
  Slots reserve_counter(std::uint64_t per_step);
  void open(Backend& backend);
  Bytes window(const Slots& slots, std::size_t slot) const;
  Bytes buffer(const Slots& slots, std::size_t slot) const;

  std::uint32_t step() const { return step_; }
  void next_step();

  /// A tag of the current step. `detail` is below 32.
  std::uint32_t tag(Channel channel, int detail = 0) const;
  static Token token(Channel channel, std::size_t index) { return static_cast<Token>(channel) << kIndexBits | index; }
  static Channel channel_of(Token token) { return static_cast<Channel>(token >> kIndexBits); }
  static std::size_t index_of(Token token) { return token & ((1 << kIndexBits) - 1); }

  void post(const Request& request);
  void compute(Duration duration, Token token);

  /// Counts the bytes as wrong unless they are the contents of this key, and of this size.
  void check(Bytes received, std::size_t expected_bytes, std::uint64_t key);
  void expect(bool right) { tally_.wrong += !right; }
  /// True once, if `Options::survive` is set and anything was wrong.
  bool take_bad_news() { return options.survive && tally_.wrong != 0 && !std::exchange(bad_news_told_, true); }
  const Tally& tally() const { return tally_; }

  /// Requests posted and not yet completed.
  std::size_t pending = 0;
  /// Tickets taken less tickets issued, hashed. The sum over all ranks is 0 if each was taken exactly once.
  std::uint64_t ticket_balance = 0;

 private:
  static constexpr int kIndexBits = 24;

  static Slots reserve(std::size_t& used_bytes, std::size_t count, std::size_t size_bytes);

  Backend* backend_ = nullptr;
  std::size_t window_bytes_ = 0, buffer_bytes_ = 0;
  Bytes window_, buffers_;
  std::uint32_t step_ = 0;
  std::vector<std::pair<Slots, std::uint64_t>> counters_;  ///< With their first values.
  bool bit_flipped_ = false, bad_news_told_ = false;
  Tally tally_;
};

}  // namespace sennit::night
