#include "providers/tcp/connections.hpp"

#include <sys/syscall.h>

#include <array>

namespace sennit::tcp {
namespace {

// Ten round trips of the longest path within a site. It is also the most that dead peers can delay a new connection.
constexpr Duration kTimeToConnect = std::chrono::milliseconds(20);

bool watch(int poll, int operation, int descriptor, bool for_room) {
  epoll_event event{.events = for_room ? EPOLLIN | EPOLLOUT : std::uint32_t{EPOLLIN}, .data = {.fd = descriptor}};
  return ::epoll_ctl(poll, operation, descriptor, &event) == 0;
}

}  // namespace

Connections::Connections(std::size_t limit, int listener)
    : limit_(limit), poll_(own_or_throw(::epoll_create1(EPOLL_CLOEXEC), "create an epoll descriptor")) {
  if (!watch(poll_.get(), EPOLL_CTL_ADD, listener, false)) throw_system_error("watch a TCP socket");
}

std::span<epoll_event> Connections::poll(std::span<epoll_event> events) const {
  const long count = ::syscall(SYS_epoll_pwait, poll_.get(), events.data(), events.size(), 0, nullptr, 0);
  return events.first(std::max(count, 0L));
}

Connection* Connections::with_descriptor(int descriptor) {
  const auto found = by_descriptor_.find(descriptor);
  return found != by_descriptor_.end() ? &found->second : nullptr;
}

Connection* Connections::to(const Address& peer) {
  const auto found = by_peer_.find(peer);
  return found != by_peer_.end() ? found->second : nullptr;
}

bool Connections::has_room(Time now) {
  if (by_descriptor_.size() < limit_) return true;
  const Connection& oldest = *least_used();
  return oldest.stream.unsent_bytes() == 0 || now - oldest.opened_at >= kTimeToConnect;
}

Connection* Connections::add(Connection connection) {
  if (by_descriptor_.size() >= limit_) close_least_used();
  const int descriptor = connection.stream.descriptor();
  connection.last_use = ++uses_;
  if (!watch(poll_.get(), EPOLL_CTL_ADD, descriptor, false)) return nullptr;
  return &by_descriptor_.emplace(descriptor, std::move(connection)).first->second;
}

void Connections::prefer(Connection& connection) {
  if (Connection* earlier = std::exchange(by_peer_[connection.peer], &connection)) {
    earlier->retired = true;
    used(*earlier);
  }
}

void Connections::used(Connection& connection) {
  connection.last_use = ++uses_;
  const bool has_unsent = connection.stream.unsent_bytes() != 0;
  if (std::exchange(connection.awaits_room, has_unsent) != has_unsent)
    watch(poll_.get(), EPOLL_CTL_MOD, connection.stream.descriptor(), has_unsent);
  if (connection.retired && !has_unsent) connection.stream.end_writing();
}

void Connections::close(Connection& connection) {
  if (to(connection.peer) == &connection) by_peer_.erase(connection.peer);
  const int descriptor = connection.stream.descriptor();
  // A child that has yet to call `exec` may keep the socket open.
  watch(poll_.get(), EPOLL_CTL_DEL, descriptor, false);
  by_descriptor_.erase(descriptor);
}

void Connections::close_least_used() {
  if (Connection* oldest = least_used()) close(*oldest);
}

// Callers without the key push each other out once they have half of the room.
Connection* Connections::least_used() {
  using enum Connection::Origin;
  Connection *oldest = nullptr, *oldest_stranger = nullptr;
  std::size_t strangers = 0;
  for (auto& [descriptor, each] : by_descriptor_) {
    if (oldest == nullptr || each.last_use < oldest->last_use) oldest = &each;
    if (each.origin == dialed || each.origin == verified) continue;
    ++strangers;
    if (oldest_stranger == nullptr || each.last_use < oldest_stranger->last_use) oldest_stranger = &each;
  }
  return 2 * strangers >= by_descriptor_.size() ? oldest_stranger : oldest;
}

}  // namespace sennit::tcp
