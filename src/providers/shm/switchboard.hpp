// Makes and takes the calls that open sessions, without ever blocking and within a fixed number of descriptors.
// A call that fails for a passing reason is made again until its owner cancels it.
#pragma once

#include <deque>
#include <list>
#include <unordered_map>

#include "base/random.hpp"
#include "providers/shm/handshake.hpp"
#include "transport/peer_table.hpp"

namespace sennit::shm {

class Switchboard {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual bool admits(const Address& caller) = 0;
    /// A session is open, whoever called. Any call of ours to that peer is over.
    virtual void introduced(PeerIndex peer, Introduction introduction, Time now) = 0;
    /// `no_route` means that nobody listens there.
    virtual void call_failed(PeerIndex peer, Errc reason) = 0;
  };

  /// `doorbell` is only watched, so that one descriptor tells of everything. Throws `Error`.
  Switchboard(const Identity& self, FileDescriptor listener, const FileDescriptor& doorbell, PeerTable& peers,
              Owner& owner);

  void call(PeerIndex peer);
  void cancel(PeerIndex peer);
  bool calling(PeerIndex peer) const { return wanted_.contains(peer); }
  std::size_t calls() const { return wanted_.size(); }
  /// Whether a greeting is expected soon.
  bool in_conversation(Time now) const { return now < expecting_until_; }

  /// Takes in greetings and new connections. Returns whether there were any.
  bool listen(Time now);
  /// Makes the calls that are due.
  void dial(Time now);
  Time next_deadline() const { return next_round_; }
  int wait_descriptor() const { return events_.get(); }

 private:
  struct Line {
    Handshake handshake;
    Time since;
    std::optional<PeerIndex> callee;  ///< Empty if the other side called.
  };
  using Lines = std::list<Line>;

  bool place_call(PeerIndex peer, Time now);
  void take_calls(Time now);
  bool free_incoming_line(Time now);
  void mute_listener(bool muted);
  void add_line(Lines& lines, Line line, Time now);
  bool resume(Lines& lines, Time now);
  bool advance(Line& line, Time now);
  Handshake::Step consider_offer(Line& line, Time now);
  void connect_through(Line& line, Time now);
  void hang_up(Line& line);
  void call_again(PeerIndex peer, Time now);
  void fail(PeerIndex peer, Errc reason);
  void schedule_round(Time now);

  const Identity& self_;
  PeerTable& peers_;
  Owner& owner_;
  UntrustedSocket listener_;
  FileDescriptor events_;
  Random random_;
  Duration retry_gap_;
  std::unordered_map<PeerIndex, Line*> wanted_;  ///< Null while the call waits in `queue_`.
  std::deque<PeerIndex> queue_;                  ///< May also hold peers that are no longer wanted.
  Lines outgoing_, incoming_;                    ///< Oldest first.
  std::unordered_map<int, Lines::iterator> by_socket_;
  Time next_round_ = kNever;
  Time expecting_until_{};
  bool muted_ = false;
};

}  // namespace sennit::shm
