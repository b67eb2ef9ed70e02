// Receives and peeks, which must not swallow a message when the program gives up on them.
//
// A result is the program's once `look` or its counter has shown it. Inside a wait `look` only *offers* a message,
// since a signal's handler may still raise, and the wait's last step accepts it. Until then `give_up` *withdraws* the
// receive: the library forgets it or, if it has matched, takes its message back (`Endpoint::put_back`). Nothing here
// keeps or matches a message for another receive. Two rules hide that the withdrawn receive was ever posted:
//
// - Other receives that could have had its message show nothing until that is back. Then they give back what they have
//   matched, and are posted again, in their order.
// - A receive whose buffer holds, or may come to hold, another's unseen message lands in spare memory. It is copied
//   when it is shown, once the other has been moved to spare memory too. So does any receive into a strided view.
//
// A wait may give up at any moment, and a message that goes back must not be older than one that has been shown. So a
// receive is not shown while an earlier one, its *leader*, has an older message that a wait may still give back. An
// earlier one that nobody waits for is passed, since nobody may ever look at it, and is *settled*: it keeps its
// message. If it is given up after all, whoever is shown that message gets it with the error `overtaken`.
// A peer's failure waits for its turn too, since a program takes it for the end of that peer's messages.
//
// No method blocks or gives up the GIL, and only `enter` may run Python code, before it changes anything.
#pragma once

#include <functional>
#include <set>

#include "polled_peers.hpp"

namespace sennit::python {

class CounterHandle;

/// Who reads a counter or waits for it. The fields are as those of `Receive`.
struct CounterReader {
  std::uint64_t task = 0;
  std::uint64_t loop = 0;
};

/// The time for which a peer has its number, wherever it moves.
struct Tenure {
  std::optional<Address> last_address;  ///< Where the peer was when `remove` or `replace` took its number.
};

struct Receive : PendingOperation, std::enable_shared_from_this<Receive> {
  enum class Kind : std::uint8_t { plain, of_claimed, looking_peek, claiming_peek };
  enum class Stage : std::uint8_t {
    withdrawn,
    unposted,  ///< It has its place among the unseen receives, and the library is yet to have it, or to have it again.
    posted,
    landing,  ///< The library has refused to withdraw it, so its completion is on the way.
    ended,
  };

  /// In place of a `loop`, for a look that nothing waits for, such as at a counter's value.
  static constexpr std::uint64_t kGlance = ~std::uint64_t{0};

  void ended(EndpointHandle& owner) override;
  Poller poller() const { return {std::this_thread::get_id(), pattern, task}; }
  bool is_peek() const { return kind == Kind::looking_peek || kind == Kind::claiming_peek; }
  /// Whether others wait for it, since what it has taken may go back. Any peek can take the report of a lost message.
  bool keeps_turn() const { return !keep_posted || is_peek(); }
  /// Whether nothing of its message can be known to the program before it is shown, so that it may swap it for another.
  bool may_start_over() const { return kind != Kind::of_claimed && !returning && !settled && !offered; }

  Kind kind = Kind::plain;
  Pattern pattern;
  std::shared_ptr<Tenure> tenure;       ///< That of the number in `pattern`.
  std::optional<Completion> claimed;    ///< The peek whose message it receives.
  py::object memory;                    ///< What `buffer` is a view of. It is null for a peek.
  CounterHandle* counted_by = nullptr;  ///< What `counter` holds.
  std::uint32_t epoch = 0;
  std::uint64_t task = 0;  ///< See `Poller`.

  bool follows_failure = false;  ///< Whether it is a peek whose peer was known to have failed when it was entered.
  bool keep_posted = false;      ///< Whether it stays when a wait gives up.

  int waits = 0;                          ///< How many are under way.
  std::optional<std::thread::id> waiter;  ///< The thread, or the task's thread, whose wait may give it up.
  std::uint64_t loop = 0;                 ///< Stands for the event loop that made the latest look, if one did.
  /// The later receives that have found it their leader, by their `order`, in which they are woken.
  std::map<std::uint64_t, Requests::Topic> followers;
  /// The thread that last found it unfinished by `done`. That may drop it next, and post another in its place.
  std::optional<std::thread::id> checker;
  struct Delay {
    std::uint64_t leader;  ///< Its `order`.
    Time last_look;
    Duration length{};
  };
  std::optional<Delay> delay;  ///< Set while it follows a leader that lacks nothing but a look.
  bool settled = false;        ///< Whether a later message of its sender has been shown.
  bool is_overtaken = false;   ///< Whether the program has also taken such a one, and not merely looked at it.

  Stage stage = Stage::withdrawn;
  Time ended_at;
  std::uint64_t order = 0;                           ///< Counts up with each `enter`.
  bool returning = false;                            ///< It was given up too late, and its message has yet to go back.
  std::optional<std::uint64_t> shown_before_return;  ///< `Receives::shown_` when it was last given up too late.
  Bytes room;                                        ///< Where its message lands: `buffer` or `spare`.
  std::unique_ptr<std::byte[]> spare;
  std::weak_ptr<void> failure_is_current;  ///< See `PolledPeers::note_failure`.
  std::optional<Completion> result;        ///< What the program has been shown, or is being offered.
  bool offered = false;
};

class Receives {
 public:
  explicit Receives(EndpointHandle& owner) : owner_(owner) {}

  /// Posts a receive that is new or withdrawn. Throws `Error` if that is refused.
  void enter(Receive& receive);
  /// Returns whether the receive has a `result`, and gives it one if it can. Posts it again if it was withdrawn.
  /// `loop` stands for the event loop that the caller lets run if not, or is 0. Throws `Error` if its leader's waiter
  /// has not run for the peer timeout, as when it is blocked until the caller goes on.
  bool look(Receive& receive, std::uint64_t loop);
  void wake_followers(Receive& leader);
  /// Whether nothing has been shown since it gave a message back, and another task of this thread now has such a one.
  bool is_passed_around(const Receive& given_up) const;
  /// Makes a message that has been offered the program's.
  void accept(Receive& receive);
  /// Takes an offer back, because an exception has kept it from the program.
  void retract(Receive& receive);
  /// Whether a counter may show its receive, which has ended, to this reader now. Throws as `look` does.
  bool may_count(Receive& receive, const CounterReader& reader);
  /// Shows it, if so.
  void count(Receive& receive, const CounterReader& reader);
  /// Now and then counts the dropped receives that pass no other, or a counter that is never read would keep them all.
  void count_dropped();
  /// Call when a message, which may have gone back, has been taken or discarded for good.
  void note_discarded(Claim claim) { uncut_.erase(claim), overtaken_.erase(claim); }
  /// Call when the program has said that the peer has restarted, so that its messages follow it to its new address.
  /// A rank's number never changes hands, and so needs no `former` address.
  void note_restart(Peer peer, std::optional<Address> former = {});
  void end_tenure(Peer peer, const Address& address);
  void end_epoch();
  /// Whether this is of a message that an earlier receive has had and given back.
  bool has_gone_back(const Completion& message) const { return uncut_.contains(message.claim); }
  /// Gives it the result `canceled`, and returns true, unless it has matched.
  bool cancel(Receive& receive);
  /// The first step of `give_up`. Afterwards the receive is `landing` if it is too late for that.
  void stop_matching(Receive& receive);
  void give_up(Receive& receive);
  /// Call when nobody can look at the receive any more.
  void drop(Receive& receive) noexcept;
  /// Puts back the messages of withdrawn receives, as far as they have landed. Call it after each batch of completions.
  /// Returns whether it has done with any receive, which may have brought new completions.
  bool return_messages();

 private:
  using Stage = Receive::Stage;

  Status post(Receive& receive);
  std::shared_ptr<Tenure> tenure_of(Peer peer);
  void follow_source(Receive& receive);
  void uncount_pattern(const Pattern& pattern);
  bool match_after_closing(Receive& receive);
  bool unpost(Receive& receive);
  void remove_from_unseen(const Receive& receive);
  void leave(Receive& receive);
  void offer(Receive& receive, Completion completion);
  void show_failure(Receive& receive, Status status, const Address& address);

  bool has_turn(Receive& receive);
  bool failure_has_turn(Receive& receive);
  bool may_have_rival(const Receive& receive, Peer sender) const;
  std::vector<Receive*> chain_before(const Receive& receive, Peer sender,
                                     const std::function<bool(const Receive*)>& has_matched) const;
  bool is_landing_ahead(Receive& other, const Receive& receive);
  Receive* nearest_running_leader(Receive& receive);
  std::vector<Receive*> predecessors_of(Receive& receive);
  void note_delay(Receive& receive, const Receive& leader);

  bool must_wait(const Receive& receive) const;
  bool is_withheld(const Receive& receive) const;
  std::vector<Receive*> affected_by(const Receive& given_up) const;
  bool is_cut_ahead_of_unseen(const Receive& receive) const;
  bool try_to_return(Receive& given_up);
  bool unpost_all(const std::vector<Receive*>& receives);
  void post_all(const std::vector<Receive*>& receives);
  bool start_unclaiming(Receive& peek);
  bool put_back(Receive& receive);
  void pass_failure_on(const Receive& receive);
  void start_over(Receive& receive);

  std::vector<Receive*> occupants_of(ConstBytes bytes) const;
  void vacate(Receive& receive);
  void set_aside(Receive& receive);
  bool evict(Receive& occupant);
  bool copy_from_spare(Receive& receive);

  EndpointHandle& owner_;
  std::uint64_t entered_ = 0;
  std::map<Peer, std::shared_ptr<Tenure>> tenures_;
  std::uint64_t shown_ = 0;                         ///< How many results have been shown.
  std::map<std::uint64_t, Receive*> unseen_;        ///< By `order`.
  std::map<Pattern, std::size_t> unseen_patterns_;  ///< How many of those have each. All with a mask count as one.
  std::vector<std::shared_ptr<Receive>> returning_;
  std::map<std::uint64_t, std::shared_ptr<Receive>> dropped_;  ///< Those that go on for their counters alone.
  std::size_t count_dropped_at_ = 1;  ///< The size of `dropped_` at which `count_dropped` next acts.
  /// Copies of the messages that have gone back, by their places, until they are shown or discarded. A receive that
  /// cuts one short may be given up in turn, and must then give back all of it.
  std::map<Claim, std::pair<Completion, std::vector<std::byte>>> uncut_;
  std::set<Claim> claimed_;    ///< Those in `uncut_` that a peek has reserved.
  std::set<Claim> overtaken_;  ///< Those in `uncut_` that went back after a later message had been taken.
  /// The unseen receives that land in the program's own buffers, by where those start. None overlaps another.
  std::map<const std::byte*, Receive*> occupants_;
};

}  // namespace sennit::python
