// How a replacement finds a running job when any machine, the first included, may be gone.
//
// Every machine of a job that survives failures has a *contact point*: a bootstrap server on the port that the job
// started from. On the first machine that is the job's own server, and on the others whichever rank binds the port
// first. The machine's first member announces a few members there. A replacement inquires at its own machine, and at
// the one that it was told of. If its whole machine was restarted nobody is there, so it opens the contact point itself
// and waits: while a slot is vacant, the job keeps announcing itself to the machine that had it.
//
// A replacement on the first machine knows of no other, so the job might hear of it only after a timeout. A member
// elsewhere therefore watches the job's own server, and announces the job again when that has restarted.
#pragma once

#include <optional>
#include <set>

#include "job/bootstrap/bootstrap_server.hpp"
#include "job/membership/membership.hpp"

namespace sennit::bootstrap {

membership::Member to_member(Rank slot, const RankAddress& rank_address);

/// Keeps this machine's contact point open and informed, or inquires at one for a replacement. It runs on the monitor's
/// thread, and shares its mailbox.
class ContactPoints {
 public:
  ContactPoints(Fabric& fabric, Mailbox& mailbox, membership::Membership& membership, const Address& root,
                std::uint32_t slots);

  /// Makes a replacement ask the job's first machine too. Until then it asks only its own, since thousands of ranks may
  /// merely be starting the job.
  void inquire_at_root() {
    inquires_at_root_ = true;
    last_inquiry_ = {};
  }
  void take(const TransferResult& transfer);
  /// Sends the inquiries or announcements that are due. Returns when to call it again.
  Time run(Time now);
  bool sending() const { return !busy_.empty(); }
  /// Why a contact point has turned this replacement away, if one has.
  const std::optional<Refusal>& refusal() const { return refusal_; }

 private:
  void try_to_open();
  void watch_root();
  void root_failed(Errc reason);
  void inquire(const Address& at);
  void announce(const Address& at);
  void send(const Address& to, const Request& request);

  Fabric& fabric_;
  Mailbox& mailbox_;
  membership::Membership& membership_;
  const Address root_, local_;
  const std::uint32_t slots_;
  std::optional<BootstrapServer> server_;
  std::multiset<Address> busy_;  ///< The contact points to which a request of ours is on its way.
  std::optional<std::uint32_t> announced_view_;
  std::optional<Refusal> refusal_;
  bool inquires_at_root_ = false, referred_ = false;
  bool watching_root_ = false;  ///< Whether the receive is posted that fails when the job's own server does.
  Time next_round_{}, last_inquiry_{};
};

}  // namespace sennit::bootstrap
