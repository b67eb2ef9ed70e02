// Tells every member of a group that its calls have failed, and lets their pending sends end.
//
// A notice is flooded along the edges of the tree exchange: each member passes it to its neighbours once. Where a
// neighbour is the culprit, cannot be reached, or no longer has the group, the sender also tells that neighbour's
// neighbours, so the flood survives any number of failures. It does what MPI_Comm_revoke does in ULFM, except that it
// names the first call to fail, and so lets slower members finish the calls before that one.
//
// A send cannot be canceled. So a member that is done with a failed group keeps an empty receive posted for all of the
// group's tags, which ends the sends of the others with `truncated` and gives them their buffers back.
//
// A notice for a silent member is kept until it arrives. When too many have piled up, they are replaced by one that
// fails every group of that member, also those that it has yet to make. So only the absent member pays for the bound.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>

#include "job/collectives/failure.hpp"
#include "job/collectives/layout.hpp"
#include "job/collectives/post_queue.hpp"

namespace sennit::collectives {

class Communicator;
class Engine;

class FailureNotices {
 public:
  /// The most notices that `retry` keeps for one member.
  static constexpr std::size_t kMostUndelivered = 1024;

  FailureNotices(Engine& engine, PostQueue& posts);

  void spread(const Communicator& group, const Failure& failure);
  void refuse_messages(Context context);
  /// The failure of a group, if a notice of it came before this rank made the group.
  std::optional<Failure> heard_about(Context context);

  /// Whether a notice is on its way to a member that is not known to have failed.
  bool sending() const;
  /// Whether a notice could not be delivered to a member that may only be paused or cut off.
  bool undelivered() const;
  /// Sends the undelivered notices again, even if their group has been destroyed and forgotten.
  /// Otherwise their members might come back and wait for ever.
  void retry();
  /// How many notices have yet to be delivered.
  std::size_t backlog() const { return outgoing_.size(); }
  /// Whether another rank has given up telling this one which groups have failed, so that any may have.
  bool missed_some() const { return missed_some_; }

 private:
  struct Notice {
    enum class Kind : std::uint16_t {
      failure,
      bounce,    ///< The addressee has no such group, and is sending the notice back.
      overflow,  ///< It stands for all the notices that the sender has dropped, and names no group.
    };

    Context context{};
    Failure failure;
    Rank to = 0;
    Address from;
    Kind kind = Kind::failure;
  };

  /// A receive that is posted again whenever it ends, until the endpoint closes.
  struct NoticeReceive final : Listener {
    void post();
    void completed(const Completion& completion) override;

    FailureNotices* owner = nullptr;
    Notice notice;
  };

  struct FailedGroup final : Listener {
    FailedGroup(FailureNotices& notices, Context id) : owner(notices), context(id) {}
    void post_refusal();
    void completed(const Completion& completion) override;

    FailureNotices& owner;
    Context context;
    Failure failure;
    /// The group's members, or null if this rank did not have the group when it heard of the failure.
    std::shared_ptr<const Layout> layout;
    Rank rank = 0;
    std::set<Rank> told, bypassed;
    bool refusing = false, refusal_posted = false, forgotten = false;
  };

  struct Outgoing final : Listener {
    Outgoing(FailureNotices& notices, const Notice& what, const Address& to) : owner(notices), notice(what), peer(to) {}
    void post();
    void completed(const Completion& completion) override;

    FailureNotices& owner;
    Notice notice;
    Address peer;
    bool in_flight = false, suspect = false;
  };

  FailedGroup* find(Context context);
  FailedGroup& remember(Context context);
  void received(const Notice& notice);
  void bound_backlogs();
  void tell(FailedGroup& group, Rank member);
  void bypass(FailedGroup& group, Rank member);

  Engine& engine_;
  PostQueue& posts_;
  std::array<NoticeReceive, 4> receives_;
  std::list<FailedGroup> groups_;  ///< The groups that are known to have failed, the oldest first.
  std::list<Outgoing> outgoing_;
  std::map<Context, Failure> heard_early_;  ///< Those that have left `groups_`, but that this rank may yet make.
  bool missed_some_ = false;
};

}  // namespace sennit::collectives
