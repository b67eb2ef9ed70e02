// Makes and accepts the unix-socket connections over which sessions are opened. It never blocks, and it holds a fixed
// number of descriptors however many peers connect at once. A connection is closed as soon as its handshake is over.
//
// An attempt that fails for a passing reason, such as a full backlog, is repeated with jitter until its owner cancels
// it. When two endpoints connect to each other at once, the connection from the lower address wins, as in BGP's
// collision detection (RFC 4271, 6.8). The invariant is that one session at most comes of the two.
//
// When hundreds of processes all call each other, the handshakes together take longer than the peer timeout. They wait
// for cores, for connections, and for the kernel to let descriptors travel. So while slow handshakes keep succeeding,
// the wait does not count against a peer that the kernel shows running. See journal/crowded-handshakes.md.
#pragma once

#include <deque>
#include <list>
#include <unordered_map>

#include "base/random.hpp"
#include "providers/shm/handshake.hpp"
#include "transport/peer_table.hpp"

namespace sennit::shm {

class ConnectionManager {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual bool admits(const Address& client) = 0;
    /// Called at most once in an attempt to connect, when the peer has answered. It ran at `then` or later.
    virtual void answered(PeerIndex peer, Time then) = 0;
    /// Called when a session has opened, whichever side connected. Any attempt of ours to reach that peer is then over.
    virtual void connected(PeerIndex peer, HandshakeResult result, Time now) = 0;
    /// Called when an attempt to connect has failed for good. The reason `no_route` means that nobody listens there.
    virtual void connect_failed(PeerIndex peer, Errc reason) = 0;
  };

  /// `doorbell` is never read here, but is watched so that `wait_descriptor` covers it too. Throws `Error`.
  ConnectionManager(const Identity& self, const FileDescriptor& listener, const FileDescriptor& doorbell,
                    PeerTable& peers, Owner& owner);

  void connect(PeerIndex peer, Time now);
  void cancel(PeerIndex peer);
  /// Ends the sessions that we have offered, which their servers may have opened already.
  void end_offered(Ending ending);
  bool connecting(PeerIndex peer) const { return wanted_.contains(peer); }
  /// Nothing unless a connection of ours to the peer is open.
  std::optional<Awaited> awaited(PeerIndex peer) const;
  /// Takes a look at the peer's process, and returns the time up to which a crowd of handshakes explains the wait.
  Time excused_until(PeerIndex peer, Time now);
  std::size_t pending() const { return wanted_.size(); }
  /// Whether a handshake message is expected soon.
  bool expects_message(Time now) const { return now < expecting_until_; }

  /// Takes in handshake messages and new connections. Returns whether there were any.
  bool listen(Time now);
  /// Makes the attempts that are due.
  void retry_due(Time now);
  Time next_deadline() const { return next_round_; }
  int wait_descriptor() const { return events_.get(); }

 private:
  struct Connection {
    Handshake handshake;
    Time since;
    std::optional<PeerIndex> server;  ///< The peer that we connected to, or empty if the other side connected to us.
  };
  using Connections = std::list<Connection>;
  struct Attempt {
    Time since;
    Connection* connection = nullptr;  ///< It is null while the attempt waits in `queue_`.
    bool was_answered = false;
    std::optional<ucred> listener{};
    std::optional<Duration> processor_time{};  ///< That of the listener's process, at `looked_at`.
    Time looked_at{}, ran_at{};
  };

  bool try_connect(PeerIndex peer, Time now);
  void accept_connections(Time now);
  bool make_room_for_incoming(Time now);
  void mute_listener(bool muted);
  void add_connection(Connections& connections, Connection connection, Time now);
  bool resume(Connections& connections, Time now);
  bool advance(Connection& connection, Time now);
  Handshake::Step consider_offer(Connection& connection, Time now);
  void finish_handshake(Connection& connection, Time now);
  void close(Connection& connection);
  void reconnect_later(PeerIndex peer, Time now);
  void fail(PeerIndex peer, Errc reason);
  void schedule_round(Time now);

  const Identity& self_;
  PeerTable& peers_;
  Owner& owner_;
  const FileDescriptor& listener_;
  FileDescriptor events_;
  Random random_;
  Duration retry_gap_;
  std::unordered_map<PeerIndex, Attempt> wanted_;  ///< The peers that we are trying to reach.
  /// The peers whose connection is to be tried in the next round. It may also hold some that are no longer wanted.
  std::deque<PeerIndex> queue_;
  /// The connections in mid-handshake that we made and that we accepted, each oldest first.
  Connections outgoing_, incoming_;
  std::unordered_map<int, Connections::iterator> by_socket_;
  Time next_round_ = kNever;
  Time expecting_until_{};
  Time all_read_at_{};      ///< When `listen` last left no socket unread.
  Time slow_success_at_{};  ///< When an attempt last succeeded that had taken long.
  bool muted_ = false;
  bool turned_away_ = false;  ///< Whether a connection of ours has broken since the last round.
};

}  // namespace sennit::shm
