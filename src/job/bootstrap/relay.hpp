// The ranks of a machine report through one of their number, so that the bootstrap server has a session for each
// machine and not for each rank. The relay is whichever rank first binds a loopback address made from the bootstrap
// server's.
#pragma once

#include "job/bootstrap/mailbox.hpp"

namespace sennit::bootstrap {

/// How often the relay looks for its machine's ranks. Those that come in one period share a message.
inline constexpr Duration kRelayPeriod = std::chrono::milliseconds(20);

class Relay {
 public:
  /// Where this machine's relay listens for the ranks that have this root and this name.
  static Address address_for(const Address& root, JobName name);
  /// Makes this process the machine's relay. Returns null if another process is that already.
  static std::unique_ptr<Relay> try_open(Domain& domain, const Address& address);

  Relay(Domain& domain, const Address& address);

  /// The next request that a rank has sent here, if there is one. Does not block.
  std::optional<Request> next();
  /// Passes the bootstrap server's notice on to a rank.
  void tell(const Member& member, const Notice& notice);

 private:
  Mailbox mailbox_;
};

}  // namespace sennit::bootstrap
