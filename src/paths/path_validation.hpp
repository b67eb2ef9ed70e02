// The one exchange that changes where we send, after RFC 9000, section 8.2:
//
//     A -> B   challenge(t)            on the path to be tried
//     B -> A   response(echo t, u)     on the same path backwards: A moves to it
//     A -> B   confirm(echo u)         B moves to it
//
// Each side moves only on an envelope that is sealed with the job's key and echoes its own clock since its last move.
// So the path has just worked in both directions, and nothing that is forged or replayed can divert a session.
//
// One answered trial does not show that the present path is broken: congestion or a stall may just have ended. So the
// first response only makes its path a candidate. We move if the present path then stays silent again and another
// answers again. Any answer on the present path clears the matter.
//
// A challenge that came on a probe is answered by the packet that answers the probe, and the confirmation is
// piggybacked on the next, so the exchange adds nothing to the load of a busy endpoint. A challenge is ignored if an
// answer is owed already: the old path has then just worked, and we were only slow.
#pragma once

#include "paths/shared_state.hpp"

namespace sennit::paths {

class PathValidation {
 public:
  explicit PathValidation(SharedState& shared) : shared_(shared) {}

  /// `path` leads back to the envelope's source. `alone`: no packet came with it.
  void take(const wire::Envelope& envelope, const Path& path, bool alone, Time arrived, Time now);
  /// If the peer is owed a response or a confirmation, the departure that carries it.
  std::optional<Departure> take_reply(const Address& peer, Route& route, Time now);

 private:
  void take_challenge(const wire::Envelope& envelope, const Path& path, Time now);
  void take_response(const wire::Envelope& envelope, const Path& path, bool alone, Time sent, Time now);
  void take_confirm(const Address& peer, const Path& path, Time sent, Time now);
  void move(const Address& peer, Route& route, const Path& path, Time now);

  SharedState& shared_;
};

}  // namespace sennit::paths
