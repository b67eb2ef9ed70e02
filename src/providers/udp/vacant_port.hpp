// Stands in at an address whose own socket has closed.
//
// It is bound to the same port on the wildcard address, and the kernel gives a packet to such a socket only if none is
// bound to the packet's exact destination. So every arrival is the kernel's own evidence that the address was vacant at
// that moment. And a new endpoint can take the address at any time, with no help from us, who may be paused.
#pragma once

#include <array>
#include <optional>

#include "base/file_descriptor.hpp"
#include "base/port_range.hpp"
#include "sennit/address.hpp"
#include "sennit/buffers.hpp"

namespace sennit::udp {

class VacantPort {
 public:
  struct Packet {
    Address from;
    Address to;        ///< It may be another address of this machine, with the same port.
    ConstBytes start;  ///< The packet's first bytes, good until the next call.
  };

  /// Tries one address after another, at two system calls for each that is in use.
  class Finder {
   public:
    std::optional<VacantPort> try_to_take(const Address& address);

   private:
    /// Sockets that are ready for the next try at binding: one for IPv6 and one for IPv4.
    std::array<FileDescriptor, 2> unbound_;
    FileDescriptor lock_tester_;
  };

  int descriptor() const { return socket_.get(); }
  std::optional<Packet> receive();
  /// Sends from the vacant address, or drops the packet.
  void send(const Address& to, ConstBytes packet) const { send(address_, to, packet); }
  /// The same from any address of this machine.
  void send(const Address& from, const Address& to, ConstBytes packet) const;
  /// Sends a packet from a free port of `host`, and so by another flow each time. Returns false if there is none.
  static bool send_from_fresh_port(const Address& host, const PortRange& range, const Address& to, ConstBytes packet);
  /// The memory that the kernel holds for packets from `send` that have yet to leave, as while it looks for a
  /// neighbour.
  std::size_t unsent_bytes() const;

 private:
  VacantPort(FileDescriptor socket, const Address& address) : socket_(std::move(socket)), address_(address) {}

  FileDescriptor socket_;
  Address address_;
  std::array<std::byte, 128> start_{};
};

/// Takes the lock that lets one endpoint bind an address with SO_REUSEPORT, which would otherwise let in any other
/// socket of the same user. The result is empty if somebody else has the lock.
FileDescriptor lock_address(const Address& address);

/// Binds the socket to a port that is in use at no address of this machine. The kernel would pick one that is free at
/// the host's own address alone, and two sockets with one port keep a `VacantPort` from standing in for either.
bool bind_to_free_port(int socket, const Address& host, const PortRange& range, PortUse use);

/// Binds the socket, also where a `VacantPort` of the same user stands in. It then sets `lock`, which must be kept with
/// the socket, because the kernel may judge the next comer by the stand-in alone. Fails as `bind` does, with `errno`.
/// Port 0 stands for a free one, or else for any of the range that a flow or a stand-in has.
/// Within the range, the flows of other users give way too.
bool bind_over_vacant_port(int socket, const Address& address, const PortRange& range, FileDescriptor& lock);

}  // namespace sennit::udp
