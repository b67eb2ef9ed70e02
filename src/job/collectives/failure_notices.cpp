#include "job/collectives/failure_notices.hpp"

#include <algorithm>

#include "job/collectives/engine.hpp"

namespace sennit::collectives {
namespace {

// Failed groups that this rank no longer has are remembered for the sake of slower members, up to this many.
constexpr std::size_t kMostRemembered = 64;
// Only the oldest notices to a member are repeated at once, or a dead one could fill the send queue.
constexpr std::size_t kMostRepeated = 64;
// Failures of groups that this rank may yet make are remembered up to this many. Beyond that, all that it makes fail.
constexpr std::size_t kMostHeardEarly = 1 << 16;
// A member is slow if two looks find a notice on its way to it. Where all are slow, as on overloaded machines, going
// round them must not end with everybody telling everybody.
constexpr unsigned kLooksUntilSlow = 2;
constexpr std::size_t kMostToldInHaste = 64;

bool endpoint_has_stopped(Status status) {
  return status == Errc::canceled || status == Errc::closed || status == Errc::revoked ||
         status == Errc::out_of_resources;
}

}  // namespace

FailureNotices::FailureNotices(Engine& engine, Channel& channel, PostQueue& posts)
    : engine_(engine), channel_(channel), posts_(posts) {
  for (NoticeReceive& notice_receive : receives_) {
    notice_receive.owner = this;
    notice_receive.post();
  }
}

FailureNotices::FailedGroup& FailureNotices::begin_telling(const Communicator& communicator, const Failure& failure) {
  FailedGroup& group = remember(communicator.context());
  group.failure = failure;
  group.layout = communicator.shared_layout();
  group.rank = communicator.rank();
  group.told = {group.rank};
  group.bypassed.clear();
  group.only_accused = !communicator.failure();
  return group;
}

void FailureNotices::spread(const Communicator& communicator, const Failure& failure) {
  bypass(begin_telling(communicator, failure), communicator.rank());
}

void FailureNotices::accuse(const Communicator& communicator, const Failure& failure) {
  bypass(begin_telling(communicator, failure), failure.culprit);
}

void FailureNotices::bypass(FailedGroup& group, Rank member) {
  if (!group.bypassed.insert(member).second) return;
  const std::vector<Rank> neighbours = ExchangeRole(group.layout->by_machine(), member).neighbours();
  if (group.only_accused && std::ranges::count(neighbours, group.rank) != 0) {
    if (Communicator* accuser = engine_.find(group.context)) accuser->fail(Failure(group.failure));
    return;
  }
  for (const Rank neighbour : neighbours) tell(group, neighbour);
}

void FailureNotices::tell(const Communicator& communicator, Rank member) {
  if (FailedGroup* group = find(communicator.context()); group != nullptr && group->layout) tell(*group, member);
}

void FailureNotices::tell(FailedGroup& group, Rank member) {
  const Failure& failure = group.failure;
  if ((group.only_accused && member == failure.culprit) || !group.told.insert(member).second) return;
  const Address& address = group.layout->address_of(member);
  // When a rank falls silent, its whole machine has often done so, and waiting to find that out would take long.
  const bool beside_culprit = address.ip == group.layout->address_of(failure.culprit).ip &&
                              address.ip != group.layout->address_of(group.rank).ip;
  const bool suspect = failure.cause == Failure::Cause::peer && (member == failure.culprit || beside_culprit);
  send({group.context, failure, member}, address, suspect);
  if (suspect && !group.only_accused) bypass(group, member);
}

void FailureNotices::remind(const Communicator& communicator, Rank member) {
  const FailedGroup* group = find(communicator.context());
  if (group == nullptr || !group->has_member(member)) return;
  const Address& address = group->layout->address_of(member);
  if (find_outgoing(Notice::Kind::failure, group->context, address) == nullptr)
    send({group->context, group->failure, member}, address, true);
}

void FailureNotices::report_departure(const Communicator& communicator, const Failure& failure, Rank member) {
  if (member == communicator.rank() || member == failure.culprit) return;
  send({.context = communicator.context(), .failure = failure, .kind = Notice::Kind::departure},
       communicator.layout().address_of(member), true);
}

void FailureNotices::say_awaited(const Communicator& communicator, Sequence sequence, Rank member) {
  send({.context = communicator.context(),
        .failure = {.sequence = sequence},
        .to = member,
        .kind = Notice::Kind::awaited},
       communicator.layout().address_of(member), true);
}

void FailureNotices::ask(const Communicator& communicator, Rank member) {
  if (looks_unanswered(communicator, member)) return;
  const Rank own = communicator.rank();
  send({.context = communicator.context(), .failure = {.reporter = own}, .kind = Notice::Kind::question},
       communicator.layout().address_of(member), true);
}

std::optional<unsigned> FailureNotices::looks_unanswered(const Communicator& communicator, Rank member) {
  const Outgoing* question =
      find_outgoing(Notice::Kind::question, communicator.context(), communicator.layout().address_of(member));
  return question != nullptr ? std::optional(question->looks) : std::nullopt;
}

FailureNotices::Outgoing* FailureNotices::find_outgoing(Notice::Kind kind, Context context, const Address& peer) {
  const auto alike = outgoing_by_peer_.find({peer, kind});
  if (alike == outgoing_by_peer_.end()) return nullptr;
  const auto found = alike->second.find(context);
  return found != alike->second.end() ? &*found->second : nullptr;
}

FailureNotices::Outgoing& FailureNotices::add_outgoing(std::list<Outgoing>::iterator before, const Notice& notice,
                                                       const Address& peer) {
  std::list<Outgoing> fresh;
  Outgoing& outgoing = fresh.emplace_back(*this, notice, peer);
  outgoing_by_peer_[{peer, notice.kind}][notice.context] = fresh.begin();
  outgoing_.splice(before, fresh);
  return outgoing;
}

void FailureNotices::remove_outgoing(const Outgoing& outgoing) {
  const auto alike = outgoing_by_peer_.find({outgoing.peer, outgoing.notice.kind});
  outgoing_.erase(alike->second.extract(outgoing.notice.context).mapped());
  if (alike->second.empty()) outgoing_by_peer_.erase(alike);
}

void FailureNotices::send(const Notice& notice, const Address& peer, bool suspect) {
  if (Outgoing* earlier = find_outgoing(notice.kind, notice.context, peer)) {
    earlier->successor = notice;
    earlier->looks = std::min(earlier->looks, kLooksUntilSlow - 1);
    earlier->suspect = suspect || !earlier->in_flight;
    return;
  }
  Outgoing& outgoing = add_outgoing(outgoing_.end(), notice, peer);
  outgoing.suspect = suspect;
  outgoing.post();
  engine_.wants_looks_ = true;
}

bool FailureNotices::look() {
  std::vector<std::pair<Context, Rank>> slow;
  bool more_to_do = false;
  for (Outgoing& outgoing : outgoing_) {
    more_to_do |= outgoing.looks < kLooksUntilSlow;
    if (++outgoing.looks == kLooksUntilSlow && outgoing.notice.kind == Notice::Kind::failure)
      slow.emplace_back(outgoing.notice.context, outgoing.notice.to);
  }
  for (const auto& [context, member] : slow) {
    FailedGroup* group = find(context);
    if (group != nullptr && group->has_member(member) && !group->only_accused && group->told.size() < kMostToldInHaste)
      bypass(*group, member);
  }
  return more_to_do;
}

void FailureNotices::received(const Notice& notice) {
  FailedGroup* known = find(notice.context);
  if (notice.kind == Notice::Kind::overflow) {
    missed_some_ = true;
    engine_.fail_all();
  } else if (notice.kind == Notice::Kind::bounce) {
    if (known == nullptr || !known->has_member(notice.to)) return;
    const bool may_know_better = known->only_accused && notice.failure.sequence <= known->failure.sequence;
    if (may_know_better && notice.failure.is_valid(known->layout->size())) known->failure = notice.failure;
    bypass(*known, notice.to);
  } else if (notice.kind == Notice::Kind::question) {
    const Rank asker = notice.failure.reporter;
    if (known != nullptr && !known->only_accused && known->has_member(asker))
      send({notice.context, known->failure, asker}, known->layout->address_of(asker), true);
  } else if (notice.kind == Notice::Kind::departure && !engine_.has_begun(notice.context, notice.failure.sequence) &&
             notice.failure.is_valid(Layout::kMostRanks)) {
    answer({.context = notice.context, .failure = notice.failure, .kind = Notice::Kind::not_begun}, notice.from);
  } else if (Communicator* communicator = engine_.find(notice.context)) {
    received_for(*communicator, notice);
  } else if (notice.kind == Notice::Kind::awaited) {
    answer({.context = notice.context, .to = notice.to, .kind = Notice::Kind::no_group}, notice.from);
  } else if (notice.kind == Notice::Kind::failure && notice.failure.is_valid(Layout::kMostRanks)) {
    received_for_unknown_group(notice);
  }
}

// A stranger may tell of a failure, since a rank that has restarted is one. But only a member can be blamed.
void FailureNotices::received_for(Communicator& communicator, const Notice& notice) {
  const Layout& layout = communicator.layout();
  if (notice.kind == Notice::Kind::awaited) return communicator.watchdog().note_awaited(notice.failure.sequence);
  if (notice.kind == Notice::Kind::no_group && notice.to < layout.size())
    return communicator.watchdog().stand_in_for(notice.to);
  if (notice.kind <= Notice::Kind::not_begun && notice.failure.is_valid(layout.size())) {
    if (notice.kind == Notice::Kind::failure) return communicator.fail(notice.failure);
    if (notice.kind == Notice::Kind::departure) return communicator.watchdog().note_departure(notice.failure);
    return communicator.watchdog().note_left_early(notice.failure);
  }
  for (Rank member = 0; member < layout.size(); ++member) {
    if (layout.address_of(member) != notice.from) continue;
    return communicator.fail({.sequence = communicator.oldest_sequence(),
                              .culprit = member,
                              .reporter = communicator.rank(),
                              .code = Errc::protocol_error,
                              .cause = Failure::Cause::peer});
  }
}

void FailureNotices::received_for_unknown_group(const Notice& notice) {
  const std::optional<Failure> heard = heard_about(notice.context);
  FailedGroup& group = remember(notice.context);
  if (!group.layout) group.failure = heard && heard->sequence <= notice.failure.sequence ? *heard : notice.failure;
  // A rank that has yet to make the group will need the messages of the calls before the one that failed.
  if (group.failure.sequence == 0 || engine_.may_have_removed(notice.context)) {
    refuse_messages(notice.context);
  } else if (group.failure.sequence < 2 * kCallWindow) {
    refuse_call(notice.context, group.failure.sequence);
  }
  if (group.layout && group.failure.sequence <= notice.failure.sequence) return;
  answer({.context = notice.context, .failure = group.failure, .to = notice.to, .kind = Notice::Kind::bounce},
         notice.from);
}

void FailureNotices::answer(const Notice& notice, const Address& peer) {
  const auto alike = outgoing_by_peer_.find({peer, notice.kind});
  if (alike == outgoing_by_peer_.end() || alike->second.size() < kMostUndelivered)
    send(notice, peer, notice.kind != Notice::Kind::bounce);
}

void FailureNotices::refuse_messages(Context context) {
  FailedGroup* group = find(context);
  if (group == nullptr || std::exchange(group->refusing, true)) return;
  if (group->refused_call) posts_.cancel(*group);
  group->post_refusal();
}

void FailureNotices::refuse_call(Context context, Sequence sequence) {
  FailedGroup* group = find(context);
  if (group == nullptr || group->refusing || group->refused_call) return;
  group->refused_call = sequence;
  group->post_refusal();
}

std::optional<Failure> FailureNotices::heard_about(Context context) {
  const FailedGroup* group = find(context);
  const auto early = heard_early_.extract(context);
  if (group != nullptr) return group->failure;
  return early ? std::optional(early.mapped()) : std::nullopt;
}

std::optional<Failure> FailureNotices::group_added(Context context) {
  move_to(present_, context);
  return heard_about(context);
}

void FailureNotices::group_destroyed(Context context) { move_to(absent_, context); }

void FailureNotices::move_to(std::list<FailedGroup>& list, Context context) {
  if (const auto found = groups_.find(context); found != groups_.end())
    list.splice(list.end(), *std::exchange(found->second->list, &list), found->second);
}

FailureNotices::FailedGroup* FailureNotices::find(Context context) {
  const auto found = groups_.find(context);
  return found != groups_.end() ? &*found->second : nullptr;
}

FailureNotices::FailedGroup& FailureNotices::remember(Context context) {
  if (FailedGroup* known = find(context)) return *known;
  while (!forgotten_.empty() && forgotten_.front().refusals_posted == 0) forgotten_.pop_front();
  if (absent_.size() >= kMostRemembered) forget_oldest();
  std::list<FailedGroup> fresh;
  FailedGroup& group = fresh.emplace_back(*this, context);
  groups_.emplace(context, fresh.begin());
  group.list = engine_.find(context) != nullptr ? &present_ : &absent_;
  group.list->splice(group.list->end(), fresh);
  return group;
}

void FailureNotices::forget_oldest() {
  FailedGroup& oldest = absent_.front();
  const bool may_be_made = !oldest.layout && !engine_.calls_made_.contains(oldest.context);
  missed_some_ = missed_some_ || (may_be_made && heard_early_.size() == kMostHeardEarly);
  if (may_be_made && !missed_some_) heard_early_.emplace(oldest.context, oldest.failure);
  move_to(forgotten_, oldest.context);
  groups_.erase(oldest.context);
  posts_.cancel(oldest);
}

bool FailureNotices::sending() const {
  return std::ranges::any_of(outgoing_, [](const Outgoing& each) { return each.in_flight && !each.suspect; });
}

// Only a notice that has failed once is dropped, so a burst to a member that answers loses nothing.
void FailureNotices::bound_backlogs() {
  const auto has_failed = [](const Outgoing& each) {
    return !each.in_flight && each.notice.kind == Notice::Kind::failure;
  };
  std::map<Address, std::size_t> backlogs;
  std::set<Address> overflowed;
  for (const Outgoing& outgoing : outgoing_) {
    if (has_failed(outgoing)) ++backlogs[outgoing.peer];
    if (outgoing.notice.kind == Notice::Kind::overflow) overflowed.insert(outgoing.peer);
  }
  for (const auto& [peer, backlog] : backlogs) {
    if (backlog > kMostUndelivered && overflowed.insert(peer).second)
      add_outgoing(outgoing_.begin(), {.kind = Notice::Kind::overflow}, peer).suspect = true;
  }
  for (auto next = outgoing_.begin(); next != outgoing_.end();) {
    if (const Outgoing& each = *next++; has_failed(each) && overflowed.contains(each.peer)) remove_outgoing(each);
  }
}

void FailureNotices::retry() {
  bound_backlogs();
  std::map<Address, std::size_t> places;
  for (Outgoing& outgoing : outgoing_) {
    if (places[outgoing.peer]++ < kMostRepeated && !outgoing.in_flight) outgoing.post();
  }
}

void FailureNotices::NoticeReceive::post() {
  owner->posts_.post({.kind = Transfer::Kind::receive,
                      .tag = kFailureNoticeTag,
                      .bytes = bytes_of(notice),
                      .listener = this,
                      .background = true});
}

void FailureNotices::NoticeReceive::completed(const Completion& completion) {
  if (endpoint_has_stopped(completion.status)) return;
  Notice copy = notice;
  post();
  if (!completion.status.ok() || completion.size != sizeof(Notice)) return;
  const std::optional<Address> sender = owner->channel_.sender_of(completion);
  if (!sender) return;
  copy.from = *sender;
  // A member that has been replaced learns so from one that knows. To the rest of us it is a member that has restarted.
  if (copy.failure.code == Errc::written_off) {
    copy.failure.culprit = copy.failure.reporter;
    copy.failure.code = Errc::peer_restarted;
  }
  owner->received(copy);
}

void FailureNotices::FailedGroup::post_refusal() {
  ++refusals_posted;
  owner.posts_.post({.kind = Transfer::Kind::receive,
                     .tag = tag_of(context, refusing ? 0 : *refused_call, 0),
                     .ignore = refusing ? kCallBits : kLaneBits,
                     .listener = this,
                     .label = refusing,
                     .background = true});
}

void FailureNotices::FailedGroup::completed(const Completion& completion) {
  --refusals_posted;
  const bool is_superseded = refusing && completion.label == 0;
  if (list != &owner.forgotten_ && !is_superseded && !endpoint_has_stopped(completion.status)) post_refusal();
}

void FailureNotices::Outgoing::post() {
  in_flight = true;
  ++owner.in_flight_;
  if (successor) notice = *std::exchange(successor, std::nullopt);
  owner.posts_.post(
      {.peer = &peer, .tag = kFailureNoticeTag, .bytes = bytes_of(notice), .listener = this, .background = true});
}

void FailureNotices::Outgoing::completed(const Completion& completion) {
  in_flight = false;
  --owner.in_flight_;
  if (completion.status.ok() && successor) return post();
  const bool must_arrive = notice.kind == Notice::Kind::failure || notice.kind == Notice::Kind::overflow;
  if (!completion.status.ok() && !endpoint_has_stopped(completion.status) && must_arrive) {
    suspect = true;
    FailedGroup* group = notice.kind == Notice::Kind::failure ? owner.find(notice.context) : nullptr;
    if (group != nullptr && group->has_member(notice.to)) owner.bypass(*group, notice.to);
    if (may_come_back(completion.status.code())) return;
  }
  owner.remove_outgoing(*this);
}

}  // namespace sennit::collectives
