#include "providers/shm/connection_manager.hpp"

#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/assert.hpp"
#include "base/starvation.hpp"
#include "base/uncancelable.hpp"
#include "providers/shm/background_close.hpp"

namespace sennit::shm {
namespace {

using namespace std::chrono_literals;

// In each direction. Together they stay well within an open-file limit of 1,024.
constexpr std::size_t kMostConnections = 96;
// Connections that have shown no signature. A process without the key can make us hold no more than this.
constexpr std::ptrdiff_t kMostUnauthenticated = 16;
// When connections are scarce, one that has taken this long gives way, so that paused peers cannot hold them all.
constexpr Duration kEvictableAfter = 1s;
// The gap doubles while handshakes are held up or turned away, or a thousand processes would spend their cores on
// trying.
constexpr Duration kShortestRetryGap = 4ms, kLongestRetryGap = 128ms;
// A peer that is running answers within this time.
constexpr Duration kPromptAnswer = 200us;
constexpr int kEventsAtOnce = 32;

bool set_events(const FileDescriptor& events, int operation, const FileDescriptor& socket, std::uint32_t wanted) {
  epoll_event event{.events = wanted, .data{.fd = socket.get()}};
  return epoll_ctl(events.get(), operation, socket.get(), &event) == 0;
}

}  // namespace

ConnectionManager::ConnectionManager(const Identity& self, const FileDescriptor& listener,
                                     const FileDescriptor& doorbell, PeerTable& peers, Owner& owner)
    : self_(self),
      peers_(peers),
      owner_(owner),
      listener_(listener),
      events_(own_or_throw(epoll_create1(EPOLL_CLOEXEC), "create an event set")),
      random_(static_cast<std::uint64_t>(self.incarnation)),
      retry_gap_(kShortestRetryGap) {
  if (!set_events(events_, EPOLL_CTL_ADD, listener_, EPOLLIN) ||
      !set_events(events_, EPOLL_CTL_ADD, doorbell, EPOLLIN)) {
    throw_system_error("listen on a unix socket");
  }
}

void ConnectionManager::connect(PeerIndex peer, Time now) {
  if (!wanted_.emplace(peer, Attempt{now}).second) return;
  queue_.push_back(peer);
  next_round_ = Time{};
}

void ConnectionManager::cancel(PeerIndex peer) {
  const auto attempt = wanted_.extract(peer);
  if (attempt && attempt.mapped().connection != nullptr) close(*attempt.mapped().connection);
}

std::optional<Awaited> ConnectionManager::awaited(PeerIndex peer) const {
  const auto attempt = wanted_.find(peer);
  if (attempt == wanted_.end() || attempt->second.connection == nullptr) return std::nullopt;
  return Awaited{attempt->second.listener.value_or(ucred{}).pid, attempt->second.connection->since};
}

// One that is paused or frozen uses no processor time. One that turns us down is given up once the crowd has passed.
Time ConnectionManager::excused_until(PeerIndex peer, Time now) {
  const auto entry = wanted_.find(peer);
  if (entry == wanted_.end()) return {};
  Attempt& attempt = entry->second;
  const Uncancelable uncancelable;
  if (!attempt.listener)
    attempt.listener = other_end(connect_local_socket(SocketName::listener(peers_.address_of(peer))));
  const std::optional<Duration> used = processor_time_of(attempt.listener.value_or(ucred{}).pid);
  if (attempt.processor_time && used > attempt.processor_time) attempt.ran_at = attempt.looked_at;
  attempt.processor_time = used;
  attempt.looked_at = now;
  return std::min(attempt.ran_at, slow_success_at_);
}

void ConnectionManager::end_offered(Ending ending) {
  for (Connection& connection : outgoing_) connection.handshake.result().end(ending);
}

void ConnectionManager::retry_due(Time now) {
  if (now < next_round_) return;
  next_round_ = kNever;
  if (muted_) mute_listener(false);
  const bool held_up = !resume(incoming_, now) || !resume(outgoing_, now);
  const bool in_vain = std::exchange(turned_away_, false) || held_up;
  retry_gap_ = in_vain ? std::min(2 * retry_gap_, kLongestRetryGap) : kShortestRetryGap;
  if (!queue_.empty() && outgoing_.size() == kMostConnections && now - outgoing_.front().since > kEvictableAfter) {
    outgoing_.front().handshake.stop_listening();  // It now reads as broken, unless it was accepted just in time.
  }
  for (std::size_t turns = queue_.size(); turns > 0 && outgoing_.size() < kMostConnections; --turns) {
    const PeerIndex peer = queue_.front();
    queue_.pop_front();
    const auto attempt = wanted_.find(peer);
    if (attempt != wanted_.end() && attempt->second.connection == nullptr && !try_connect(peer, now))
      queue_.push_back(peer);
  }
  if (!queue_.empty()) schedule_round(now);
}

// Returns false if a connection is still held up.
bool ConnectionManager::resume(Connections& connections, Time now) {
  for (auto connection = connections.begin(); connection != connections.end();) {
    Connection& current = *connection++;
    if (current.handshake.held_up() && !advance(current, now)) return false;
  }
  return true;
}

// Returns false if it is worth trying again.
bool ConnectionManager::try_connect(PeerIndex peer, Time now) {
  const Uncancelable uncancelable;
  const Address& address = peers_.address_of(peer);
  UntrustedSocket socket = connect_local_socket(SocketName::listener(address));
  if (!socket) {
    const bool nobody_there = errno == ECONNREFUSED;
    if (!nobody_there && (errno == EAGAIN || !outgoing_.empty())) return false;
    fail(peer, nobody_there ? Errc::no_route : Errc::out_of_resources);
    return true;
  }
  if (!set_events(events_, EPOLL_CTL_ADD, socket, EPOLLIN)) return false;
  add_connection(outgoing_, {Handshake(self_, std::move(socket), address), now, peer}, now);
  Attempt& attempt = wanted_.at(peer);
  attempt.connection = &outgoing_.back();
  attempt.listener = other_end(attempt.connection->handshake.socket());
  return true;
}

bool ConnectionManager::listen(Time now) {
  const Uncancelable uncancelable;
  std::array<epoll_event, kEventsAtOnce> ready;
  const int count = epoll_wait(events_.get(), ready.data(), kEventsAtOnce, 0);
  bool any = false;
  for (const epoll_event& event : std::span(ready).first(static_cast<std::size_t>(std::max(count, 0)))) {
    if (event.data.fd == listener_.get()) {
      accept_connections(now);
      any = true;
    } else if (const auto connection = by_socket_.find(event.data.fd); connection != by_socket_.end()) {
      advance(*connection->second, now);
      any = true;
    }
  }
  if (count < kEventsAtOnce) all_read_at_ = now;
  return any;
}

void ConnectionManager::accept_connections(Time now) {
  for (int i = 0; i < kEventsAtOnce; ++i) {
    const bool has_room = make_room_for_incoming(now) && !background_close_is_backlogged();
    UntrustedSocket socket = has_room ? accept_local_socket(listener_) : UntrustedSocket(FileDescriptor());
    if (!socket) {
      if (has_room && errno == EAGAIN) return;
      mute_listener(true);
      return schedule_round(now);
    }
    if (!set_events(events_, EPOLL_CTL_ADD, socket, EPOLLIN)) continue;
    add_connection(incoming_, {Handshake(self_, std::move(socket)), now, std::nullopt}, now);
    advance(incoming_.back(), now);
  }
}

bool ConnectionManager::make_room_for_incoming(Time now) {
  const auto unauthenticated = [](const Connection& connection) { return !connection.handshake.authenticated(); };
  if (std::ranges::count_if(incoming_, unauthenticated) >= kMostUnauthenticated)
    close(*std::ranges::find_if(incoming_, unauthenticated));
  if (incoming_.size() == kMostConnections && now - incoming_.front().since > kEvictableAfter) close(incoming_.front());
  return incoming_.size() < kMostConnections;
}

// Clients wait in the listener's backlog meanwhile.
void ConnectionManager::mute_listener(bool muted) {
  muted_ = muted;
  set_events(events_, EPOLL_CTL_MOD, listener_, muted ? 0 : std::uint32_t{EPOLLIN});
}

void ConnectionManager::add_connection(Connections& connections, Connection connection, Time now) {
  SENNIT_ASSERT(connections.size() < kMostConnections);
  const int socket = connection.handshake.socket().get();
  by_socket_[socket] = connections.insert(connections.end(), std::move(connection));
  expecting_until_ = now + kPromptAnswer;
}

// Returns false if the connection is held up.
bool ConnectionManager::advance(Connection& connection, Time now) {
  const Uncancelable uncancelable;
  const std::optional<PeerIndex> server = connection.server;
  Handshake::Step step = Handshake::Step::refused;
  Errc reason = Errc::peer_refused;
  try {
    step = connection.handshake.advance();
  } catch (const Error& error) {
    reason = error.code();
  }
  if (step == Handshake::Step::offered) step = consider_offer(connection, now);
  if (step == Handshake::Step::waiting) {
    expecting_until_ = now + kPromptAnswer;
    // Only once, since a peer that turns every offer down must be given up in the end.
    if (server && connection.handshake.awaits_acceptance() && !std::exchange(wanted_.at(*server).was_answered, true))
      owner_.answered(*server, all_read_at_);
  } else if (step == Handshake::Step::held_up) {
    schedule_round(now);
  } else if (step == Handshake::Step::accepted) {
    finish_handshake(connection, now);
  } else if (!server) {
    close(connection);
  } else if (step == Handshake::Step::broken) {
    turned_away_ = true;
    reconnect_later(*server, now);
  } else if (step == Handshake::Step::dismissed) {
    fail(*server, Errc::written_off);
  } else {
    fail(*server, step == Handshake::Step::other_version ? Errc::version_mismatch : reason);
  }
  return step != Handshake::Step::held_up;
}

// When two endpoints connect at once, the connection from the lower address wins. The other closes its own
// before it accepts, so an offer that it had already made can no longer be accepted.
Handshake::Step ConnectionManager::consider_offer(Connection& connection, Time now) {
  const Address client = connection.handshake.result().address;
  const std::optional<PeerIndex> known = peers_.find(client);
  const bool crossed = known && connecting(*known);
  const bool welcome = crossed ? client < self_.address : client != self_.address && owner_.admits(client);
  if (welcome && crossed) reconnect_later(*known, now);
  return welcome ? connection.handshake.accept() : Handshake::Step::broken;
}

void ConnectionManager::finish_handshake(Connection& connection, Time now) {
  HandshakeResult result = std::move(connection.handshake.result());
  const PeerIndex peer = connection.server ? *connection.server : peers_.intern(result.address);
  if (!connection.server) close(connection);
  if (connecting(peer) && now - wanted_.at(peer).since > kEvictableAfter) slow_success_at_ = now;
  cancel(peer);
  owner_.connected(peer, std::move(result), now);
}

void ConnectionManager::close(Connection& connection) {
  // A child that is just starting may hold the socket too, and then closing it would not take it out of the event set.
  set_events(events_, EPOLL_CTL_DEL, connection.handshake.socket(), 0);
  (connection.server ? outgoing_ : incoming_).erase(by_socket_.extract(connection.handshake.socket().get()).mapped());
}

void ConnectionManager::reconnect_later(PeerIndex peer, Time now) {
  Connection* connection = std::exchange(wanted_.at(peer).connection, nullptr);
  if (connection == nullptr) return;
  close(*connection);
  queue_.push_back(peer);
  schedule_round(now);
}

void ConnectionManager::fail(PeerIndex peer, Errc reason) {
  cancel(peer);
  owner_.connect_failed(peer, reason);
}

void ConnectionManager::schedule_round(Time now) {
  next_round_ = std::min(next_round_, now + random_.between(retry_gap_ / 2, retry_gap_));
}

}  // namespace sennit::shm
