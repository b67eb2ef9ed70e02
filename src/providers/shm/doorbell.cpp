#include "providers/shm/doorbell.hpp"

#include <arpa/inet.h>
#include <linux/filter.h>

#include <array>
#include <bit>
#include <cerrno>

#include "base/uncancelable.hpp"
#include "sennit/status.hpp"

namespace sennit::shm {
namespace {

void drop_all_but(const FileDescriptor& socket, DoorbellToken token) {
  const auto halves = std::bit_cast<std::array<std::uint32_t, 2>>(token);
  std::array<sock_filter, 6> program{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ntohl(halves[0]), 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, sizeof halves[0]),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ntohl(halves[1]), 0, 1),
      BPF_STMT(BPF_RET | BPF_K, sizeof token),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  const sock_fprog filter{program.size(), program.data()};
  // Sandboxes that emulate the kernel may not know the option.
  if (setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) != 0 && errno != ENOPROTOOPT) {
    throw_system_error("attach a filter to a unix socket");
  }
}

}  // namespace

DoorbellToken doorbell_token(const Secret& key, Incarnation incarnation) {
  return DoorbellToken{key.derive("shm doorbell", {bytes_of(incarnation)})};
}

Doorbell::Doorbell(Incarnation incarnation, DoorbellToken token)
    : memory_(Segment::create(sizeof(DoorbellFlags), Access::read_write, flags_file_)),
      flags_(*memory_.as<DoorbellFlags>()),
      socket_(open_local_socket(SOCK_DGRAM)) {
  if (!socket_) throw_system_error("open a unix socket");
  allow_files(socket_, false);
  drop_all_but(socket_, token);
  if (!name_socket(socket_, SocketName::doorbell(incarnation)))
    throw Error(Errc::system, "cannot name a doorbell: its random name is taken");
}

void Doorbell::announce_sleep() {
  silence();
  asleep_ = true;
  flags_.sleep.store(++sleeps_);
}

void Doorbell::silence() {
  const Uncancelable uncancelable;
  std::array<mmsghdr, 16> rings{};
  recvmmsg(socket_.get(), rings.data(), rings.size(), 0, nullptr);
}

Notifier::Notifier() : socket_(open_local_socket(SOCK_DGRAM)) {
  if (!socket_) throw_system_error("open a unix socket");
}

bool Notifier::notify(Incarnation incarnation, DoorbellToken token) {
  const Uncancelable uncancelable;
  const SocketName name = SocketName::doorbell(incarnation);
  const auto send = [&] {
    return sendto(socket_.get(), &token, sizeof token, MSG_NOSIGNAL, name.get(), name.size()) >= 0;
  };
  if (send()) return true;
  if (errno != EAGAIN) return errno != ECONNREFUSED;
  // Either that doorbell's queue is full, or datagrams that paused peers have not read fill our socket's buffer.
  if (FileDescriptor fresh = open_local_socket(SOCK_DGRAM)) socket_ = std::move(fresh);
  return send() || errno != ECONNREFUSED;
}

bool Notifier::exists(const SocketName& name) {
  const Uncancelable uncancelable;
  return connect(socket_.get(), name.get(), name.size()) == 0;
}

}  // namespace sennit::shm
