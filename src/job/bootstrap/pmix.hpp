#pragma once

#include <memory>

#include "base/fork.hpp"
#include "job/bootstrap/join_wait.hpp"
#include "job/bootstrap/messages.hpp"
#include "sennit/time.hpp"

namespace sennit::bootstrap {

/// A connection to the launcher's PMIx server. It carries one fact, the bootstrap server's address: a PMIx fence could
/// trade all addresses, but it cannot say who is missing, and knows nothing of restarts.
class Pmix {
 public:
  /// Null if this machine has no libpmix, which is loaded only now. Throws `Error` if the server does not answer.
  /// It lasts until the process exits, because `MPI_Init` fails after a PMIx connection has been closed.
  static Pmix* connect();
  ~Pmix();

  Rank rank() const;
  std::uint32_t size() const;
  /// The names of the job's machines, between commas. Empty if the server does not say.
  std::string host_list() const;
  /// By rank 0.
  void publish_root(const Address& root);
  /// By the others.
  Address await_root(const JoinWait& wait) const;

 private:
  struct Client;
  explicit Pmix(std::unique_ptr<Client> client);
  const OwningProcess owner_;
  std::unique_ptr<Client> client_;
};

}  // namespace sennit::bootstrap
