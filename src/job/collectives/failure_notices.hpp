// Tells every member of a group that its calls have failed, and lets their pending sends end.
//
// A notice is flooded along the edges of the tree exchange: each member passes it to its neighbours once. Where a
// neighbour is the culprit, is slow to answer, or no longer has the group, the sender also tells that neighbour's
// neighbours, so the flood survives any number of failures. It does what MPI_Comm_revoke does in ULFM, except that it
// names the first call to fail, and so lets slower members finish the calls before that one.
//
// A member that closes first waits until its neighbours have its notices. So the members nearest to one that has left
// know whether it left a failed group, and an accusation is a notice that is sent to them alone. They ignore it if they
// know better, and otherwise flood it. Either way the accuser gets its verdict from the flood.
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

  FailureNotices(Engine& engine, Channel& channel, PostQueue& posts);

  void spread(const Communicator& group, const Failure& failure);
  /// Tells one more member of the group's failure, unless it has been told.
  void tell(const Communicator& group, Rank member);
  /// Tells a member of the group's failure once more, unless a notice is still on its way.
  void remind(const Communicator& group, Rank member);
  /// Sends the failure to the members nearest to its culprit, which has left. If this rank is one, the group fails.
  void accuse(const Communicator& group, const Failure& failure);
  /// Tells a member that the culprit has left. It answers if it has yet to begin the call, since the culprit cannot
  /// then have finished it.
  void report_departure(const Communicator& group, const Failure& failure, Rank member);
  /// Tells a member that some rank has long been waiting in this call. It answers only if it does not have the group.
  void say_awaited(const Communicator& group, Sequence sequence, Rank member);
  /// Asks the member for a notice if the group has failed, unless an earlier question is still on its way.
  void ask(const Communicator& group, Rank member);
  /// For how many looks a question to the member has been on its way, if one is.
  std::optional<unsigned> looks_unanswered(const Communicator& group, Rank member);
  /// Goes round members that are slow to take a notice. Returns whether a later look may find more to do.
  bool look();

  void refuse_messages(Context context);
  /// Refuses only the messages of the call that failed, for a member whose earlier calls go on.
  void refuse_call(Context context, Sequence sequence);
  /// Call when this rank has made a group. Returns its failure, if a notice of that came before.
  std::optional<Failure> group_added(Context context);
  void group_destroyed(Context context);

  /// Whether a notice is on its way to a member that is not known to have failed.
  bool sending() const;
  /// Whether a notice could not be delivered to a member that may only be paused or cut off.
  bool undelivered() const { return in_flight_ != outgoing_.size(); }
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
      bounce,     ///< The addressee has no such group, and sends back the first failure that it heard of.
      overflow,   ///< It stands for all the notices that the sender has dropped, and names no group.
      question,   ///< Its sender, who is the `reporter`, wants a notice if the group has failed.
      departure,  ///< See `report_departure`.
      not_begun,  ///< The answer to that.
      awaited,    ///< See `say_awaited`.
      no_group,   ///< The answer to that.
    };

    Context context{};
    Failure failure;
    Rank to = 0;
    Address from;  ///< Who sent it. The receiver fills this in, and does not take the sender's word.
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
    bool has_member(Rank member) const { return layout && member < layout->size(); }
    void post_refusal();
    void completed(const Completion& completion) override;

    FailureNotices& owner;
    Context context;
    Failure failure;
    /// The group's members, or null if this rank did not have the group when it heard of the failure.
    std::shared_ptr<const Layout> layout;
    Rank rank = 0;
    std::set<Rank> told, bypassed;
    bool only_accused = false;  ///< Whether `failure` is an accusation, and the group has yet to fail here.
    bool refusing = false;
    std::list<FailedGroup>* list = nullptr;  ///< Which of the three lists it is in.
    std::optional<Sequence> refused_call;    ///< The one call whose messages are refused until `refusing` is set.
    unsigned refusals_posted = 0;
  };

  struct Outgoing final : Listener {
    Outgoing(FailureNotices& notices, const Notice& what, const Address& to) : owner(notices), notice(what), peer(to) {}
    void post();
    void completed(const Completion& completion) override;

    FailureNotices& owner;
    Notice notice;
    Address peer;
    /// A notice that replaces this one, whose bytes must not change while it is in flight.
    std::optional<Notice> successor;
    unsigned looks = 0;  ///< How many looks have found it in flight.
    bool in_flight = false, suspect = false;
  };

  FailedGroup* find(Context context);
  FailedGroup& remember(Context context);
  void move_to(std::list<FailedGroup>& list, Context context);
  void forget_oldest();
  std::optional<Failure> heard_about(Context context);
  FailedGroup& begin_telling(const Communicator& communicator, const Failure& failure);
  void received(const Notice& notice);
  void received_for(Communicator& communicator, const Notice& notice);
  void received_for_unknown_group(const Notice& notice);
  /// Sends the notice to whoever sent another, unless very many answers to it are on their way.
  void answer(const Notice& notice, const Address& peer);
  /// The notice of this kind and group that is on its way to the peer, or null.
  Outgoing* find_outgoing(Notice::Kind kind, Context context, const Address& peer);
  /// Sends the notice, or lets it replace a like one that is on its way.
  void send(const Notice& notice, const Address& peer, bool suspect);
  Outgoing& add_outgoing(std::list<Outgoing>::iterator before, const Notice& notice, const Address& peer);
  void remove_outgoing(const Outgoing& outgoing);
  void bound_backlogs();
  void tell(FailedGroup& group, Rank member);
  void bypass(FailedGroup& group, Rank member);

  Engine& engine_;
  Channel& channel_;
  PostQueue& posts_;
  std::array<NoticeReceive, 4> receives_;
  /// The groups that are known to have failed, the oldest first: those that this rank has, those that it has not, and
  /// those that only wait for their receives to be canceled.
  std::list<FailedGroup> present_, absent_, forgotten_;
  std::map<Context, std::list<FailedGroup>::iterator> groups_;  ///< The first two kinds.
  std::list<Outgoing> outgoing_;                                ///< The oldest first.
  std::map<std::pair<Address, Notice::Kind>, std::map<Context, std::list<Outgoing>::iterator>> outgoing_by_peer_;
  std::size_t in_flight_ = 0;               ///< How many of `outgoing_` are.
  std::map<Context, Failure> heard_early_;  ///< The groups that were forgotten, but that this rank may yet make.
  bool missed_some_ = false;
};

}  // namespace sennit::collectives
