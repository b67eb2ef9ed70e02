#include "job/collectives/engine.hpp"

#include "base/try_allocating.hpp"

namespace sennit::collectives {
namespace {

// A buffered send of a group's last call may fail after the group is removed, and its members must still be told.
constexpr std::size_t kGroupsKeptAfterRemoval = 8;
// So many removed groups are remembered, to tell them from those that this rank has yet to make.
constexpr std::size_t kMostPastGroups = 1 << 16;

Failure missed_notices(const Communicator& group) {
  return {.sequence = group.oldest_sequence(), .culprit = group.rank(), .cause = Failure::Cause::missed_notices};
}

}  // namespace

Communicator& Engine::add_group(Context context, std::shared_ptr<const Layout> layout, Rank rank) {
  if (layout->size() > Layout::kMostRanks) throw Error(Errc::too_large, "a group may have at most 1,048,576 ranks");
  const auto [entry, added] = groups_.try_emplace(context, *this, context, std::move(layout), rank);
  if (!added)
    throw Error(Errc::out_of_resources,
                "two groups drew the same context: split again, or give the subgroup a new label");
  if (std::optional<Failure> failure = notices_.group_added(context)) {
    if (may_have_removed(context)) failure->sequence = 0;  // The messages of earlier calls have been refused meanwhile.
    if (!failure->is_valid(entry->second.layout().size()))
      failure = {.culprit = rank, .code = Errc::protocol_error, .cause = Failure::Cause::local};
    fail(entry->second, *failure);
  }
  if (notices_.missed_some()) fail(entry->second, missed_notices(entry->second));
  return entry->second;
}

void Engine::remove_group(Communicator& group) {
  past_groups_.push_back(group.context());
  if (!calls_made_.insert_or_assign(group.context(), group.next_sequence()).second) past_groups_.pop_back();
  if (past_groups_.size() > kMostPastGroups) {
    calls_made_.erase(past_groups_.front());
    past_groups_.pop_front();
  }
  group.failure() ? destroy_when_unused(group.context()) : recently_removed_.push_back(group.context());
  if (recently_removed_.size() > kGroupsKeptAfterRemoval) {
    destroy_when_unused(recently_removed_.front());
    recently_removed_.erase(recently_removed_.begin());
  }
  tidy();
}

void Engine::destroy_when_unused(Context group) {
  removed_.insert(group);
  note_idle(group);
}

Communicator* Engine::find(Context context) {
  const auto found = groups_.find(context);
  return found != groups_.end() ? &found->second : nullptr;
}

bool Engine::may_have_removed(Context context) const {
  return past_groups_.size() == kMostPastGroups || calls_made_.contains(context);
}

bool Engine::has_begun(Context context, Sequence sequence) {
  if (const Communicator* group = find(context)) return group->has_begun(sequence);
  const auto past = calls_made_.find(context);
  return past != calls_made_.end() && sequence < past->second;
}

std::shared_ptr<Call> Engine::start(Communicator& group, const Collective& collective, CallOptions options) {
  wants_looks_ = true;
  std::shared_ptr<Call> call = group.start(collective, std::move(options));
  tidy();
  return call;
}

void Engine::release(Communicator& group, Call& call) {
  call.release();
  group.settle();
  tidy();
}

void Engine::abort(Communicator& group, Errc code) {
  fail(group, {.sequence = group.oldest_sequence(), .culprit = group.rank(), .code = code});
}

void Engine::abort_calls_in(AddressRange range) {
  const auto uses_range = [range](const std::shared_ptr<Call>& call) {
    const Arguments& arguments = call->arguments();
    const auto overlaps = [range](const auto& message) { return range.overlaps(message.bytes); };
    return !call->done() &&
           (range.overlaps(arguments.in) || range.overlaps(arguments.out) ||
            std::ranges::any_of(arguments.sends, overlaps) || std::ranges::any_of(arguments.receives, overlaps));
  };
  for (auto& [context, group] : groups_) {
    if (std::ranges::any_of(group.calls(), uses_range))
      group.fail({.sequence = group.oldest_sequence(), .culprit = group.rank()});
  }
  tidy();
}

void Engine::fail(Communicator& group, const Failure& failure) {
  group.fail(failure);
  tidy();
}

void Engine::fail_groups_of_restarted(const std::set<Address>& members) {
  for (auto& [context, group] : groups_) {
    if (is_alarm(context)) continue;
    for (Rank rank = 0; rank < group.layout().size() && !group.failure(); ++rank) {
      if (!members.contains(group.layout().address_of(rank))) continue;
      group.fail({.sequence = group.oldest_sequence(),
                  .culprit = rank,
                  .reporter = group.rank(),
                  .code = Errc::peer_restarted,
                  .cause = Failure::Cause::peer});
    }
  }
  tidy();
}

void Engine::give_up_all(Errc code, Failure::Cause cause) {
  for (auto& [context, group] : groups_) {
    if (group.failure()) continue;
    group.fail({.sequence = group.oldest_sequence(), .culprit = group.rank(), .code = code, .cause = cause});
  }
  tidy();
}

void Engine::revoke_calls(Status revocation) {
  for (auto& [context, group] : groups_) {
    if (group.idle()) continue;
    group.fail({.sequence = group.oldest_sequence(),
                .culprit = group.rank(),
                .code = Errc::revoked,
                .revocation = revocation});
  }
  tidy();
}

void Engine::fail_all() {
  for (auto& [context, group] : groups_) group.fail(missed_notices(group));
}

void Engine::completed(const Completion& completion) {
  if (completion.context != nullptr) {
    static_cast<Listener*>(completion.context)->completed(completion);
  } else if (Communicator* group = find(context_of(completion.tag))) {
    group->send_was_lost(completion);
  }
  tidy();
}

void Engine::computed(const Computation& computation, std::exception_ptr exception) {
  computation.call->computed(computation.batch, std::move(exception));
  tidy();
}

void Engine::forget_transfers() {
  posts_.clear();
  for (auto& entry : groups_) try_allocating([&] { entry.second.forget_transfers(); });
  try_allocating([&] { tidy(); });
}

void Engine::retry_notices() {
  notices_.retry();
  tidy();
}

void Engine::look() {
  wants_looks_ = notices_.look();
  for (auto& [context, group] : groups_) {
    if (!group.watchdog().wants_looks()) continue;
    wants_looks_ = true;
    group.watchdog().look();
  }
  tidy();
}

void Engine::tidy() {
  posts_.advance();
  while (!may_be_unused_.empty()) {
    const Context context = may_be_unused_.back();
    may_be_unused_.pop_back();
    if (Communicator* group = find(context); group == nullptr || !group->idle() || group->watchdog().busy()) continue;
    notices_.refuse_messages(context);
    notices_.group_destroyed(context);
    groups_.erase(context);
    removed_.erase(context);
    posts_.advance();
  }
}

}  // namespace sennit::collectives
