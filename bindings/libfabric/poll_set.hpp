#pragma once

#include <mutex>
#include <vector>

#include "bindings/libfabric/completion_queue.hpp"
#include "bindings/libfabric/counter.hpp"

namespace sennit::plugin {

/// `fid_poll`: says which of its queues have entries and which of its counters have changed.
class PollSet : public Object<PollSet, fid_poll, FI_CLASS_POLL> {
 public:
  explicit PollSet(Domain& domain);

 private:
  /// A queue or a counter.
  struct Member {
    ::fid* handle;
    Use<CompletionQueue> queue;
    Use<Counter> counter;
    std::pair<std::uint64_t, std::uint64_t> last_counts{};

    bool has_news();
  };

  int poll(void** contexts, int room);
  int add(::fid* handle, std::uint64_t flags);
  int remove(::fid* handle, std::uint64_t flags);

  static fi_ops_poll table;
  Use<Domain> domain_;
  std::mutex mutex_;
  std::vector<Member> members_;
};

}  // namespace sennit::plugin
