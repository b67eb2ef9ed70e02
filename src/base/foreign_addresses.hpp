#pragma once

#include "base/file_descriptor.hpp"
#include "sennit/address.hpp"

namespace sennit {

/// Tells the IP addresses of other machines from this one's, by whether the kernel lets a socket bind them. It keeps no
/// list, so it is right however addresses come and go. A foreign address costs one system call.
class ForeignAddresses {
 public:
  /// Unless `own` is an address of this machine, as it may not be on a provider of the user's, none counts as foreign.
  explicit ForeignAddresses(const Address& own) : own_(own) {}

  /// It is false in any doubt.
  bool contains(const Address& other);

 private:
  bool kernel_lacks(const Address& address);

  Address own_;
  bool checked_own_ = false;
  bool own_is_real_ = false;
  FileDescriptor unbound_;  ///< A socket that is ready for the next try, since a failed one leaves it as it was.
};

}  // namespace sennit
