// The meeting place of a job: one endpoint at an address that all ranks know. It only trades addresses. Being an
// ordinary Sennit endpoint, it admits only holders of the key, retransmits what is lost, and needs no descriptor for a
// peer.
#pragma once

#include <atomic>
#include <thread>

#include "base/log.hpp"
#include "job/bootstrap/mailbox.hpp"
#include "job/bootstrap/registry.hpp"
#include "job/bootstrap/table_delivery.hpp"

namespace sennit::bootstrap {

/// Serves from a thread of its own for as long as it exists.
class BootstrapServer {
 public:
  BootstrapServer(Fabric& fabric, const Address& address, std::uint32_t job_size);
  ~BootstrapServer();

  Address address() const { return mailbox_.address(); }

 private:
  void serve();
  void send(const std::vector<Registry::Reply>& replies);

  /// The server's own domain. In the application's, its sleeping thread would slow every message down.
  Domain domain_;
  Mailbox mailbox_;
  Registry registry_;
  std::optional<TableDelivery> delivery_;  ///< Set from the last rank's arrival until the table has reached the tree.
  const Log log_;
  std::atomic<bool> stopping_ = false;
  std::jthread thread_;
};

}  // namespace sennit::bootstrap
