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
  /// Loads libpmix and connects to its server. Returns null if there is no such library, and throws `Error` if the
  /// server does not answer. The connection lasts until the process exits, because `MPI_Init` fails after one has been
  /// closed.
  static Pmix* connect();
  /// As `host_list`, if MPI has connected this process to PMIx already. Otherwise it is empty.
  static std::string host_list_if_connected();
  ~Pmix();

  Rank rank() const;
  std::uint32_t size() const;
  /// The names of the job's machines, between commas. Empty if the server does not say.
  std::string host_list() const;
  /// Tells the other ranks the bootstrap server's address. Only rank 0 calls it.
  void publish_root(const Address& root);
  /// Waits for the bootstrap server's address that rank 0 publishes. The other ranks call it.
  Address await_root(const JoinWait& wait) const;

 private:
  struct Client;
  explicit Pmix(std::unique_ptr<Client> client);
  const OwningProcess owner_;
  std::unique_ptr<Client> client_;
};

}  // namespace sennit::bootstrap
