// The workers of one test, as its child processes.
#pragma once

#include <sys/types.h>

#include "base/random.hpp"
#include "providers/shm_processes/worker.hpp"
#include "support/memory.hpp"

namespace sennit::shm {

class Crew {
 public:
  explicit Crew(Workload workload);
  Crew(const Crew&) = delete;
  ~Crew();

  const Ledger& ledger() const { return *ledger_; }
  pid_t process(int rank) const { return processes_[rank]; }

  /// Kills the worker, and returns whether it had been alive until then.
  bool kill(int rank);
  void start(int rank);
  bool has_died(int rank) const;

  /// Whether each of the first `workers` goes on to receive from each of the others, and to read back from it, so
  /// often.
  bool all_advance(int workers, std::uint64_t times) const;
  /// Sums over what the first `workers` have seen of each other.
  std::uint64_t total(int workers, std::atomic<std::uint64_t> Ledger::Pair::* field) const;
  std::uint64_t total(int workers, std::atomic<std::uint64_t> Ledger::Row::* field) const;

 private:
  Workload workload_;
  test::Mapping ledger_memory_{sizeof(Ledger)};
  Ledger* ledger_;
  std::vector<Address> addresses_;
  std::vector<pid_t> processes_;
  Random seeds_{1};
};

struct SharedRange {
  std::byte* start;
  std::size_t size;
  bool writable;
  std::uint64_t inode;
};

/// The library's shared memory in a process.
std::vector<SharedRange> shared_mappings(pid_t process);

/// From now on `process_vm_readv` fails in this process, as under a container's filter.
void forbid_cross_memory_attach();

}  // namespace sennit::shm
