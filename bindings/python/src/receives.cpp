#include "bindings.hpp"

namespace sennit::python {
namespace {

using Kind = Receive::Kind;

// Pages that no message reaches are never touched.
void use_spare(Receive& receive, std::size_t size) {
  receive.spare = std::make_unique_for_overwrite<std::byte[]>(size);
  receive.room = {receive.spare.get(), size};
}

ConstBytes message_of(const Receive& receive) {
  return receive.room.first(std::min(receive.completion ? receive.completion->size : 0, receive.room.size()));
}

bool has_message(const Receive& receive) {
  return receive.completion && receive.completion->status.ok() && receive.kind != Kind::looking_peek;
}

/// Whether it has matched a message that was then lost with its sender.
bool has_lost_message(const Receive& receive) {
  return receive.completion && receive.completion->claim != Claim{} &&
         is_peer_failure(receive.completion->status.code());
}

/// Whether it has failed in the place of a lost message, which later ones of that sender follow.
bool has_met_gap(const Receive& receive) {
  return has_lost_message(receive) && receive.completion.value().status.outcome() == Outcome::did_not_happen;
}

/// Whether its message was lost while it landed. That is its sender's end, and also a gap if a later message follows.
bool was_cut_off(const Receive& receive) { return has_lost_message(receive) && !has_met_gap(receive); }

/// The program must hear of a truncation, since the message may have been put back before, and its send have succeeded.
/// It must hear of a gap before it is given what follows.
bool has_something_to_return(const Receive& receive) {
  return has_message(receive) || has_met_gap(receive) ||
         (receive.completion && receive.completion->status == Errc::truncated);
}

/// A cut goes back only if it turns out to be a gap.
bool may_go_back(const Receive& receive) { return has_something_to_return(receive) || was_cut_off(receive); }

/// Whether it has ended with a message of the same sender.
bool has_same_sender(const Receive& other, const Completion& message) {
  return may_go_back(other) && other.completion.value().address == message.address;
}

/// Whether a predecessor leads its follower whatever the program does, and goes on without a look.
bool is_under_way(const Receive& other) {
  return other.returning || (other.stage != Receive::Stage::ended && !other.keep_posted);
}

/// Whether a predecessor is to be shown its message, or give it back, before the receive is shown anything.
bool leads(const Receive& other, const Receive& receive) {
  // A caller that has posted both, and keeps the other from its next look, has chosen to take the later one first.
  const auto is_another = [&](std::thread::id thread) {
    return thread != std::this_thread::get_id() || other.task != receive.task;
  };
  const bool lets_it_run = receive.loop == Receive::kGlance ? other.waits != 0 : receive.loop != 0;
  return is_under_way(other) || (other.waiter && (lets_it_run || is_another(*other.waiter))) ||
         (other.checker && is_another(*other.checker));
}

/// Whether somebody else is to be shown a counted receive's result, or may give it back. That one would lose a message
/// which only the counter had shown. A poller of the reader's own thread is not between its `done` and its `close`.
bool is_reserved(const Receive& receive, const CounterReader& reader) {
  const std::thread::id own = std::this_thread::get_id();
  if (receive.checker.value_or(own) != own) return true;
  return receive.waiter &&
         (receive.waiter != own || receive.task != reader.task || (receive.waits != 0 && reader.loop != 0));
}

/// A counter's look is not that of the loop in which the receive may be awaited.
class LookedAtIn {
 public:
  LookedAtIn(Receive& receive, std::uint64_t loop) : receive_(receive), own_(std::exchange(receive.loop, loop)) {}
  LookedAtIn(const LookedAtIn&) = delete;
  ~LookedAtIn() { receive_.loop = own_; }

 private:
  Receive& receive_;
  std::uint64_t own_;
};

void follow(Receive& receive, Receive& leader) {
  leader.followers.emplace(receive.order, static_cast<PendingOperation*>(&receive));
}

/// See `start_unclaiming`.
bool is_unclaiming(const Receive& receive) { return receive.is_peek() && receive.spare; }

bool has_found_nothing(const Receive& peek) { return peek.completion && peek.completion->status == Errc::no_message; }

bool has_lost_peer(const Receive& receive) {
  return receive.completion && is_peer_failure(receive.completion->status.code()) && !has_met_gap(receive);
}

/// Whether it has ended without a message, and so that posting it again would tell all that is still true.
bool has_ended_empty(const Receive& receive) {
  return has_found_nothing(receive) ||
         (has_lost_peer(receive) && receive.pattern.names_peer() && receive.kind != Kind::of_claimed);
}

constexpr Pattern kMasked{.ignore = ~Tag{0}};

Pattern key_of(const Pattern& pattern) {
  return pattern.ignore != 0 ? kMasked : Pattern{pattern.names_peer() ? pattern.source : kAnyPeer, pattern.tag};
}

std::shared_ptr<Buffer> view_for(const Receive& receive) {
  return receive.memory ? std::make_shared<Buffer>(receive.memory, Buffer::write, Buffer::strided) : nullptr;
}

/// Whether any element of a strided array lies in the range. It descends only into the parts that reach it.
bool overlaps(const std::byte* lowest, std::size_t run_bytes, std::span<const Dimension> levels, ConstBytes range) {
  std::size_t extent = run_bytes;
  for (const Dimension& level : levels) extent += (level.count - 1) * std::abs(level.stride);
  if (!std::less()(lowest, range.data() + range.size()) || !std::less()(range.data(), lowest + extent)) return false;
  if (levels.empty()) return true;
  for (std::size_t i = 0; i < levels.back().count; ++i) {
    if (overlaps(lowest + i * std::abs(levels.back().stride), run_bytes, levels.first(levels.size() - 1), range))
      return true;
  }
  return false;
}

}  // namespace

void Receive::ended(EndpointHandle& owner) {
  if (stage == Stage::landing && !returning) owner.requests.wake_all();  // Another may be waiting for its buffer.
  stage = Stage::ended;
  ended_at = std::chrono::steady_clock::now();
  if (has_lost_peer(*this) && pattern.names_peer())
    failure_is_current = owner.polled_peers.note_failure(pattern.source);
  owner.receives.wake_followers(*this);
  if (counted_by != nullptr) counted_by->note_end(*this);
}

void Receives::enter(Receive& receive) {
  std::shared_ptr<Buffer> view = view_for(receive);
  const InUse use(owner_);
  if (receive.stage != Stage::withdrawn || receive.result) return;
  if (receive.epoch != owner_.requests.epoch()) owner_.requests.revocation().check();
  if (receive.kind == Kind::of_claimed && receive.order != 0) {  // The claim is used up.
    if (!receive.pattern.names_peer()) receive.pattern.source = owner_.peers().insert(receive.claimed.value().address);
    receive.kind = Kind::plain;
  }
  follow_source(receive);
  if (receive.claimed && receive.order == 0) receive.pattern.source = owner_.with_present_number(*receive.claimed).peer;
  if (receive.pattern.names_peer()) receive.tenure = tenure_of(receive.pattern.source);
  receive.room = view ? view->bytes() : Bytes{};
  if (!receive.room.empty()) {
    if (view->strides() == nullptr && occupants_of(receive.room).empty()) {
      occupants_.emplace(receive.room.data(), &receive);
    } else {
      use_spare(receive, receive.room.size());
    }
  }
  if (receive.counted_by != nullptr) receive.counted_by->expect_receives();
  receive.buffer = std::move(view);
  receive.follows_failure = receive.is_peek() && owner_.polled_peers.failure_for(receive.poller(), true) != nullptr;
  receive.order = ++entered_;
  receive.stage = Stage::unposted;
  unseen_.emplace(receive.order, &receive);
  ++unseen_patterns_[key_of(receive.pattern)];
  if (!must_wait(receive)) post(receive).check();
}

std::shared_ptr<Tenure> Receives::tenure_of(Peer peer) {
  std::shared_ptr<Tenure>& tenure = tenures_[peer];
  if (!tenure) tenure = std::make_shared<Tenure>();
  return tenure;
}

void Receives::end_tenure(Peer peer, const Address& address) {
  tenure_of(peer)->last_address = address;
  tenures_.erase(peer);
}

/// The number that the peer had may be another's by now. A call that names an address inserts it.
void Receives::follow_source(Receive& receive) {
  if (!receive.tenure || !receive.tenure->last_address) return;
  const Peer source = owner_.peers().insert(receive.tenure->last_address.value());
  receive.tenure = tenure_of(source);
  if (unseen_.contains(receive.order)) {
    ++unseen_patterns_[key_of({source, receive.pattern.tag, receive.pattern.ignore})];
    uncount_pattern(receive.pattern);
  }
  receive.pattern.source = source;
}

void Receives::uncount_pattern(const Pattern& pattern) {
  const auto entry = unseen_patterns_.find(key_of(pattern));
  if (--entry->second == 0) unseen_patterns_.erase(entry);
}

/// If the library refuses, the receive is withdrawn, so that the next look is refused in the same way.
Status Receives::post(Receive& receive) {
  follow_source(receive);
  Endpoint& endpoint = owner_.endpoint();
  const auto [source, tag, ignore] = receive.pattern;
  const ReceiveOptions options{.context = &receive, .ignore = ignore, .counter = counter_from(receive.counter)};
  const PeekAction action = receive.kind == Kind::claiming_peek ? PeekAction::claim : PeekAction::look;
  owner_.requests.expect(receive.shared_from_this());
  const Status status = receive.is_peek() ? endpoint.peek(source, tag, action, options)
                        : receive.kind == Kind::plain
                            ? endpoint.receive(source, tag, receive.room, options)
                            : endpoint.receive_claimed(receive.claimed.value().claim, receive.room, options);
  receive.stage = Stage::posted;
  if (!status.ok()) {
    owner_.requests.forget(receive);
    if (status == Errc::closed && match_after_closing(receive)) return {};
    leave(receive);
  }
  return status;
}

/// A closed endpoint has no messages. But the send of one that went back has succeeded, so its copy takes its place.
bool Receives::match_after_closing(Receive& receive) {
  if (receive.is_peek()) return false;
  for (const auto& each : uncut_) {
    Completion message = each.second.first;
    message.peer = owner_.peers().find(message.address).value_or(kUnlistedPeer);  // Numbers may have changed hands.
    const Pattern exact{message.peer, message.tag};
    const Peer source = receive.pattern.source;
    const bool matches = receive.kind == Kind::of_claimed
                             ? receive.claimed.value().claim == message.claim
                             : receive.pattern.overlaps(exact) && (source == kAnyPeer || source == message.peer) &&
                                   !claimed_.contains(message.claim);
    if (!matches) continue;
    bool is_taken = false;
    for (const auto& [order, other] : unseen_) {
      if (other == &receive) continue;
      // The library may have given it to that one, whose completion is on the way.
      const bool is_pending = other->stage == Stage::posted || other->stage == Stage::landing;
      if (is_pending && other->pattern.overlaps(exact)) return false;
      is_taken = is_taken || (has_something_to_return(*other) && other->completion.value().claim == message.claim);
    }
    if (is_taken) continue;
    const ConstBytes bytes = each.second.second;
    if (bytes.size() > receive.room.size()) message.status = Errc::truncated;
    message.size = std::min(bytes.size(), receive.room.size());
    std::copy_n(bytes.data(), message.size, receive.room.data());
    receive.completion = message;
    if (Counter* counter = counter_from(receive.counter)) message.status.ok() ? counter->add(1) : counter->add(0, 1);
    receive.ended(owner_);
    owner_.requests.wake(&receive);
    return true;
  }
  return false;
}

bool Receives::unpost(Receive& receive) {
  const bool withdrawn = owner_.endpoint().withdraw(&receive);
  if (withdrawn) owner_.requests.forget(receive);
  receive.stage = withdrawn ? Stage::unposted : Stage::landing;
  return withdrawn;
}

void Receives::remove_from_unseen(const Receive& receive) {
  if (unseen_.erase(receive.order) == 0) return;
  uncount_pattern(receive.pattern);
  if (receive.counted_by != nullptr) receive.counted_by->forget(receive);
  if (auto dropped = dropped_.extract(receive.order)) owner_.requests.let_go(std::move(dropped.mapped()));
}

/// Takes a receive that the library does not have out of all tables. It is withdrawn, unless it keeps a completion.
void Receives::leave(Receive& receive) {
  remove_from_unseen(receive);
  vacate(receive);
  receive.room = {};
  receive.spare.reset();
  receive.delay.reset();
  receive.checker.reset();
  receive.settled = receive.is_overtaken = false;
  wake_followers(receive);
  receive.stage = receive.completion ? Stage::ended : Stage::withdrawn;
  if (receive.buffer) owner_.requests.let_go(std::move(receive.buffer));
}

bool Receives::look(Receive& receive, std::uint64_t loop) {
  receive.loop = loop;
  if (!receive.result && receive.stage == Stage::withdrawn) enter(receive);
  if (receive.result || receive.returning) return receive.result.has_value();
  const bool of_this_epoch = receive.epoch == owner_.requests.epoch();
  if (!of_this_epoch && receive.stage != Stage::ended) owner_.requests.revocation().check();
  if (receive.stage == Stage::unposted && receive.is_peek() && !must_wait(receive)) post(receive).check();
  PolledPeers& polled_peers = owner_.polled_peers;
  const auto kept_failure = [&] {
    return of_this_epoch ? polled_peers.failure_for(receive.poller(), receive.is_peek()) : nullptr;
  };
  if (kept_failure() != nullptr) owner_.requests.record_now();  // An earlier receive may just have matched.
  if (is_withheld(receive) || (of_this_epoch && !has_turn(receive))) return false;

  const bool found_nothing = has_found_nothing(receive);
  const Completion* failure = kept_failure();
  if (failure != nullptr && found_nothing && !receive.follows_failure) {  // A last message may have come since.
    receive.completion.reset();
    leave(receive);
    return look(receive, loop);
  }
  const bool fails =
      has_lost_peer(receive) || (failure != nullptr && (found_nothing || receive.stage == Stage::posted));
  if (fails && of_this_epoch && !failure_has_turn(receive)) return false;
  if (const Completion* next = receive.completion && !found_nothing ? &*receive.completion : failure) {
    const Pattern& wanted = receive.pattern;
    const Requests::Topic topic = static_cast<PendingOperation*>(&receive);
    if (owner_.in_transit.hold_back(topic, {loop, next->address, wanted.tag}, wanted.ignore)) return false;
  }
  if (failure != nullptr && (found_nothing || (receive.stage == Stage::posted && unpost(receive)))) {
    show_failure(receive, failure->status, failure->address);
  } else if (receive.stage == Stage::ended && copy_from_spare(receive)) {
    if (found_nothing && of_this_epoch) polled_peers.polled_in_vain(receive.poller(), true);
    offer(receive, receive.completion.value());
    if (receive.waits == 0 || !has_something_to_return(receive) || has_met_gap(receive)) accept(receive);
  }
  if (receive.result && of_this_epoch && is_peer_failure(receive.result->status.code())) {
    polled_peers.told(receive.poller());
  }
  return receive.result.has_value();
}

bool Receives::may_count(Receive& receive, const CounterReader& reader) {
  const auto has_ended = [&] {
    return receive.stage == Stage::ended && unseen_.contains(receive.order) && !receive.returning;
  };
  if (!has_ended()) return false;
  const LookedAtIn looked_at(receive, reader.loop);
  if (is_reserved(receive, reader)) {
    follow(receive, receive);
    if (reader.loop != Receive::kGlance) note_delay(receive, receive);
    return false;
  }
  if (receive.offered || receive.epoch != owner_.requests.epoch()) return true;
  return !is_withheld(receive) && has_turn(receive) && (!has_lost_peer(receive) || failure_has_turn(receive)) &&
         has_ended();
}

void Receives::count(Receive& receive, const CounterReader& reader) {
  if (!may_count(receive, reader) || !copy_from_spare(receive)) return;
  offer(receive, receive.completion.value());
  accept(receive);
  owner_.requests.wake(&receive);
}

void Receives::count_dropped() {
  if (dropped_.size() < count_dropped_at_ || owner_.recovering || owner_.inherited()) return;
  owner_.requests.record_now();
  for (const auto& [order, receive] : std::map(dropped_)) {
    const auto is_first = [&] {
      const auto is_there = [](const Receive* other) { return other->stage != Stage::posted; };
      return has_lost_peer(*receive) ? chain_before(*receive, receive->pattern.source, is_there).empty()
                                     : predecessors_of(*receive).empty();
    };
    if (receive->stage != Stage::ended || !dropped_.contains(order)) continue;
    if (receive->epoch != owner_.requests.epoch() || is_first()) count(*receive, {.loop = Receive::kGlance});
  }
  count_dropped_at_ = 2 * dropped_.size() + 1;
  owner_.requests.release_garbage();
}

/// Returns false if the receive has a leader. Otherwise it settles those that it passes.
bool Receives::has_turn(Receive& receive) {
  if (Receive* const leader = nearest_running_leader(receive)) {
    follow(receive, *leader);
    receive.delay.reset();
    return false;
  }
  const std::vector<Receive*> predecessors = predecessors_of(receive);
  const auto first = std::ranges::find_if(predecessors, [&](const Receive* other) { return leads(*other, receive); });
  if (first != predecessors.end()) {
    follow(receive, **first);
    if (receive.loop != Receive::kGlance) note_delay(receive, **first);
    return false;
  }
  if (is_withheld(receive)) return false;
  for (Receive* passed : predecessors) {
    passed->settled = true;
    if (receive.kind != Kind::looking_peek) passed->is_overtaken = true;
  }
  return true;
}

/// The same for the failure of the peer that it names. That must be reported in time, so a leader that has had its
/// message for the peer timeout is passed.
bool Receives::failure_has_turn(Receive& receive) {
  const Peer sender = receive.pattern.source;
  const bool is_revoked = receive.completion && receive.completion->status == Errc::revoked;  // That ends no stream.
  if (is_revoked || !receive.pattern.names_peer() || !may_have_rival(receive, sender)) return true;
  const Time now = std::chrono::steady_clock::now();
  const auto has_matched = [&](const Receive* other) {
    return has_something_to_return(*other) && other->completion.value().peer == sender;
  };
  const std::vector<Receive*> predecessors = chain_before(receive, sender, has_matched);
  for (Receive* other : predecessors) {
    if (!leads(*other, receive) || now - other->ended_at >= owner_.settings().peer_timeout) continue;
    follow(receive, *other);
    receive.delay = {other->order, now};
    return false;
  }
  for (Receive* passed : predecessors) passed->settled = true;
  return true;
}

/// Spares a program with many receives, each for other messages, a walk over them for every result.
bool Receives::may_have_rival(const Receive& receive, Peer sender) const {
  if (!receive.may_start_over()) return false;
  const auto count = [&](const Pattern& key) {
    const auto entry = unseen_patterns_.find(key);
    return entry == unseen_patterns_.end() ? 0 : entry->second;
  };
  const Pattern named{sender, receive.pattern.tag};
  return count(kMasked) != 0 || (named.names_peer() ? count(named) : 0) + count({kAnyPeer, named.tag}) > 1;
}

bool Receives::is_passed_around(const Receive& given_up) const {
  return given_up.shown_before_return == shown_ && std::ranges::any_of(unseen_, [&](const auto& each) {
           const Receive& other = *each.second;
           return other.waiter == std::this_thread::get_id() && has_something_to_return(other) &&
                  other.pattern.overlaps(given_up.pattern);
         });
}

/// Whether an older message of the receive's sender is landing for the other.
bool Receives::is_landing_ahead(Receive& other, const Receive& receive) {
  Completion message = receive.completion.value();
  if (receive.is_peek()) message.claim = Claim{~std::uint64_t{0}};  // A peek's does not tell the order of arrival.
  return owner_.endpoint().is_overtaken(&other, message);
}

/// The latest leader that is under way or awaited in the caller's own loop, and so cannot be blocked by the caller. By
/// following that, many receives form a queue, in which each result wakes only the next.
Receive* Receives::nearest_running_leader(Receive& receive) {
  if (!has_something_to_return(receive) || !may_have_rival(receive, receive.completion.value().peer)) return nullptr;
  const Completion& message = receive.completion.value();
  const Pattern wanted{message.peer, receive.pattern.tag, receive.pattern.ignore};
  for (auto each = std::reverse_iterator(unseen_.find(receive.order)); each != unseen_.rend(); ++each) {
    Receive& other = *each->second;
    const bool is_running = is_under_way(other) || (other.waiter && other.loop != 0 && other.loop == receive.loop);
    if (!is_running || other.epoch != receive.epoch || !wanted.overlaps(other.pattern)) continue;
    if (other.stage == Stage::ended ? has_same_sender(other, message) : is_landing_ahead(other, receive)) return &other;
  }
  return nullptr;
}

/// The earlier receives, in order, that have matched a message of the sender which it could have had. So do those that
/// have one which such a one would take in place of its own.
std::vector<Receive*> Receives::chain_before(const Receive& receive, Peer sender,
                                             const std::function<bool(const Receive*)>& has_matched) const {
  std::vector<Receive*> found;
  std::set<Pattern> patterns{{sender, receive.pattern.tag, receive.pattern.ignore}};
  for (auto each = std::reverse_iterator(unseen_.find(receive.order)); each != unseen_.rend(); ++each) {
    Receive* other = each->second;
    const auto overlaps = [&](const Pattern& pattern) { return pattern.overlaps(other->pattern); };
    if (other->epoch != receive.epoch || std::ranges::none_of(patterns, overlaps) || !has_matched(other)) continue;
    if (other->may_start_over()) patterns.insert({sender, other->pattern.tag, other->pattern.ignore});
    found.push_back(other);
  }
  std::ranges::reverse(found);
  return found;
}

/// The chain before a receive that has a message.
std::vector<Receive*> Receives::predecessors_of(Receive& receive) {
  if (!has_something_to_return(receive) || !may_have_rival(receive, receive.completion.value().peer)) return {};
  const Completion message = receive.completion.value();
  std::vector<Receive*> pending = chain_before(receive, message.peer, [](const Receive*) { return true; });
  if (pending.empty()) return {};
  std::erase_if(pending, [](const Receive* other) { return other->stage == Stage::ended; });
  std::set<const Receive*> landing;
  if (!pending.empty()) {
    for (Receive* other : pending) {
      if (is_landing_ahead(*other, receive)) landing.insert(other);
    }
    owner_.requests.record_now();  // Those that had landed just before.
    if (!receive.completion || receive.completion->claim != message.claim) return predecessors_of(receive);
  }
  return chain_before(receive, message.peer, [&](const Receive* other) {
    if (other->stage != Stage::ended) return landing.contains(other) || is_unclaiming(*other);
    return has_same_sender(*other, message);
  });
}

void Receives::note_delay(Receive& receive, const Receive& leader) {
  if (is_under_way(leader)) return receive.delay.reset();
  const Time now = std::chrono::steady_clock::now();
  const Duration timeout = owner_.settings().peer_timeout;
  if (!receive.delay || receive.delay->leader != leader.order) receive.delay = {leader.order, now};
  // What has kept the follower from looking, such as a pause or a long hold of the GIL, has kept the leader too.
  receive.delay->length += std::min<Duration>(now - std::exchange(receive.delay->last_look, now), timeout / 4);
  if (receive.delay->length < timeout) return;
  receive.delay.reset();
  throw Error(
      Errc::timed_out,
      "a task or thread that waits or polls for an older message of the same sender has not run for the peer timeout. "
      "Do not block its event loop, or give its receive keep_posted=True");
}

void Receives::wake_followers(Receive& leader) {
  for (const auto& [order, follower] : std::exchange(leader.followers, {})) {
    owner_.requests.wake(follower);
    const auto entry = unseen_.find(order);
    if (entry != unseen_.end() && entry->second->counted_by != nullptr) entry->second->counted_by->wake();
  }
}

void Receives::offer(Receive& receive, Completion completion) {
  if (completion.status.ok() && !receive.is_peek() && overtaken_.contains(completion.claim))
    completion.status = {Errc::overtaken, Outcome::happened};
  receive.result = completion;
  receive.offered = true;
}

void Receives::accept(Receive& receive) {
  if (!std::exchange(receive.offered, false)) return;
  ++shown_;
  if (!receive.is_peek()) {
    note_discarded(receive.result.value().claim);
    claimed_.erase(receive.result.value().claim);
  } else if (receive.kind == Kind::claiming_peek && has_gone_back(receive.result.value())) {
    claimed_.insert(receive.result.value().claim);
  }
  if (receive.counted_by != nullptr) receive.counted_by->count(receive.result.value().status);
  if (!receive.returning) leave(receive);
}

void Receives::retract(Receive& receive) {
  if (std::exchange(receive.offered, false)) receive.result.reset();
}

void Receives::show_failure(Receive& receive, Status status, const Address& address) {
  offer(receive, {.tag = receive.pattern.tag,
                  .peer = receive.pattern.source,
                  .address = address,
                  .status = status,
                  .operation = receive.is_peek() ? Operation::peek : Operation::receive});
  accept(receive);
  owner_.requests.wake(&receive);
}

bool Receives::cancel(Receive& receive) {
  if (receive.result || receive.epoch != owner_.requests.epoch()) return false;
  if (receive.stage == Stage::posted) unpost(receive);
  if (!receive.returning && (receive.stage == Stage::landing || receive.stage == Stage::ended)) return false;
  show_failure(receive, Errc::canceled, owner_.peers().address_of(receive.pattern.source).value_or(Address{}));
  return true;
}

void Receives::stop_matching(Receive& receive) {
  if (receive.stage != Stage::posted || receive.epoch != owner_.requests.epoch()) return;
  // First, so that the peer's silence is never forgotten.
  if (receive.kind == Kind::plain) owner_.polled_peers.polled_in_vain(receive.poller(), false);
  unpost(receive);
}

void Receives::give_up(Receive& receive) {
  if (receive.result || receive.returning) return;
  if (receive.epoch != owner_.requests.epoch()) {  // Its message goes with the epoch, as if it had gone back in time.
    if (receive.stage != Stage::ended) return;
    if (has_something_to_return(receive)) receive.completion.reset();
    return leave(receive);
  }
  stop_matching(receive);
  if (receive.stage == Stage::withdrawn || receive.stage == Stage::unposted) return leave(receive);
  returning_.push_back(receive.shared_from_this());
  receive.returning = true;
  receive.shown_before_return = shown_;
  owner_.requests.record_now();  // The program may write to the buffer next, so a whole message must leave it now.
}

// The counter of a counted receive tells the program of its message, so that receive goes on, and keeps its place.
void Receives::drop(Receive& receive) noexcept {
  retract(receive);
  try {
    if (receive.counted_by == nullptr) {
      give_up(receive);
    } else if (unseen_.contains(receive.order) && !receive.returning) {
      receive.waits = 0;
      receive.waiter = receive.checker = std::nullopt;
      dropped_.emplace(receive.order, receive.shared_from_this());
      wake_followers(receive);
      return;
    }
  } catch (const std::exception&) {
    owner_.endpoint().abort(Errc::out_of_resources);  // As in `put_back`.
  }
  if (receive.returning) return;
  wake_followers(receive);
  remove_from_unseen(receive);
  vacate(receive);
}

/// Whether the receive is to stay unposted for now. A plain one does so only if a message that is on its way back is
/// due to it. Otherwise a peer's send could wait for it while no thread takes completions.
bool Receives::must_wait(const Receive& receive) const {
  if (returning_.empty()) return false;
  if (receive.is_peek()) {
    return std::ranges::any_of(returning_, [&](const auto& each) { return each->pattern.overlaps(receive.pattern); });
  }
  const auto due = std::ranges::count_if(returning_, [&](const auto& each) {
    return each->pattern == receive.pattern && each->kind != Kind::looking_peek;
  });
  const auto waiting = std::ranges::count_if(unseen_, [&](const auto& each) {
    return each.second->stage == Stage::unposted && each.second->pattern == receive.pattern;
  });
  return receive.may_start_over() && waiting <= due;
}

bool Receives::is_withheld(const Receive& receive) const {
  return std::ranges::any_of(
      returning_, [&](const auto& given_up) { return std::ranges::count(affected_by(*given_up), &receive) != 0; });
}

/// The unseen receives that could match its message, or one that those would give back in turn. They are in order.
/// A peek that has used up its claim must start over, though the receive that linked it to them may have gone since.
std::vector<Receive*> Receives::affected_by(const Receive& given_up) const {
  std::vector<Receive*> affected;
  std::set<Pattern> patterns{given_up.pattern};
  for (const auto& [order, other] : unseen_) {
    const Pattern& wanted = other->pattern;
    const auto overlaps = [&](const Pattern& pattern) { return pattern.overlaps(wanted); };
    if (!other->may_start_over() || other->epoch != given_up.epoch) continue;
    if (!is_unclaiming(*other) && std::ranges::none_of(patterns, overlaps)) continue;
    patterns.insert(wanted);
    affected.push_back(other);
  }
  return affected;
}

bool Receives::return_messages() {
  const std::size_t before = returning_.size();
  for (auto entry = returning_.begin(); entry != returning_.end();) {
    if (try_to_return(**entry)) {
      owner_.requests.let_go(std::move(*entry));
      entry = returning_.erase(entry);
      owner_.requests.wake_all();
    } else {
      ++entry;
    }
  }
  return returning_.size() != before;
}

/// Whether it was cut off, and another receive has a later message of that sender. A peek's claim tells no order.
bool Receives::is_cut_ahead_of_unseen(const Receive& receive) const {
  if (!was_cut_off(receive)) return false;
  const Completion& cut = receive.completion.value();
  return std::ranges::any_of(unseen_, [&](const auto& each) {
    const Receive& other = *each.second;
    if (other.epoch != receive.epoch || !has_something_to_return(other)) return false;
    const Completion& message = other.completion.value();
    return message.address == cut.address && (other.is_peek() || message.claim > cut.claim);
  });
}

/// Returns false if it has to wait for a completion.
bool Receives::try_to_return(Receive& given_up) {
  if (given_up.stage != Stage::ended || start_unclaiming(given_up)) return false;
  if (given_up.buffer && !given_up.spare) {  // The program may use its buffer from here on.
    set_aside(given_up);
    owner_.requests.wake_all();
  }
  std::vector<Receive*> affected = affected_by(given_up);
  if (has_something_to_return(given_up) || is_cut_ahead_of_unseen(given_up)) {
    for (Receive* other : affected) start_unclaiming(*other);
  } else if (std::ranges::count(affected, Stage::unposted, &Receive::stage) == 0) {
    // None has overtaken one that was left unposted. But one that seems to be posted may just have matched a message
    // that follows a cut, which only the attempt to unpost it will show.
    std::erase_if(affected,
                  [&](const Receive* other) { return !was_cut_off(given_up) || other->stage == Stage::ended; });
  }
  if (!unpost_all(affected)) return false;
  pass_failure_on(given_up);
  if (may_go_back(given_up)) put_back(given_up);
  for (Receive* other : affected) start_over(*other);
  post_all(affected);
  // If it still has a message, the program has had the library discard that.
  if (has_message(given_up) || has_ended_empty(given_up)) given_up.completion.reset();
  given_up.returning = false;
  leave(given_up);
  return true;
}

/// Returns false if a message is landing for one of them. The others are then as they were.
bool Receives::unpost_all(const std::vector<Receive*>& receives) {
  if (std::ranges::count(receives, Stage::landing, &Receive::stage) != 0) return false;
  std::vector<Receive*> unposted;
  // The last first, so that none takes a message that arrives meanwhile in place of an earlier one.
  for (auto each = receives.rbegin(); each != receives.rend(); ++each) {
    if ((*each)->stage != Stage::posted) continue;
    if (!unpost(**each)) {
      std::ranges::reverse(unposted);
      post_all(unposted);
      return false;
    }
    unposted.push_back(*each);
  }
  return true;
}

void Receives::post_all(const std::vector<Receive*>& receives) {
  for (Receive* receive : receives) {
    if (receive->stage != Stage::unposted) continue;
    const Status status = post(*receive);
    if (status.ok()) continue;
    if (receive->counted_by != nullptr) show_failure(*receive, status, {});  // Its request may get no further look.
    owner_.requests.wake(receive);
  }
}

/// A claim cannot be undone, so its message is received, and then put back like any other.
bool Receives::start_unclaiming(Receive& peek) {
  if (!has_message(peek) || peek.completion.value().operation != Operation::peek) return false;
  use_spare(peek, peek.completion.value().message_size);
  const Claim claim = peek.completion.value().claim;
  peek.completion.reset();
  owner_.requests.expect(peek.shared_from_this());
  if (owner_.endpoint().receive_claimed(claim, peek.room, {.context = &peek}).ok()) {
    peek.stage = Stage::landing;
    return true;
  }
  owner_.requests.forget(peek);
  peek.spare.reset();
  peek.stage = Stage::unposted;
  return false;
}

bool Receives::put_back(Receive& receive) {
  Completion received = receive.completion.value();
  ConstBytes bytes;
  if (!has_lost_message(receive)) {
    const ConstBytes in_room = message_of(receive);
    if (!uncut_.contains(received.claim)) uncut_[received.claim] = {received, {in_room.begin(), in_room.end()}};
    if (receive.is_overtaken) overtaken_.insert(received.claim);
    std::tie(received, bytes) = uncut_.at(received.claim);
  } else if (is_cut_ahead_of_unseen(receive)) {  // The library knows only of the later messages that it still has.
    received.status = {received.status.code(), Outcome::did_not_happen};
  }
  const Status status = owner_.endpoint().put_back(received, bytes, receive.pattern.ignore);
  // No message may vanish in silence. This is what the library does when a pass runs out of memory.
  if (status == Errc::out_of_resources) owner_.endpoint().abort(status);
  claimed_.erase(received.claim);
  if (!status.ok() && (status != Errc::closed || has_lost_message(receive))) {
    note_discarded(received.claim);
    return false;
  }
  receive.completion.reset();
  return true;
}

void Receives::note_restart(Peer peer, std::optional<Address> former) {
  for (auto& [claim, copy] : uncut_) {
    Completion& message = copy.first;
    if (former ? message.address == former : message.peer == peer)
      message.address = owner_.peers().address_of(peer).value_or(message.address);
  }
}

void Receives::end_epoch() {
  uncut_.clear();
  claimed_.clear();
  overtaken_.clear();
}

/// Keeps a failure that the receive will not show for the next poll, unless the peer has come back since.
void Receives::pass_failure_on(const Receive& receive) {
  if (!has_lost_peer(receive) || receive.failure_is_current.expired()) return;
  owner_.polled_peers.polled_in_vain(receive.poller(), receive.is_peek(), &receive.completion.value());
}

/// Makes an affected receive `unposted`, unless it has a result that cannot be had again.
void Receives::start_over(Receive& receive) {
  if (has_ended_empty(receive)) {
    pass_failure_on(receive);
    if (was_cut_off(receive)) put_back(receive);
    receive.completion.reset();
  } else if (is_unclaiming(receive) || receive.kind == Kind::looking_peek || has_lost_message(receive)) {
    // A last message that was cut off does not go back. Its failure must not stay either, ahead of an older message.
    if (may_go_back(receive)) put_back(receive);
    receive.completion.reset();
  } else if (receive.completion && (receive.is_peek() || !has_something_to_return(receive) || !put_back(receive))) {
    return;
  }
  if (receive.counted_by != nullptr) receive.counted_by->forget(receive);
  if (receive.is_peek()) receive.spare.reset();
  receive.stage = Stage::unposted;
}

std::vector<Receive*> Receives::occupants_of(ConstBytes bytes) const {
  std::vector<Receive*> found;
  for (auto entry = std::reverse_iterator(occupants_.lower_bound(bytes.data() + bytes.size()));
       entry != occupants_.rend() && std::greater()(entry->first + entry->second->room.size(), bytes.data()); ++entry) {
    found.push_back(entry->second);
  }
  return found;
}

void Receives::vacate(Receive& receive) {
  const auto entry = occupants_.find(receive.room.data());
  if (entry != occupants_.end() && entry->second == &receive) occupants_.erase(entry);
}

void Receives::set_aside(Receive& receive) {
  const ConstBytes message = message_of(receive);
  vacate(receive);
  use_spare(receive, receive.room.size());
  std::copy_n(message.data(), message.size(), receive.room.data());
}

/// Moves it to spare memory. Returns false if its message is landing.
bool Receives::evict(Receive& occupant) {
  std::vector<Receive*> unposted;
  // Later receives are posted again too, so that they stay behind it. The last goes first, as in `unpost_all`.
  for (auto each = unseen_.rbegin(); each != unseen_.rend() && occupant.stage == Stage::posted; ++each) {
    if (each->second->stage != Stage::posted) continue;
    stop_matching(*each->second);
    unposted.push_back(each->second);
  }
  const bool is_free = occupant.stage != Stage::landing;
  if (is_free) set_aside(occupant);
  std::ranges::reverse(unposted);
  post_all(unposted);
  return is_free;
}

/// Returns false if another receive's message is landing in the buffer.
bool Receives::copy_from_spare(Receive& receive) {
  if (!receive.spare || !receive.buffer || message_of(receive).empty()) return true;
  const Bytes target = receive.buffer->bytes();
  const Strides* const strides = receive.buffer->strides();
  const ConstBytes extent = strides ? Bytes(target.data() + strides->lowest_offset(), strides->extent_bytes()) : target;
  const auto makes_way = [&](Receive* occupant) {
    return (strides && !overlaps(extent.data(), strides->run_bytes(), strides->levels(), occupant->room)) ||
           evict(*occupant);
  };
  if (!std::ranges::all_of(occupants_of(extent), makes_way)) return false;
  const ConstBytes message = message_of(receive);
  if (strides != nullptr) {
    strides->scatter(target.data(), 0, message);
  } else {
    std::copy_n(message.data(), message.size(), target.data());
  }
  return true;
}

}  // namespace sennit::python
