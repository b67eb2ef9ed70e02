#pragma once

#include <future>

#include "chaos/check/spans.hpp"
#include "chaos/lab/filters.hpp"
#include "chaos/lab/schedule.hpp"

namespace sennit::chaos {

/// One worker through all its incarnations. It writes down each fault as it really happened, in `faults` in the folder.
class Victim {
 public:
  Victim(const LabOptions& options, const test::Netlab& lab, const Filters& filters, int worker);
  Victim(const Victim&) = delete;
  Victim& operator=(const Victim&) = delete;
  ~Victim();

  void suffer(const Blow& blow);
  bool has_posted(std::size_t operations) const;
  bool has_ended() const;
  /// Whether an incarnation has become ready since the last one was ended. In a job that means that it has joined.
  bool is_replaced() const { return latest_ready() != ended_; }
  /// For good.
  void kill();
  void close();

 private:
  std::vector<std::string> program() const;
  void start(bool clock_set_back);
  std::vector<std::string> command(bool clock_set_back);
  /// Returns from when to when it took.
  Span end_incarnation(int signal);
  /// The id of the last incarnation that became ready, or empty if none has.
  std::filesystem::path latest_ready() const;
  /// Empty if there is none.
  std::filesystem::path latest_record() const;
  void shrink_record();
  void cut_hosts(const Blow& blow);
  /// The fault is of this worker's rank, and of all ranks on `hosts`. One that breaks one path leads to `far_hosts`.
  void write_down(std::string_view kind, Span begin, Span end, const std::vector<int>& hosts = {},
                  const std::vector<int>& far_hosts = {}) const;

  const LabOptions& options_;
  const test::Netlab& lab_;
  const Filters& filters_;
  Rank rank_;
  pid_t process_ = 0;
  std::filesystem::path ended_;  ///< What `latest_ready` was when the last incarnation ended.
  Prng prng_, clock_dice_;
  std::vector<std::future<int>> shrinking_;
};

}  // namespace sennit::chaos
