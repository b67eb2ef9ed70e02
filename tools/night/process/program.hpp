#pragma once

#include <CLI/App.hpp>
#include <string>

#include "night/checkpoint.hpp"
#include "night/process/pauses.hpp"
#include "night/process/report.hpp"

namespace sennit::night {

/// The night as a real process's program, the same for every library: parse, join, `run`, `print`.
class Program {
 public:
  /// Adds the flags. Construct it before joining: time and memory are measured from here.
  explicit Program(CLI::App& app);

  const Options& options() const { return options_; }
  /// Adds the flag for a library that can put the ranks' records together.
  void offer_timeline(CLI::App& app);
  bool wants_timeline() const { return timeline_; }
  /// Adds the flags for a library that can survive failures.
  void offer_survival(CLI::App& app);
  Report run(std::string library_name, Library& library) const;
  /// Begins at the checkpoint, and leaves a later one there, also when it throws.
  Report run(std::string library_name, Library& library, Checkpoint& checkpoint) const;
  /// Prints on rank 0, and returns the exit status.
  int print(const Report& report) const;

 private:
  Options options_;
  Pauses pauses_;
  bool json_ = false, timeline_ = false, logs_steps_ = false;
  int crashing_rank_ = -1;
  Time began_;
  std::uint64_t bytes_before_joining_;
};

}  // namespace sennit::night
