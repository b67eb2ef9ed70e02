// Carries a `Membership`'s reports over a channel, and tells it when a contact fails.
//
// A contact is watched by a receive that names it and never matches, so the library's own liveness is the failure
// detector and the bounds of P4 apply. At most one report to a contact is under way. When that ends, the next is the
// state as it is then, so a burst of changes costs a slow contact one message.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>

#include "collectives/channel.hpp"
#include "recovery/membership.hpp"

namespace sennit::recovery {

/// Does no I/O, reads no clock and takes no lock. The channel must have ended all transfers, or never run again, when
/// this is destroyed.
class Contacts {
 public:
  /// The tags that it uses on the channel begin here.
  static constexpr Tag kFirstTag = 1 << 16;

  /// `slots` is the size that the job began with.
  Contacts(collectives::Channel& channel, Membership& membership, std::size_t slots);

  /// Takes the completion of a transfer that was posted on the channel.
  void completed(const Completion& completion, Time now);
  /// Runs the membership, and sends what is due. Returns when to call it again if nothing completes.
  Time run(Time now);
  /// Whether each contact has received our final report, has sent its own, or has failed since the job finished.
  bool all_told() const;

 private:
  using Message = std::shared_ptr<const std::vector<std::byte>>;

  struct ReportReceive final : collectives::Listener {
    void completed(const Completion& completion) override;

    Contacts* owner = nullptr;
    std::unique_ptr<std::byte[]> buffer;
    bool posted = false;
  };

  struct Contact final : collectives::Listener {
    Contact(Contacts& contacts, const Member& who) : owner(contacts), member(who) {}
    void completed(const Completion& completion) override;

    Contacts& owner;
    const Member member;
    Membership::Role role;
    bool wanted = false;    ///< The membership lists it. Otherwise it goes once its transfers have ended.
    bool due = false;       ///< It lacks our present state.
    bool watching = false;  ///< The receive is posted.
    Message sending;
    Time resting_until{};  ///< After a failure.
  };

  Contact& contact_for(const Member& member);
  bool gossip_waits() const;
  void update_contacts();
  void serve(Contact& contact);
  void listen();
  void leave_last_words();
  const Message& message(bool with_view);

  collectives::Channel& channel_;
  Membership& membership_;
  const std::size_t report_bytes_;
  std::deque<ReportReceive> receives_;
  std::map<Member, Contact> contacts_;
  std::vector<Member> to_serve_;
  std::set<Member> need_no_farewell_;
  std::array<Message, 2> messages_;  ///< The present report, without the view and with it, once encoded.
  std::uint64_t contacts_version_ = 0, gossip_version_ = 0, vote_version_ = 0, last_words_ = 0;
  Time now_{}, next_gossip_{}, next_retry_ = kNever;
};

}  // namespace sennit::recovery
