#include "job/collectives/failure_notices.hpp"

#include <algorithm>

#include "job/collectives/engine.hpp"

namespace sennit::collectives {
namespace {

// Failed groups that this rank no longer has are remembered for the sake of slower members, up to this many.
constexpr std::size_t kMostRemembered = 64;
// Only the oldest notices to a member are repeated at once, or a dead one could fill the send queue.
constexpr std::size_t kMostRepeated = 64;

bool endpoint_has_stopped(Status status) {
  return status == Errc::canceled || status == Errc::closed || status == Errc::revoked ||
         status == Errc::out_of_resources;
}

}  // namespace

FailureNotices::FailureNotices(Engine& engine, PostQueue& posts) : engine_(engine), posts_(posts) {
  for (NoticeReceive& notice_receive : receives_) {
    notice_receive.owner = this;
    notice_receive.post();
  }
}

void FailureNotices::spread(const Communicator& communicator, const Failure& failure) {
  FailedGroup& group = remember(communicator.context());
  group.failure = failure;
  group.layout = communicator.shared_layout();
  group.rank = communicator.rank();
  group.told = {group.rank};
  group.bypassed.clear();
  bypass(group, group.rank);
}

void FailureNotices::bypass(FailedGroup& group, Rank member) {
  if (!group.bypassed.insert(member).second) return;
  for (const Rank neighbour : ExchangeRole(group.layout->by_machine(), member).neighbours()) tell(group, neighbour);
}

void FailureNotices::tell(FailedGroup& group, Rank member) {
  if (!group.told.insert(member).second) return;
  const Address& own = group.layout->address_of(group.rank);
  const Address& address = group.layout->address_of(member);
  const Failure& failure = group.failure;
  Outgoing& outgoing = outgoing_.emplace_back(*this, Notice{group.context, failure, member, own}, address);
  // When a rank falls silent, its whole machine has often done so, and waiting to find that out would take long.
  const bool beside_culprit = address.ip == group.layout->address_of(failure.culprit).ip && address.ip != own.ip;
  outgoing.suspect = failure.cause == Failure::Cause::peer && (member == failure.culprit || beside_culprit);
  outgoing.post();
  if (outgoing.suspect) bypass(group, member);
}

void FailureNotices::received(const Notice& notice) {
  FailedGroup* known = find(notice.context);
  if (notice.kind == Notice::Kind::overflow) {
    missed_some_ = true;
    engine_.fail_all();
  } else if (notice.kind == Notice::Kind::bounce) {
    if (known != nullptr && known->layout && notice.to < known->layout->size()) bypass(*known, notice.to);
  } else if (Communicator* communicator = engine_.find(notice.context)) {
    if (std::max(notice.failure.culprit, notice.failure.reporter) < communicator->layout().size()) {
      communicator->fail(notice.failure);
    }
  } else {
    if (known == nullptr) remember(notice.context).failure = notice.failure;
    refuse_messages(notice.context);
    if (known != nullptr && known->layout && known->failure.sequence <= notice.failure.sequence) return;
    Outgoing& bounce = outgoing_.emplace_back(*this, notice, notice.from);
    bounce.notice.kind = Notice::Kind::bounce;
    bounce.post();
  }
}

void FailureNotices::refuse_messages(Context context) {
  FailedGroup* group = find(context);
  if (group != nullptr && !std::exchange(group->refusing, true)) group->post_refusal();
}

std::optional<Failure> FailureNotices::heard_about(Context context) {
  const FailedGroup* group = find(context);
  const auto early = heard_early_.extract(context);
  if (group != nullptr) return group->failure;
  return early ? std::optional(early.mapped()) : std::nullopt;
}

FailureNotices::FailedGroup* FailureNotices::find(Context context) {
  const auto found = std::ranges::find_if(
      groups_, [&](const FailedGroup& each) { return each.context == context && !each.forgotten; });
  return found != groups_.end() ? &*found : nullptr;
}

FailureNotices::FailedGroup& FailureNotices::remember(Context context) {
  if (FailedGroup* known = find(context)) return *known;
  groups_.remove_if([](const FailedGroup& group) { return group.forgotten && !group.refusal_posted; });
  const auto is_gone = [&](const FailedGroup& group) { return !group.forgotten && !engine_.find(group.context); };
  if (static_cast<std::size_t>(std::ranges::count_if(groups_, is_gone)) >= kMostRemembered) {
    FailedGroup& oldest = *std::ranges::find_if(groups_, is_gone);
    if (!oldest.layout) heard_early_.emplace(oldest.context, oldest.failure);
    oldest.forgotten = true;
    posts_.cancel(oldest);
  }
  return groups_.emplace_back(*this, context);
}

bool FailureNotices::sending() const {
  return std::ranges::any_of(outgoing_, [](const Outgoing& each) { return each.in_flight && !each.suspect; });
}

bool FailureNotices::undelivered() const { return !std::ranges::all_of(outgoing_, &Outgoing::in_flight); }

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
      outgoing_.emplace_front(*this, Notice{.kind = Notice::Kind::overflow}, peer).suspect = true;
  }
  outgoing_.remove_if([&](const Outgoing& each) { return has_failed(each) && overflowed.contains(each.peer); });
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
  const Notice copy = notice;
  post();
  if (completion.status.ok() && completion.size == sizeof(Notice)) owner->received(copy);
}

void FailureNotices::FailedGroup::post_refusal() {
  refusal_posted = true;
  owner.posts_.post({.kind = Transfer::Kind::receive,
                     .tag = tag_of(context, 0, 0),
                     .ignore = kCallBits,
                     .listener = this,
                     .background = true});
}

void FailureNotices::FailedGroup::completed(const Completion& completion) {
  refusal_posted = false;
  if (!forgotten && !endpoint_has_stopped(completion.status)) post_refusal();
}

void FailureNotices::Outgoing::post() {
  in_flight = true;
  owner.posts_.post(
      {.peer = &peer, .tag = kFailureNoticeTag, .bytes = bytes_of(notice), .listener = this, .background = true});
}

void FailureNotices::Outgoing::completed(const Completion& completion) {
  in_flight = false;
  if (!completion.status.ok() && !endpoint_has_stopped(completion.status) && notice.kind != Notice::Kind::bounce) {
    suspect = true;
    FailedGroup* group = notice.kind == Notice::Kind::failure ? owner.find(notice.context) : nullptr;
    if (group != nullptr && group->layout) owner.bypass(*group, notice.to);
    if (may_come_back(completion.status.code())) return;
  }
  owner.outgoing_.remove_if([self = this](const Outgoing& each) { return &each == self; });
}

}  // namespace sennit::collectives
