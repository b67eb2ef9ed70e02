#include "providers/shm/doorbell.hpp"

#include <array>
#include <cerrno>

#include "sennit/status.hpp"

namespace sennit::shm {

Doorbell::Doorbell(Incarnation incarnation)
    : memory_(Segment::create(sizeof(Lobby), Access::read_write, lobby_file_)),
      lobby_(*memory_.as<Lobby>()),
      socket_(bind_local_socket(SOCK_DGRAM, SocketName::doorbell(incarnation))) {
  if (!socket_) throw Error(Errc::system, "cannot name a doorbell: its random name is taken");
}

void Doorbell::announce_sleep() {
  silence();
  asleep_ = true;
  lobby_.sleep.store(++sleeps_);
}

void Doorbell::silence() {
  std::array<mmsghdr, 16> rings{};
  recvmmsg(socket_.get(), rings.data(), rings.size(), 0, nullptr);
}

void raise_flag(Lobby& lobby, std::uint32_t flag) {
  const std::uint32_t group = flag % Lobby::kFlags / 64;
  lobby.flags[group].fetch_or(std::uint64_t{1} << flag % 64);
  lobby.groups.fetch_or(std::uint64_t{1} << group);
}

Ringer::Ringer() : socket_(open_local_socket(SOCK_DGRAM)) {
  if (!socket_) throw_system_error("open a unix socket");
}

bool Ringer::ring(Incarnation incarnation) {
  const SocketName name = SocketName::doorbell(incarnation);
  const auto send = [&] { return sendto(socket_.get(), "", 0, MSG_NOSIGNAL, name.get(), name.size()) == 0; };
  if (send()) return true;
  if (errno != EAGAIN) return errno != ECONNREFUSED;
  // Either that bell is ringing already, or rings that paused peers have not heard fill our socket's buffer.
  if (FileDescriptor fresh = open_local_socket(SOCK_DGRAM)) socket_ = std::move(fresh);
  return send() || errno != ECONNREFUSED;
}

bool Ringer::exists(const SocketName& name) { return connect(socket_.get(), name.get(), name.size()) == 0; }

}  // namespace sennit::shm
