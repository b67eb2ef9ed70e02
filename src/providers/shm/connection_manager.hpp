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

class ConnectionManager {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual bool admits(const Address& caller) = 0;
    /// A session is open, whoever called. Any call of ours to that peer is over.
    virtual void connected(PeerIndex peer, HandshakeResult result, Time now) = 0;
    /// `no_route` means that nobody listens there.
    virtual void connect_failed(PeerIndex peer, Errc reason) = 0;
  };

  /// `doorbell` is only watched, so that one descriptor tells of everything. Throws `Error`.
  ConnectionManager(const Identity& self, FileDescriptor listener, const FileDescriptor& doorbell, PeerTable& peers,
                    Owner& owner);

  void connect(PeerIndex peer);
  void cancel(PeerIndex peer);
  bool connecting(PeerIndex peer) const { return wanted_.contains(peer); }
  std::size_t pending() const { return wanted_.size(); }
  /// Whether a greeting is expected soon.
  bool expects_message(Time now) const { return now < expecting_until_; }

  /// Takes in greetings and new connections. Returns whether there were any.
  bool listen(Time now);
  /// Makes the calls that are due.
  void retry_due(Time now);
  Time next_deadline() const { return next_round_; }
  int wait_descriptor() const { return events_.get(); }

 private:
  struct Connection {
    Handshake handshake;
    Time since;
    std::optional<PeerIndex> callee;  ///< Empty if the other side called.
  };
  using Connections = std::list<Connection>;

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
  UntrustedSocket listener_;
  FileDescriptor events_;
  Random random_;
  Duration retry_gap_;
  std::unordered_map<PeerIndex, Connection*> wanted_;  ///< Null while the call waits in `queue_`.
  std::deque<PeerIndex> queue_;                        ///< May also hold peers that are no longer wanted.
  Connections outgoing_, incoming_;                    ///< Oldest first.
  std::unordered_map<int, Connections::iterator> by_socket_;
  Time next_round_ = kNever;
  Time expecting_until_{};
  bool muted_ = false;
};

}  // namespace sennit::shm
