#pragma once

#include <cstdint>

#include "sennit/completion.hpp"
#include "transport/peer_table.hpp"

namespace sennit::messaging {

/// The source of a receive or peek that takes a message from any peer. Its completion names this too if it never
/// matched.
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

  /// Called when an operation ends. The sink may fill in the completion's `peer` and `address`. `counter`, if set,
  /// counts it. `enqueue` is false for the success of a quiet operation.
  virtual void completed(Completion& completion, PeerIndex peer, Counter* counter, bool enqueue) = 0;
  /// A shortcut in place of `completed`, for a success that has no counter and is to be enqueued: of a send, or of a
  /// receive whose message has only now arrived. Returns the completion in its final place, as it is by default but for
  /// its `peer`, for the caller to fill in at once. Or it does nothing, and returns null.
  virtual Completion* enqueue_success(PeerIndex /*peer*/, Operation /*operation*/) { return nullptr; }
  /// Called when a peer's RMA operation has succeeded here. `region_counter` is the region's write counter, if it has
  /// one and was written.
  virtual void accessed(RemoteAccess access, Counter* region_counter) = 0;
  /// Called when a session opens or ends. The sink fills in the event's `peer` and `address`. It follows the
  /// completions of what failed with the session, except those whose buffers the transport still holds.
  virtual void peer_changed(PeerEvent& event, PeerIndex peer) = 0;
  /// Called after the event of a lapsed session, to say that all operations still pending with the peer belong to the
  /// next session.
  virtual void operations_moved(PeerIndex /*peer*/) {}
  /// Whether so many completions lie unread that peers must not add any of their own, such as those of remote writes.
  virtual bool completions_piled_up() const { return false; }
  /// Called when a message has been parked whole, so that only the application's return can complete its receive.
  virtual void needs_caller() {}
};

}  // namespace sennit::messaging
