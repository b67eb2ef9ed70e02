#pragma once

#include <deque>
#include <string>
#include <vector>

#include "fabric_endpoint.hpp"
#include "night/process/library.hpp"
#include "sennit/job.hpp"

namespace sennit::night {

/// One endpoint and one completion queue, polled in batches by the only thread. Small sends are injected.
class FabricLibrary : public Library {
 public:
  /// With `yields`, it offers its core after each poll that finds nothing, as ranks that share cores should.
  explicit FabricLibrary(const std::string& provider, bool yields = false);

  Place place() const override { return {job_.rank(), job_.size()}; }
  Bytes allocate_window(std::size_t size_bytes) override;
  void share_windows() override;
  void post(const Request& request) override;
  void wait(std::vector<Finished>& finished) override;
  /// Makes progress until every rank has called it: a peer may still need an acknowledgement repeated.
  void linger();

 private:
  struct Context {
    fi_context2 for_the_provider;
    Token token;
  };
  struct Window {
    std::uint64_t base, key;
  };

  bool try_post(const Request& request);
  ssize_t start(const Request& request, Context* context);
  void poll();

  const bool yields_;
  Job job_ = Job::join();
  std::deque<Context> contexts_;
  std::vector<Context*> free_contexts_;
  bench::FabricEndpoint endpoint_;
  Window window_{};
  std::vector<Window> windows_;
  std::vector<Request> refused_;  ///< To try again, as while a connection is being made. The night needs no order.
  std::vector<Finished> finished_;
};

}  // namespace sennit::night
