#pragma once

#include "job/bootstrap/launch.hpp"
#include "run/supervisor.hpp"

namespace sennit::tool {

struct RunOptions {
  int ranks = 1;
  int nodes = 1;
  int node_rank = 0;
  int first_size = 0;
  int spares = 0;  ///< On each machine, beyond `ranks`.
  bool begins = false;
  std::string notice = bootstrap::process_environment(bootstrap::kNoticeVariable);
  std::string root{};
  std::string join{};
  /// It keeps each rank on one CPU, for steadier timings; its gain was not measured, and it has no journal entry. It is
  /// off because the library's threads then share that CPU with the program. Turn it on for a benchmark with a CPU for
  /// each rank.
  bool pin = false;
  std::vector<std::string> providers{};
  FailurePolicy policy;
  std::vector<std::string> command;
  std::string name = bootstrap::process_environment(bootstrap::kNameVariable);

  /// Blocks that differ by at most one rank, the larger ones first.
  int first_rank_of(int node) const { return node * (ranks / nodes) + std::min(node, ranks % nodes); }
  int slots() const { return ranks + nodes * spares; }
  /// This machine's block, and then its spares, which come after all blocks.
  std::vector<int> own_slots() const;
  const std::string& given_root() const { return join.empty() ? root : join; }
  bool has_other_machines() const { return nodes > 1 || !join.empty(); }
  bootstrap::JobName job_name() const { return bootstrap::hash_of_name(name); }
};

/// Does what `sennit run` does, and returns its status. `records` is from `RankRecord::make_file`.
int run_ranks(RunOptions options, const FileDescriptor& records);

}  // namespace sennit::tool
