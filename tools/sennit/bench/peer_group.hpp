// What the benchmarks among many ranks share. The job's own endpoint only carries the signals below, along a tree,
// so that they cost a rank the same at any size of job. The traffic that is measured goes through a `Station`.
#pragma once

#include <vector>

#include "bench/tally.hpp"
#include "sennit/job.hpp"

namespace sennit::tool::bench {

class PeerGroup {
 public:
  /// Joins the job. Throws if it has only one rank.
  explicit PeerGroup(const char* name);

  Job& job() { return job_; }
  Address host() { return {job_.endpoint().address().ip}; }
  int rank() const { return job_.rank(); }
  int size() const { return job_.size(); }
  bool leads() const { return rank() == 0; }

  /// The ranks of each machine, with rank 0's first.
  const std::vector<std::vector<int>>& machines() const { return machines_; }
  /// The first rank of every machine from this one on, then the second of each, and so on.
  std::vector<int> ranks_across_machines(std::size_t first_machine = 0) const;

  /// Waits for all ranks, and releases them together. On rank 0 the time returned is before any other's release.
  Time start();
  /// The second half of `start`: all ranks wait for rank 0.
  Time release();
  /// Rank 0 waits for these ranks.
  void await_few(std::span<const int> ranks);
  /// Merges every rank's tally. The result is whole only on rank 0.
  Tally total(Tally mine);
  /// Notes the process's peak resident memory, less what it had before it joined and the buffers that it has filled.
  void note_memory(Tally& tally, bool at_centre, std::size_t buffer_bytes) const;
  /// Waits for all ranks. Then throws on rank 0 unless every total was clean.
  void finish();

 private:
  std::vector<Peer> children() const;
  Peer parent() const;
  void await(Peer from, Bytes signal);

  std::uint64_t bytes_before_joining_;
  Job job_;
  std::vector<std::vector<int>> machines_;
  bool clean_ = true;
};

}  // namespace sennit::tool::bench
