// How a replacement finds a running job when any machine, the first included, may be gone.
//
// Every machine of a job that survives failures has a *contact point*: a bootstrap server on the port that the job
// started from. On the first machine that is the job's own server, and on the others whichever rank binds the port
// first. The machine's first member announces a few members there. A replacement inquires at its own machine, and at
// the one that it was told of. If its whole machine was restarted nobody is there, so it opens the contact point itself
// and waits: while a slot is vacant, the job keeps announcing itself to the machine that had it.
// An elastic job does so for as long as nobody else has that slot, since the machine may be lent again.
// Once it has lost its first machine, it also calls at whichever has the root's name.
// A spare that knows of no job yet asks only its own machine, whose contact point asks the first for all of them.
// An inquiry that comes before the announcement is answered when that comes, and so need not be repeated often.
//
// A replacement on the first machine knows of no other, so the job might hear of it only after a timeout. A member
// elsewhere therefore watches the job's own server, and announces the job again when that has restarted.
//
// Other jobs may use the same port before, after or elsewhere. So a contact point speaks for one job only, a job
// announces itself only to machines that hold one of its slots, and a replacement asks by the job's name, and by
// the `JobId` if its predecessor has left that in the `RankRecord`. It follows the referrals of one job only.
#pragma once

#include <optional>
#include <set>

#include "job/bootstrap/bootstrap_server.hpp"
#include "job/bootstrap/rank_record.hpp"
#include "job/membership/membership.hpp"
#include "job/recovery/name_watch.hpp"

namespace sennit::recovery {

/// Keeps this machine's contact point open and informed, or inquires at one for a replacement. It runs on the monitor's
/// thread, and shares its mailbox.
class ContactPoints {
 public:
  struct Options {
    Address root;
    std::uint32_t slots;
    bootstrap::JobName name;
    membership::Shape shape;
    bootstrap::RankRecord& record;
    std::string named_root{};  ///< As in `Launch`.
  };

  /// How long a running elastic job may take to call at a machine that has got its root's name.
  static constexpr Duration kTimeToBeCalled = std::chrono::seconds(2);

  ContactPoints(Fabric& fabric, bootstrap::Mailbox& mailbox, membership::Membership& membership,
                const Options& options);
  ~ContactPoints() { record_.note_pulse(0); }

  /// Makes a replacement ask the job's first machine too. Until then it asks only its own, since thousands of ranks may
  /// merely be starting the job.
  void inquire_at_root() {
    inquires_at_root_ = true;
    last_inquiry_ = {};
  }
  void record_view() { record(announcement()); }
  void take(const bootstrap::TransferResult& transfer);
  /// Sends the inquiries or announcements that are due. Returns when to call it again.
  Time run(Time now);
  /// Whether this spare has reached the server of its job, and whether it still does.
  /// It has `given_up` if its last word was that the job's start had failed.
  enum class Root { unmet, answers, lost, given_up };
  Root root() const {
    if (has_start_failed_) return Root::given_up;
    return !has_met_root_ ? Root::unmet : root_answers_ ? Root::answers : Root::lost;
  }
  /// Shows the launcher that this process has not frozen. Returns when that is next due.
  Time keep_pulse(Time now);
  bool sending() const { return !busy_.empty(); }
  /// Why a contact point has turned this replacement away, if one has.
  const std::optional<bootstrap::Refusal>& refusal() const { return refusal_; }

 private:
  /// Introduces a replacement to these members. Returns false if they are of another job, or older than those that it
  /// has.
  bool follow(const bootstrap::Rejoined& referral);
  void record(const bootstrap::Request& current);
  void record_as_spare();
  void enter_view();
  bool calls_for_replacements() const;
  /// Announces the job on the machines whose proof a minority lacks. Returns when to call it again.
  Time call_for_proof(Time now);
  Time call_for_spares(Time now);
  void try_to_open();
  bool has_root_machine() const;
  void watch_root();
  void root_failed(Errc reason);
  /// Whether this is a spare that would leave it to its machine's contact point to ask the root.
  bool wants_proxy() const;
  void take_notice(const bootstrap::Notice& notice, const Address& sender);
  void inquire(const Address& at);
  bootstrap::Request announcement() const;
  void announce(const Address& at) { send(at, announcement()); }
  void send(const Address& to, const bootstrap::Request& request);

  Fabric& fabric_;
  bootstrap::Mailbox& mailbox_;
  membership::Membership& membership_;
  const Address root_, local_;
  const bool is_root_elsewhere_;
  const std::uint32_t slots_;
  const bootstrap::JobName name_;
  const membership::Shape shape_;
  bootstrap::RankRecord& record_;
  NameWatch named_root_;
  bootstrap::JobId job_ = 0;         ///< The job that this replacement is looking for, once it knows.
  std::uint32_t referred_view_ = 0;  ///< The number of the latest view that it has been referred to members of.
  /// The IP address of the ranks on the root's machine, who may use another network than the root.
  decltype(Address::ip) root_machine_;
  std::optional<bootstrap::BootstrapServer> server_;
  std::multiset<Address> busy_;  ///< The contact points to which a request of ours is on its way.
  std::optional<std::uint32_t> announced_view_, recorded_view_;
  std::optional<bootstrap::Refusal> refusal_;
  bool inquires_at_root_ = false, referred_ = false;
  bool watching_root_ = false;  ///< Whether the receive is posted that fails when the job's own server does.
  Time next_round_{}, next_lookup_{}, last_inquiry_{};
  Duration inquiry_gap_{};  ///< From the last inquiry to the next. It doubles for as long as they are delivered.
  Time asks_root_itself_at_ = kNever;  ///< From when a spare does so, unless the contact point answers it.
  Time next_call_for_proof_ = kNever;
  bool has_met_root_ = false, root_answers_ = false, has_start_failed_ = false;
  Time next_pulse_{};
  std::uint8_t pulse_ = 1;  ///< It stays odd, and so is never 0.
};

}  // namespace sennit::recovery
