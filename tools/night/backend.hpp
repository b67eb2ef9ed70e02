// What the night asks of a messaging library. Nothing here blocks, so one thread can run thousands of ranks.
#pragma once

#include <cstddef>
#include <cstdint>

#include "sennit/buffers.hpp"
#include "sennit/time.hpp"

namespace sennit::night {

/// Names a request in `Rank::complete`. No two pending requests of a rank share one, and none is 0.
using Token = std::uint32_t;

inline constexpr int kAnyRank = -1;
/// Tags stay below this, which every MPI allows.
inline constexpr std::uint32_t kTagLimit = 1 << 15;

struct Request {
  enum class Kind : std::uint8_t {
    send,       ///< May complete as soon as the buffer is free, or as late as the match.
    receive,    ///< Exact tag; `peer` may be `kAnyRank`.
    read,       ///< From `offset` in the peer's window.
    write,      ///< To `offset` in the peer's window. Completes only once the target can see the bytes.
    fetch_add,  ///< Adds 1 to the 64-bit integer at `offset`. The buffer's 8 bytes receive the value from before.
  };

  Kind kind = Kind::send;
  int peer = 0;  ///< May be the rank itself.
  std::uint32_t tag = 0;
  std::size_t offset = 0;
  Bytes buffer;
  Token token = 0;
};

class Backend {
 public:
  virtual ~Backend() = default;

  /// A rank's constructor calls each of these once. The memory is zeroed, aligned to 8 bytes or more, and outlives
  /// the rank. The window, of the same size on every rank, is what peers read, write and add to; the buffers of the
  /// rank's requests lie in the other.
  virtual Bytes allocate_window(std::size_t size_bytes) = 0;
  virtual Bytes allocate_buffers(std::size_t size_bytes) = 0;

  /// Each of these is answered by one later call of `Rank::complete`, never from within the call.
  virtual void post(const Request& request) = 0;
  /// The rank's thread stays out of the library for this long; completions wait until then.
  virtual void compute(Duration duration, Token token) = 0;
};

}  // namespace sennit::night
