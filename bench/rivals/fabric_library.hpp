#pragma once

#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "night/process/library.hpp"
#include "sennit/job.hpp"

namespace sennit::night {

/// One endpoint and one completion queue, polled in batches by the only thread. Small sends are injected.
class FabricLibrary : public Library {
 public:
  explicit FabricLibrary(const std::string& provider);

  Place place() const override { return {job_.rank(), job_.size()}; }
  Bytes allocate_window(std::size_t size_bytes) override;
  void share_windows() override;
  void post(const Request& request) override;
  void wait(std::vector<Finished>& finished) override;
  /// Makes progress until every rank has called it: a peer may still need an acknowledgement repeated.
  void linger();

 private:
  struct Closer {
    void operator()(fi_info* info) const { fi_freeinfo(info); }
    void operator()(auto* object) const { fi_close(&object->fid); }
  };
  template <class Object>
  using Owned = std::unique_ptr<Object, Closer>;

  struct Context {
    fi_context2 for_the_provider;
    Token token;
  };
  struct Window {
    std::uint64_t base, key;
  };

  void open(const std::string& provider);
  bool try_post(const Request& request);
  ssize_t start(const Request& request, Context* context);
  void poll();

  Job job_ = Job::join();
  std::deque<Context> contexts_;
  std::vector<Context*> free_contexts_;
  Owned<fi_info> info_;
  Owned<fid_fabric> fabric_;
  Owned<fid_domain> domain_;
  Owned<fid_cq> queue_;
  Owned<fid_av> peers_;
  Owned<fid_mr> region_;
  Owned<fid_ep> endpoint_;
  Window window_{};
  std::vector<Window> windows_;
  std::vector<Request> refused_;  ///< To try again, as while a connection is being made. The night needs no order.
  std::vector<Finished> finished_;
};

}  // namespace sennit::night
