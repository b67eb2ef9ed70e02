// What a worker writes down: one entry for each operation, filled in when it is posted and again when it ends.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <string_view>

#include "sennit/status.hpp"

namespace sennit::chaos {

/// Nanoseconds of the wall clock, which machines share, and which a time namespace leaves alone.
using Instant = std::int64_t;
inline constexpr Instant kMillisecond = 1'000'000;
inline constexpr Instant kSecond = 1000 * kMillisecond;

inline Instant wall_clock() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
}
inline double seconds(Instant span) { return static_cast<double>(span) / kSecond; }

/// An address of the roster, by number. Incarnations take a rank one after another.
using Rank = std::uint16_t;

/// Names one run of one worker. Later incarnations of a rank have larger ids.
using IncarnationId = std::uint64_t;
inline IncarnationId incarnation_id(Rank rank, Instant birth) {
  return static_cast<IncarnationId>(birth / kMillisecond) << 16 | rank;
}
inline Rank rank_of(IncarnationId incarnation) { return static_cast<Rank>(incarnation); }
inline Instant birth_of(IncarnationId incarnation) { return static_cast<Instant>(incarnation >> 16) * kMillisecond; }
/// Behind a fence, accesses wait for sends, and so for the peer's program. Half of the incarnations show that they need
/// not.
inline bool uses_fences(IncarnationId incarnation) { return (incarnation >> 16) % 2 != 0; }

enum class Kind : std::uint8_t {
  send,
  introduction,  ///< A send that tells a peer who we are.
  oversized,     ///< A send that is too large for its receive.
  inject,        ///< Ends with the flush that follows it.
  receive,
  receive_any,
  multi_receive,  ///< The buffer. Each message in it is also recorded as a `receive`.
  peek,
  discard,
  write,
  read,
  swap,
  fetch_add,
  add,
  shared_add,   ///< To a vector of counters that all peers and the owner share.
  slate_write,  ///< These three are of any small size, type and operation.
  slate_read,
  slate_atomic,
  annex_write,  ///< These two are to a region that may close at any moment.
  annex_read,
  trespass,  ///< An access that the target must refuse.
  landing,   ///< A peer's write with immediate data.
  watch,     ///< A receive that nothing matches, so that only its peer's failure ends it.
};
inline constexpr std::array<std::string_view, 23> kKindNames = {
    "send",          "introduction", "oversized send", "inject",      "named receive", "any-source receive",
    "multi-receive", "peek",         "discard",        "write",       "read",          "swap",
    "fetch-add",     "add",          "vector add",     "slate write", "slate read",    "slate atomic",
    "annex write",   "annex read",   "trespass",       "landing",     "watch"};
inline constexpr std::size_t kKinds = kKindNames.size();

inline std::string_view name(Kind kind) { return kKindNames[static_cast<std::size_t>(kind)]; }
inline bool is_send(Kind kind) { return kind <= Kind::inject; }
inline bool is_receive(Kind kind) { return kind >= Kind::receive && kind <= Kind::multi_receive; }
inline bool is_on_slate(Kind kind) { return kind >= Kind::slate_write && kind <= Kind::slate_atomic; }
inline bool is_on_annex(Kind kind) { return kind == Kind::annex_write || kind == Kind::annex_read; }
inline bool is_access(Kind kind) { return kind >= Kind::write && kind <= Kind::trespass; }

/// Whether the code blames the peer or the path to it.
inline bool blames_peer(Errc code) { return code >= Errc::no_route && code <= Errc::path_drops_data; }
/// Whether the code says that the peer is gone, which no silence can prove.
inline bool says_gone(Errc code) { return code == Errc::peer_exited || code == Errc::peer_closed; }

/// What a worker saw to be wrong when it held a completion against its memory.
enum class Flaw : std::uint8_t {
  none,
  wrong_bytes,      ///< A receive's buffer does not hold a whole message.
  wrong_report,     ///< The completion's peer, tag, size or outcome is not that of the operation.
  not_truncated,    ///< A message that cannot fit was said to.
  write_unseen,     ///< A completed write is not what a read, or the target itself, finds.
  wrong_fetch,      ///< A swap returned what was not there, or an update of a shared counter was lost.
  not_refused,      ///< A trespass succeeded, or a read of a closed region.
  touched_late,     ///< A buffer changed after its completion or beyond its message, or a region once closed.
  completed_again,  ///< A second completion came.
  miscounted,       ///< The counter disagrees with the completions.
};

struct Entry {
  Instant posted = 0;  ///< Before the library was called. For a send, nothing but that call comes after it.
  Instant ended = 0;   ///< 0 while pending. It rises with each completion, so it also gives their order.
  IncarnationId incarnation =
      0;  ///< The sender of what was received; else the incarnation that we believed to be at `rank`.
  /// Atomics: what was fetched. Receives: the buffer's offset while pending, and then when the message was posted.
  std::uint64_t value = 0;
  std::uint32_t sequence = 0;  ///< Of the message or write.
  std::uint32_t size = 0;
  Rank rank = 0;
  Kind kind = Kind::send;
  std::uint8_t slot = 0;  ///< Which of the worker's buffers for this rank and kind.
  std::uint8_t lane : 7 = 0;
  bool fenced : 1 = false;
  Errc code = Errc::ok;
  Outcome outcome = Outcome::happened;
  Flaw flaw = Flaw::none;

  bool succeeded() const { return ended != 0 && code == Errc::ok; }
  bool did_not_happen() const { return ended != 0 && code != Errc::ok && outcome == Outcome::did_not_happen; }
};
static_assert(sizeof(Entry) == 48);

/// What a worker observes of itself.
struct Note {
  enum class Topic : std::uint32_t {
    frozen,     ///< A thread that only sleeps woke late: the process was paused, or the machine stalled.
    starved,    ///< The main thread was runnable and got no processor.
    computing,  ///< It stayed out of the library on purpose, or was closing.
    footprint,
    in_send,  ///< A call that posts a send took this long to return.
    told,     ///< The library has been told, by `end`, that the incarnation `value` has taken its rank.
    event,    ///< Between `begin` and `end` the library raised an event about `rank`, for the reason `code`.
  };

  Instant begin = 0;
  Instant end = 0;
  Topic topic = Topic::frozen;
  std::uint32_t descriptors = 0;
  std::uint64_t resident_bytes = 0;  ///< Not counting the record and the worker's buffers.
  Rank rank = 0;
  Errc code = Errc::ok;
  std::uint64_t value = 0;
};

}  // namespace sennit::chaos
