#pragma once

#include <vector>

#include "reliable/greeter.hpp"
#include "reliable/links.hpp"

namespace sennit::reliable {

/// All that happens because time passes, and the ways a session ends: silence, a path that drops data, and closing.
///
/// To close, a link waits until the peer has all of our stream, and then says goodbye, which carries our last
/// acknowledgement. The peer answers that it holds no session. That answer can be lost after the peer has gone, so
/// goodbyes are counted, not timed.
class Warden final : Liveness::Subject {
 public:
  Warden(Commons& commons, Links& links, Greeter& greeter) : commons_(commons), links_(links), greeter_(greeter) {}

  [[gnu::noinline]] void run_timers(Time now);
  Time next_deadline() const;
  void end_doomed(Time now) {
    while (const auto peer = links_.next_doomed()) end(*peer, now);
  }

  void begin_close();
  bool closing() const { return closing_; }
  std::size_t lingering_peers() const;

 private:
  bool needs(PeerIndex peer) const override;
  void probe(PeerIndex peer, Time now) override;
  Liveness::Swamped swamped(PeerIndex peer, Time now) const override;
  void give_up(PeerIndex peer, Time now) override;

  [[gnu::noinline]] void end(PeerIndex peer, Time now);
  void tend(Link& link, Time now);
  void mind_path(Link& link, Time now);
  void take_leave(Time now);
  void say_goodbye(Link& link, Time now);

  Commons& commons_;
  Links& links_;
  Greeter& greeter_;
  bool closing_ = false;
  std::vector<PeerIndex> leaving_;  ///< Peers that have not been told goodbye yet.
  Time next_leave_{};
  Duration leave_gap_{};
};

}  // namespace sennit::reliable
