#pragma once

#include <cstdint>

#include "sennit/completion.hpp"
#include "transport/peer_table.hpp"

namespace sennit::messaging {

/// As the source of a receive or peek: whoever. Also the peer of such a receive's completion if it never matched.
inline constexpr PeerIndex kAnySource{~0U};

enum class RemoteAccess : std::uint8_t {
  read,   ///< A read, or an atomic that fetches.
  write,  ///< A write, or an atomic that does not fetch.
};

/// Where a messenger reports. Its methods are called from within any call into the messenger, posting calls included.
/// They must not call the messenger back, nor throw.
class Sink {
 public:
  virtual ~Sink() = default;

  /// An operation ended. `completion` is complete but for `peer` and `address`, which the sink may fill in in place.
  /// `counter`, if set, counts it. `enqueue` is false for the success of a quiet operation.
  virtual void completed(Completion& completion, PeerIndex peer, Counter* counter, bool enqueue) = 0;
  /// A peer's RMA operation succeeded. `region_counter` is the region's write counter, if it has one and was written.
  virtual void accessed(RemoteAccess access, Counter* region_counter) = 0;
  /// `event` is complete but for `peer` and `address`. It follows the completions of what failed with the session,
  /// except those whose buffers the transport still holds.
  virtual void peer_changed(PeerEvent& event, PeerIndex peer) = 0;
  /// Follows the event of a lapsed session: all that is pending with the peer belongs to the next one.
  virtual void operations_moved(PeerIndex /*peer*/) {}
  /// Whether so many completions lie unread that peers must cause no more than the application has posted.
  virtual bool completions_piled_up() const { return false; }
};

}  // namespace sennit::messaging
