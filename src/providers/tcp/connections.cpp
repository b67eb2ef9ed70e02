#include "providers/tcp/connections.hpp"

#include <sys/syscall.h>

#include <algorithm>
#include <array>

namespace sennit::tcp {
namespace {

// Ten round trips of the longest path within a site. It is also the most that dead peers can delay a new connection.
constexpr Duration kTimeToConnect = std::chrono::milliseconds(20);
// The fewest that `Settings::tcp_connections` may be.
constexpr std::size_t kLeastShare = 4;
// The kernel hands a connection over once its first bytes have come, so a peer is hardly ever among the strangers.
constexpr std::size_t kMostStrangers = 16;

bool is_stranger(const Connection& connection) {
  return connection.origin == Connection::Origin::accepted || connection.origin == Connection::Origin::stranger;
}

bool watch(int poll, int operation, int descriptor, bool for_room) {
  epoll_event event{.events = for_room ? EPOLLIN | EPOLLOUT : std::uint32_t{EPOLLIN}, .data = {.fd = descriptor}};
  return ::epoll_ctl(poll, operation, descriptor, &event) == 0;
}

}  // namespace

Connections::Connections(std::size_t limit, int listener)
    : limit_(limit), poll_(own_or_throw(::epoll_create1(EPOLL_CLOEXEC), "create an epoll descriptor")) {
  if (!watch(poll_.get(), EPOLL_CTL_ADD, listener, false)) throw_system_error("watch a TCP socket");
  ++endpoints_of_process_;
}

Connections::~Connections() {
  --endpoints_of_process_;
  connections_of_process_ -= by_descriptor_.size();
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

Connection* Connections::of_stranger(const Address& caller) {
  for (auto& [descriptor, each] : by_descriptor_) {
    if (each.origin == Connection::Origin::stranger && each.peer == caller) return &each;
  }
  return nullptr;
}

std::size_t Connections::share() const { return std::max(kLeastShare, limit_of_process_ / endpoints_of_process_); }

bool Connections::is_full() const {
  const std::size_t count = by_descriptor_.size();
  return count >= limit_ || (count >= share() && connections_of_process_ >= limit_of_process_);
}

bool Connections::has_room(Time now) {
  if (!is_full()) return true;
  const Connection& oldest = *least_used();
  return oldest.stream.unsent_bytes() == 0 || now - oldest.opened_at >= kTimeToConnect;
}

Connection* Connections::add(Connection connection) {
  if (const auto [oldest, count] = strangers(); count >= std::min(kMostStrangers, share())) close(*oldest);
  while (is_full()) close_least_used();
  const int descriptor = connection.stream.descriptor();
  connection.last_use = ++uses_;
  if (!watch(poll_.get(), EPOLL_CTL_ADD, descriptor, false)) return nullptr;
  Connection& added = by_descriptor_.emplace(descriptor, std::move(connection)).first->second;
  ++connections_of_process_;
  return &added;
}

void Connections::prefer(Connection& connection) {
  connection.retired = false;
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
  --connections_of_process_;
}

void Connections::close_least_used() {
  if (Connection* oldest = least_used()) close(*oldest);
}

std::pair<Connection*, std::size_t> Connections::strangers() {
  Connection* oldest = nullptr;
  std::size_t count = 0;
  for (auto& [descriptor, each] : by_descriptor_) {
    if (!is_stranger(each)) continue;
    ++count;
    if (oldest == nullptr || each.last_use < oldest->last_use) oldest = &each;
  }
  return {oldest, count};
}

// Callers without the key push each other out once they have half of the room.
Connection* Connections::least_used() {
  if (const auto [oldest, count] = strangers(); 2 * count >= by_descriptor_.size()) return oldest;
  return &std::ranges::min_element(by_descriptor_, {}, [](const auto& each) { return each.second.last_use; })->second;
}

}  // namespace sennit::tcp
