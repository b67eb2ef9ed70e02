// Carries a `Membership`'s reports over a channel, and tells it when a contact fails.
//
// A contact is watched by `Endpoint::watch`, so the library's own liveness is the failure
// detector and the bounds of P4 apply. A contact is sent a report only if it lacks something, and at most one is under
// way. When that ends, the next is the state as it is then, so a burst of changes costs a slow contact one message.
//
// Receives have room for an ordinary report. One that is truncated has them posted anew at its size, and is sent again.
#pragma once

#include <array>
#include <functional>

#include "job/collectives/channel.hpp"
#include "job/membership/flood_pace.hpp"
#include "job/membership/membership.hpp"

namespace sennit::membership {

/// The members that this one exchanges reports with. It does no I/O, reads no clock and takes no lock. The channel must
/// have ended all transfers, or never run again, when this is destroyed.
class Contacts {
 public:
  /// The lowest of the tags that this class uses on the channel.
  static constexpr Tag kFirstTag = 1 << 16;

  /// `slots` is the launcher's size. Last words are left with the channel, and given to `keep_words`.
  Contacts(collectives::Channel& channel, Membership& membership, std::size_t slots,
           std::function<void(std::uint64_t)> keep_words = {});

  /// Takes the completion of a transfer that was posted on the channel.
  void completed(const Completion& completion, Time now);
  /// Runs the membership, and sends what is due. Returns when to call it again if nothing completes. After
  /// `std::bad_alloc`, from this or from `completed`, neither may be called again.
  Time run(Time now);
  /// Whether the job has finished or has gone on without this member, and each contact has heard of that or has failed.
  bool all_told() const { return all_told_; }
  /// Whether a contact has fallen silent without hearing that the job has finished.
  bool missed_one() const { return missed_one_; }

 private:
  struct ReportReceive final : collectives::Listener {
    void completed(const Completion& completion) override;

    Contacts* owner = nullptr;
    std::unique_ptr<std::byte[]> buffer;
    std::size_t size_bytes = 0;
    bool posted = false;
  };

  struct Contact final : collectives::Listener {
    Contact(Contacts& contacts, const Member& who) : owner(contacts), member(who) {}
    void completed(const Completion& completion) override;
    void failed(Errc reason);
    /// Whether its transfers may have gone into a session with a former member that had its port.
    bool may_have_others_session() const;
    Status post(collectives::Transfer::Kind kind, Tag tag = 0, Bytes bytes = {});

    Contacts& owner;
    const Member member;
    /// The digests of the news and of the votes in the last report that was sent to the contact.
    std::uint64_t news = 0, votes = 0;
    /// Set while the contact is owed a reply. The value says whether that must include the whole view.
    std::optional<bool> reply;
    bool watching = false;   ///< Whether the watch is posted, which fails when the contact does.
    bool met = false;        ///< Whether a report has passed between us, in either direction.
    bool knows_end = false;  ///< Whether the contact has told us that the job has finished.
    /// An exit that may be a former member's raises a doubt. The next transfer settles it, since it needs a new
    /// session.
    enum class Doubt : std::uint8_t { none, raised, settled } doubt = Doubt::none;
    /// What we lacked of the contact's last report, and what it lacked of ours.
    Lack our_lack = Lack::nothing, its_lack = Lack::nothing;
    std::vector<std::byte> sending;
    std::size_t truncations = 0;  ///< How often `sending` has been too long for the contact.
    Time overdue_at = kNever;     ///< When the contact counts as overdue, once it has been silent for nearly that long.
    Time resting_until{};         ///< Until when the contact is left alone, after a transfer with it has failed.
  };

  Contact& contact_for(const Member& member) { return contacts_.try_emplace(member, *this, member).first->second; }
  /// Watches one contact, and sends it a report if it lacks one. Returns when to call it again if nothing completes.
  Time serve(Contact& contact, const Membership::Link& link);
  /// Tells the membership of the watched contacts that are overdue.
  void look_for_silence();
  void listen();
  void leave_last_words();
  std::optional<std::uint64_t> last_words_of(const Member& member);

  collectives::Channel& channel_;
  Membership& membership_;
  const std::size_t slots_;
  std::size_t report_bytes_;  ///< The size that receives are to have.
  const std::function<void(std::uint64_t)> keep_words_;
  FloodPace flood_pace_;
  std::array<ReportReceive, 8> receives_;
  std::map<Member, Contact> contacts_;
  /// The last words as we last left them with the machine, and the digest of the latest news that we flooded.
  std::uint64_t last_words_ = 0, flooded_ = 0;
  Time now_{}, next_flood_{}, next_flood_of_spares_{}, next_look_{};
  /// When this machine last seemed cut off from all others. Another's silence before that may have been our own.
  Time last_isolated_{};
  bool all_told_ = false, missed_one_ = false;
};

}  // namespace sennit::membership
