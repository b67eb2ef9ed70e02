// The meeting place of a job: one endpoint at an address that all ranks know. It only trades addresses. Being an
// ordinary Sennit endpoint, it admits only holders of the key, retransmits what is lost, and needs no descriptor for a
// peer.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "base/log.hpp"
#include "job/bootstrap/join_wait.hpp"
#include "job/bootstrap/mailbox.hpp"
#include "job/bootstrap/root_proxy.hpp"

namespace sennit::bootstrap {

/// Serves from a thread of its own for as long as it exists.
class BootstrapServer {
 public:
  /// A contact point is given `proxy`, and then asks the job's own server for the spares of its machine.
  BootstrapServer(Fabric& fabric, const Address& address, std::uint32_t job_size, JobName name,
                  const std::optional<RootProxy::Options>& proxy = {});
  ~BootstrapServer();

  Address address() const { return address_; }
  bool has_started_a_job() const { return started_; }
  /// Makes it a contact point of this job, whichever other has announced itself here.
  void belong_to(JobId job) { new_owner_ = job; }

 private:
  void serve();
  void reopen();
  void take_turn();
  void ask_root();
  void take_request(const TransferResult& transfer);
  void send(const std::vector<Registry::Reply>& replies);

  /// The server's own domain. In the application's, its sleeping thread would slow every message down.
  Domain domain_;
  std::mutex reopening_;  ///< Held while the thread replaces the mailbox.
  std::optional<Mailbox> mailbox_;
  const Address address_ = mailbox_->address();
  Registry registry_;
  std::optional<RootProxy> proxy_;
  bool awaits_answer_ = false;  ///< Whether the receive for the root's answers is posted.
  int receives_ = 0;            ///< How many receives for requests are posted, or have yet to be looked at.
  /// How many more answers may fail to arrive before the server answers none but the senders of requests. An endpoint
  /// keeps a little for good for each address that it has tried.
  std::size_t misses_left_;
  Reminder reminder_;
  std::atomic<JobId> new_owner_ = 0;
  const Log log_;
  std::atomic<bool> started_ = false, stopping_ = false;
  std::jthread thread_;
};

}  // namespace sennit::bootstrap
