#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "sennit/time.hpp"

namespace sennit::tool {

inline constexpr char kWhereSlurmIs[] = "put Slurm's commands on the PATH";

/// The Slurm job that this process belongs to. It is reached through Slurm's own commands.
class SlurmJob {
 public:
  struct State {
    /// False once this run of the job is over, as when it has been cancelled or requeued.
    bool is_running = false;
    std::set<std::string> nodes;  ///< Those that Slurm has not found down.
  };

  /// Throws `Error` outside a job.
  SlurmJob();

  /// In a first run Slurm leaves `SLURM_RESTART_COUNT` as it was in the job that has submitted this one. This unsets
  /// it.
  void drop_inherited_requeues();
  /// How often the job has been requeued.
  int requeues() const { return requeues_; }
  /// How many nodes this run began with.
  std::size_t first_nodes() const { return first_nodes_; }
  /// How often it is worth asking for the state: a few times within the time that Slurm takes to find a node down.
  Duration time_between_looks() const;
  /// Nothing if Slurm does not answer.
  std::optional<State> state() const;
  /// Whether every node that this run began with still runs a command.
  bool has_all_nodes() const;
  /// Sends SIGTERM to the tasks of the job's steps, and not to its batch script.
  void send_notice() const;
  /// Requeues the job, unless this run is over or there have been `most` requeues. Returns whether it did.
  bool requeue(int most) const;
  void cancel() const;

  /// The start of a command that runs one task on each node, beside the job's work.
  std::vector<std::string> on_each_node(const char* step_name) const;

 private:
  std::string id_;
  int requeues_;
  std::size_t first_nodes_;
};

}  // namespace sennit::tool
