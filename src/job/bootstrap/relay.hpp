// The ranks of a machine report through one of their number, so that the bootstrap server has a session for each
// machine and not for each rank. The relay is whichever rank first binds a loopback address made from the bootstrap
// server's.
#pragma once

#include "job/bootstrap/mailbox.hpp"

namespace sennit::bootstrap {

class Relay {
 public:
  /// Where this machine's relay for the bootstrap server at `root` listens.
  static Address address_for(const Address& root);
  /// Makes this process the machine's relay. Returns null if another process is that already.
  static std::unique_ptr<Relay> try_open(Domain& domain, const Address& root);

  Relay(Domain& domain, const Address& address);

  /// The ranks that have reported since the last call. Does not block.
  std::vector<Member> collect();
  /// Tells a rank that the bootstrap server has its address.
  void confirm(const Member& member);

 private:
  Mailbox mailbox_;
};

}  // namespace sennit::bootstrap
