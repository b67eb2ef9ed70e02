#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <map>
#include <optional>
#include <unordered_map>

#include "providers/tcp/stall_timeout.hpp"

namespace sennit::tcp {

struct Connection {
  enum class Origin : std::uint8_t {
    dialed,    ///< We made it.
    accepted,  ///< Somebody else made it, and its preface has yet to come.
    verified,  ///< Its preface was signed with the job's key.
    stranger,  ///< It was not, or NAT has changed the addresses.
  };

  PacketStream stream;
  Address peer;  ///< Where the peer listens, if that is known. Otherwise, where the connection came from.
  Origin origin;
  Time opened_at;
  std::uint64_t last_use = 0;  ///< The count of uses of all connections when this one was last read or written.
  bool heard = false;          ///< Whether a packet has come by it.
  bool retired = false;        ///< Whether another carries the peer's packets now. This one is only read to its end.
  bool awaits_room = false;    ///< Whether the kernel has been asked to say when it takes more bytes.
  /// The start of the first packet, which bounces if the peer's machine refuses the connection.
  std::vector<std::byte> quote{};
  std::optional<StallTimeout> timeout{};  ///< From when the connection stands.

  bool stands() const { return timeout.has_value(); }
};

/// An endpoint's connections, of which there are never more than a limit. The one that was used longest ago makes way.
///
/// A process's endpoints share a quarter of its descriptors. Each may also have its equal share of that while the
/// others hold more than theirs. Callers that have not shown the key get a small part of an endpoint's share.
class Connections {
 public:
  /// The poll descriptor also reports `listener`.
  Connections(std::size_t limit, int listener);
  Connections(const Connections&) = delete;
  Connections& operator=(const Connections&) = delete;
  ~Connections();

  int poll_descriptor() const { return poll_.get(); }
  /// Fills in the descriptors that can be read or flushed, and returns those entries.
  std::span<epoll_event> poll(std::span<epoll_event> events) const;

  Connection* with_descriptor(int descriptor);
  /// The connection that carries packets for this address, or null.
  Connection* to(const Address& peer);
  /// The connection that a caller without the key has made from this address, or null.
  Connection* of_stranger(const Address& caller);

  /// Whether one can be added without closing another that has had no time to carry anything.
  bool has_room(Time now);
  /// Adds a connection, and closes another if need be. Returns null if the kernel cannot watch it.
  Connection* add(Connection connection);
  /// Makes this the connection for its peer's packets, and retires any earlier one.
  void prefer(Connection& connection);
  /// Call after reading, writing or flushing.
  void used(Connection& connection);
  void close(Connection& connection);
  void close_least_used();

 private:
  std::size_t share() const;
  bool is_full() const;
  /// The one that was used longest ago of those that have not shown the key, and how many of them there are.
  std::pair<Connection*, std::size_t> strangers();
  Connection* least_used();

  static inline std::atomic<std::size_t> endpoints_of_process_, connections_of_process_;
  std::size_t limit_, limit_of_process_ = quarter_of_descriptors();
  FileDescriptor poll_;
  std::unordered_map<int, Connection> by_descriptor_;
  std::map<Address, Connection*> by_peer_;
  std::uint64_t uses_ = 0;
};

}  // namespace sennit::tcp
