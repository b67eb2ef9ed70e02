// The spares of a machine ask for their job through its contact point, so that the job's own server has a session for
// each machine and not for each spare. The contact point inquires there as one spare would, and passes on what it
// hears.
#pragma once

#include <map>

#include "job/bootstrap/registry.hpp"

namespace sennit::bootstrap {

/// A contact point's part in that. Like the `Registry`, it does no I/O. What it hears binds the contact point to no
/// job.
class RootProxy {
 public:
  /// It serves the spares that have all of these in common with it.
  struct Options {
    Address root;
    std::uint32_t job_size;
    JobName name;
    membership::Shape shape;
  };
  using Replies = std::vector<Registry::Reply>;

  RootProxy(const Options& options, const Address& own) : options_(options), own_(own) {}

  /// Takes an inquiry that the contact point could not answer by itself.
  Replies take_inquiry(const Request& inquiry, Time now);
  Replies take_answer(const Answer& answer, Time now);
  /// Takes the end of the request that `next_request` has last returned.
  Replies request_ended(bool was_delivered, Time now);
  /// Stops asking for those who have asked so far, since the contact point has heard of the job itself.
  void forget_askers() { askers_.clear(); }
  /// The request that is to be sent to the root now, if there is one.
  std::optional<Request> next_request(Time now);
  /// When there may next be one, unless something else is called first.
  Time due() const { return is_sending_ || askers_.empty() ? kNever : asked_at_ + gap_; }
  bool is_sending() const { return is_sending_; }
  const Address& root() const { return options_.root; }

 private:
  struct Asker {
    Address address;
    Time asked_at;
  };

  bool serves(const Request& inquiry) const;
  /// Whether the first members of this machine are about to announce the job here.
  bool expects_announcement(Time now) const { return referral_->epoch == 0 && now < founders_join_until_; }
  Notice state_of_root() const;
  void forget_silent_askers(Time now);
  Replies tell_all(const Answer& answer, Time now);

  const Options options_;
  const Address own_;
  std::map<Rank, Asker> askers_;
  std::optional<Rejoined> referral_;  ///< The root's last, which also serves those who ask within `kRepeatPeriod`.
  Time referred_at_{}, asked_at_{}, founders_join_until_{};
  Duration gap_{};
  bool is_sending_ = false, has_met_root_ = false, root_answers_ = false, is_abandoned_ = false;
};

}  // namespace sennit::bootstrap
