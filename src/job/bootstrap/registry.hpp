#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/clock.hpp"
#include "job/bootstrap/messages.hpp"

namespace sennit::bootstrap {

/// All that the bootstrap server knows and decides: requests in, replies out, no I/O. It belongs to one job of its
/// name: the one that it has started, or else the first that was announced to it. What it keeps is bounded by the size
/// of that job.
class Registry {
 public:
  struct Reply {
    Address to;
    Answer answer;
  };

  /// How long a rank that its launcher has given up has to come from another, before the others give it up too.
  /// The launcher that saw it fail stays for 6 s of that, so a retry has 5 s.
  static constexpr Duration kTimeToRelaunch = std::chrono::seconds(11);

  Registry(std::uint32_t job_size, JobName name) : name_(name), rank_addresses_(job_size) {}

  std::vector<Reply> handle(const Request& request, Time now = {});
  /// Forgets what any other job has announced, and ignores those from now on.
  void belong_to(JobId job);
  /// Unless the job has started, tells those who are waiting which ranks never came, and forgets them.
  /// Spares are told too, and go on waiting.
  std::vector<Reply> abandon();
  bool started() const { return arrived_ == founders(); }
  /// Whether some ranks have arrived and others have not.
  bool waiting() const { return arrived_ != 0 && !started(); }
  bool has_announcement() const { return announced_.has_value(); }
  /// The ranks that have not arrived, as text such as "ranks 1, 3-5".
  std::string missing_ranks() const;

 private:
  struct Inquirer {
    Address address;
    JobId job;                 ///< The job that it seeks, or 0 for any of our name.
    std::uint32_t first_view;  ///< The lowest view whose announcement it wants to be told of.
    Time asked_at;
  };

  /// Each rank that has restarted, after the epoch that began when it last rejoined.
  using Rejoins = std::vector<std::pair<std::uint32_t, Member>>;

  Rejoins rejoins() const;
  std::size_t size() const { return rank_addresses_.size(); }
  std::size_t founders() const { return shape_.first_size != 0 ? shape_.first_size : size(); }
  bool finished() const { return announced_ && announced_->members.empty(); }
  /// Whether ranks that arrive are collected for a new job.
  bool open() const { return !started() && (job_ == 0 || finished()); }
  /// Whether the server's job survives failures. Only such a job is known to a server that has not started it.
  bool survives() const { return !started() || rank_addresses_[0].monitor_port != 0; }
  bool registered(Rank rank) const { return rank_addresses_[rank] != RankAddress{}; }
  bool is_for_our_job(const Request& request) const;
  bool awaits_ended_rank(Time now) const;
  AddressTable table(bool pass_on) const;
  /// Adds the rank's machine, if the rank has several adapters.
  void list_adapters(Rank rank, MachineAdapters& machines) const;
  void keep_adapters(Rank rank, const Request& request);

  std::vector<Reply> take_announcement(const Request& request, Time now);
  void take_ended(const Request& request, Time now);
  void take_failed(const Request& request);
  std::vector<Reply> take_inquiry(const Request& request, Time now);
  Answer referral() const;
  Rejoined some_founders() const;
  Answer answer_refresh(const Request& request);
  std::vector<Reply> take_arrivals(const Request& request, Time now);
  // These two return why the member must wait, or nothing if they have added its answer to `replies`.
  std::optional<Notice::Reason> admit(const Request& request, const Member& member, Time now,
                                      std::vector<Reply>& replies);
  std::optional<Notice::Reason> answer_late(const Request& request, const Member& member, Time now,
                                            std::vector<Reply>& replies);
  using Replaced = std::map<std::uint32_t, std::uint64_t>;
  /// As many as fit an answer.
  std::vector<std::uint64_t> replaced_from(Replaced::const_iterator each) const;
  void forget_arrivals();

  const JobName name_;
  JobId job_ = 0;
  membership::Shape shape_;  ///< That of the first rank to arrive.
  std::vector<RankAddress> rank_addresses_;
  std::map<Rank, std::vector<Ip>> adapters_;  ///< `Request::adapters`, for each rank that gave any.
  std::size_t arrived_ = 0;
  Time started_at_{};
  std::uint32_t epoch_ = 0;
  std::set<Rank> recovering_;  ///< The ranks that have called `recover` since the last recovery.
  std::uint32_t recoveries_ = 0;
  std::uint32_t recovered_in_ = 0;  ///< The epoch that the last recovery began.
  Rejoins at_recovery_;             ///< As they were when the last recovery was counted.
  /// For each rank that has restarted, the epoch that began when it last rejoined.
  std::map<Rank, std::uint32_t> rejoined_in_;
  Replaced replaced_;           ///< The incarnation that each epoch has replaced, if any.
  std::map<Rank, Time> ended_;  ///< When each rank was reported that will not be restarted.
  std::set<Rank> failed_;       ///< The ranks that only another launcher can still restart.
  /// The members that a job which survives failures last announced here, for replacements to turn to.
  std::optional<Rejoined> announced_;
  membership::Ending ending_{};  ///< That of the announcement.
  /// For each rank, the latest inquiry that had no answer. It gets one with the next announcement.
  std::map<Rank, Inquirer> inquirers_;
};

}  // namespace sennit::bootstrap
