#include "base/foreign_addresses.hpp"

#include <cerrno>
#include <utility>

#include "base/socket_address.hpp"
#include "base/uncancelable.hpp"

namespace sennit {

bool ForeignAddresses::contains(const Address& other) {
  if (other.ip == own_.ip || other.is_ipv4() != own_.is_ipv4()) return false;
  if (!std::exchange(checked_own_, true)) own_is_real_ = !kernel_lacks(own_);
  return own_is_real_ && kernel_lacks(other);
}

bool ForeignAddresses::kernel_lacks(const Address& address) {
  const SocketAddress wanted = SocketAddress::from({address.ip});
  if (!unbound_)
    unbound_ =
        FileDescriptor::not_inherited([&] { return ::socket(wanted.generic.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0); });
  if (::bind(unbound_.get(), &wanted.generic, wanted.size()) != 0) return errno == EADDRNOTAVAIL;
  const Uncancelable uncancelable;
  unbound_ = {};
  return false;
}

}  // namespace sennit
