// A rank's side of the bootstrap server.
//
// A rank repeats its request for as long as it waits, and each is answered with a `Notice`. That one mechanism mends
// the death of whoever it waits for. If the relay has gone, the rank turns to the server. A server that has restarted
// learns of the rank anew, and one that stays away is noticed. If the table does not come down the tree, the server
// sends it.
#pragma once

#include <map>

#include "base/secret.hpp"
#include "job/bootstrap/job_state.hpp"
#include "job/bootstrap/join_wait.hpp"
#include "job/bootstrap/relay.hpp"

namespace sennit::bootstrap {

/// One request for the address table, through the job's `joining` endpoint.
class Registration {
 public:
  struct Options {
    /// For a restarted rank's second request: the table that showed its predecessor, whose place it now takes.
    const AddressTable* rejoins = nullptr;
    /// Whether to open a server in place of one that had admitted this rank, and has stayed away for the peer timeout.
    bool replaces_server = false;
    /// Called on each notice that a surviving job is running. Without it, that is an error.
    std::function<void()> on_running{};
    /// Called whenever the server has failed to answer, or turns out to be another job's. Without it, a rank whose last
    /// process was in a job has no other way back, and gives up once its server is known to have gone.
    std::function<void()> on_unserved{};
  };

  Registration(JobState& job, const Member& self, Options options);

  /// Waits for the address table and passes it down the tree. Throws `Error`, naming who is missing, after the
  /// deadline.
  AddressTable run(const JoinWait& wait);

 private:
  using Members = std::map<Rank, Member>;

  std::optional<AddressTable> work_until(Time deadline, const JoinWait& wait);
  void still_waiting(const JoinWait& wait) const;
  /// Whether this process, or an earlier one of its rank, was in a job or was admitted to one.
  bool has_had_job() const { return request_.job != 0 || was_admitted_; }
  /// Whether such a rank should give up, now that the server is another job's.
  bool has_lost_its_job() const;
  void collect_from_relay();
  void repeat();
  void look_for_older_version();
  void report();
  void report_ended(Status status);
  void replace_server();
  bool has_outlived_server();
  std::optional<AddressTable> take(const TransferResult& answer);
  void take(const Notice& notice);
  void pass_on(const AddressTable& address_table, const std::shared_ptr<Message>& encoded);
  [[noreturn]] void throw_unserved() const;

  JobState& job_;
  Mailbox& mailbox_;
  const Member self_;
  const Options options_;
  Request request_;               ///< What every request of ours has, but for its members.
  Address target_;                ///< Where they go: to this machine's relay, or to the server.
  std::unique_ptr<Relay> relay_;  ///< Set if this process is the relay.
  Members arriving_;              ///< The members to report as soon as possible.
  Members repeating_;             ///< The members that have been admitted, to report together with our own repeat.
  bool was_admitted_ = job_.record.was_admitted();
  bool repeat_due_ = false;
  std::uint32_t unanswered_repeats_ = 0;  ///< How often `look_for_older_version` could have begun to look.
  std::shared_ptr<Message> in_flight_;    ///< The request that is on its way, if one is.
  Time next_repeat_, retry_at_{};
  std::optional<Notice::Reason> heard_;  ///< The latest notice for this rank.
  Time heard_at_{}, heard_since_{};    ///< When the last and the first came, of the notices in a row with that reason.
  std::optional<Mailbox> in_epoch_0_;  ///< Set while `look_for_older_version` awaits an answer.
  std::optional<Time> gone_since_;     ///< Since when every request has ended in a sign that the server has exited.
};

/// A member's question to the bootstrap server: which ranks of its job have rejoined since an epoch?
struct RefreshQuestion {
  JobId job;
  std::uint32_t job_size;
  std::uint32_t since;
  std::vector<Member> recovering;  ///< The asker, if it is in `recover`.
};

/// Asks it through one mailbox, which can be used again once the answer has come.
class Inquiry {
 public:
  Inquiry(Mailbox& mailbox, const Address& root, const RefreshQuestion& question);

  /// Returns nothing if the answer has not come by then. Throws `Error` if the bootstrap server is gone.
  std::optional<Rejoined> await(Time until);

 private:
  std::optional<Rejoined> take(const TransferResult& transfer) const;
  [[noreturn]] void fail(Errc code, std::string_view why) const;

  Mailbox& mailbox_;
  const Address root_;
  const RefreshQuestion question_;
  const std::uint64_t number_ = unguessable_number();
  const Time began_ = now();
  Time deadline_ = kNever;
};

/// What an `Inquiry` throws if the server is silent, and its machine says that nobody has the port.
struct ServerGone : Error {
  using Error::Error;
};

}  // namespace sennit::bootstrap
