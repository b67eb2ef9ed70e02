// How a process that thousands wait for learns that they are alive, without asking each of them.
//
// Every busy process of a job that is large enough for such a hub, and any other that waits for one or is asked by one,
// marks itself awake in its machine's shared memory twice a second. When one of them answers a padded probe of that
// peer's, the padding lists the neighbours that are awake: port, part of the incarnation, and the age of the mark. So
// one exchange with a machine covers all of its processes.
//
// Invariant: a listed process ran no earlier than its age before the probe left, and its machine carried that probe
// both ways. A process that is paused or dead drops out of the list, and is then probed for itself.
#pragma once

#include "reliable/session/sessions.hpp"
#include "transport/liveness.hpp"

namespace sennit::reliable {

class RollCall {
 public:
  RollCall(Liveness& liveness, const Sessions& sessions, Random& random)
      : liveness_(liveness), sessions_(sessions), random_(random) {}

  /// Lists this machine's awake processes in the padding of an answer to `peer`, if that is a hub. The rest is zeros.
  void write(PeerIndex peer, Bytes padding, Time now);
  /// Reads the list in the padding of `peer`'s answer to a probe sent at `asked`, and counts the listed processes as
  /// alive.
  void take(PeerIndex peer, ConstBytes padding, Time asked, Time now);

 private:
  Liveness& liveness_;
  const Sessions& sessions_;
  Random& random_;
};

}  // namespace sennit::reliable
