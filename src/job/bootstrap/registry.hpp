#pragma once

#include <map>
#include <vector>

#include "job/bootstrap/messages.hpp"

namespace sennit::bootstrap {

/// All that the bootstrap server knows and decides: requests in, replies out, no I/O.
class Registry {
 public:
  struct Reply {
    Address to;
    Answer answer;
  };

  explicit Registry(std::uint32_t job_size) : rank_addresses_(job_size) {}

  std::vector<Reply> handle(const Request& request);
  /// Unless the job has started, tells those who are waiting which ranks never came, and forgets them.
  std::vector<Reply> abandon();
  /// Whether some ranks have arrived and others have not.
  bool waiting() const { return arrived_ != 0 && !started(); }
  /// The ranks that have not arrived, as text such as "ranks 1, 3-5".
  std::string missing_ranks() const;

 private:
  bool started() const { return arrived_ == rank_addresses_.size(); }
  bool registered(Rank rank) const { return rank_addresses_[rank] != RankAddress{}; }
  std::vector<Reply> take_announcement(const Request& request);
  Answer referral() const;
  void admit(const Member& member, std::vector<Reply>& replies);
  std::optional<Answer> answer_late(const Request& request, const Member& member);

  std::vector<RankAddress> rank_addresses_;
  std::size_t arrived_ = 0;
  std::uint32_t epoch_ = 0;
  /// For each rank that has restarted, the epoch that began when it last rejoined.
  std::map<Rank, std::uint32_t> rejoined_in_;
  /// The members that a job which survives failures last announced here, for replacements to turn to.
  std::optional<Rejoined> announced_;
};

}  // namespace sennit::bootstrap
