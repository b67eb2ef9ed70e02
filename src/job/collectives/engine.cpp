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
  if (std::optional<Failure> failure = notices_.heard_about(context)) {
    if (may_have_removed(context)) failure->sequence = 0;  // The messages of earlier calls have been refused meanwhile.
    if (!failure->is_valid(entry->second.layout().size()))
      failure = {.culprit = rank, .code = Errc::protocol_error, .cause = Failure::Cause::local};
    fail(entry->second, *failure);
  }
  if (notices_.missed_some()) fail(entry->second, missed_notices(entry->second));
  return entry->second;
}

void Engine::remove_group(Communicator& group) {
  past_groups_.push_back({group.context(), group.next_sequence()});
  if (past_groups_.size() > kMostPastGroups) past_groups_.pop_front();
  (group.failure() ? removed_ : recently_removed_).push_back(group.context());
  if (recently_removed_.size() > kGroupsKeptAfterRemoval) {
    removed_.push_back(recently_removed_.front());
    recently_removed_.erase(recently_removed_.begin());
  }
  tidy();
}

Communicator* Engine::find(Context context) {
  const auto found = groups_.find(context);
  return found != groups_.end() ? &found->second : nullptr;
}

const Engine::PastGroup* Engine::find_past(Context context) const {
  const auto found = std::ranges::find(past_groups_.rbegin(), past_groups_.rend(), context, &PastGroup::context);
  return found != past_groups_.rend() ? &*found : nullptr;
}

bool Engine::may_have_removed(Context context) const {
  return past_groups_.size() == kMostPastGroups || find_past(context) != nullptr;
}

bool Engine::has_begun(Context context, Sequence sequence) {
  if (const Communicator* group = find(context)) return group->has_begun(sequence);
  const PastGroup* past = find_past(context);
  return past != nullptr && sequence < past->calls_made;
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

void Engine::fail_groups_of_restarted(const Address& member) {
  for (auto& [context, group] : groups_) {
    if (is_alarm(context)) continue;
    for (Rank rank = 0; rank < group.layout().size() && !group.failure(); ++rank) {
      if (group.layout().address_of(rank) != member) continue;
      group.fail({.sequence = group.oldest_sequence(),
                  .culprit = rank,
                  .reporter = group.rank(),
                  .code = Errc::peer_restarted,
                  .cause = Failure::Cause::peer});
    }
  }
  tidy();
}

void Engine::give_up_all() {
  for (auto& [context, group] : groups_) {
    if (group.failure()) continue;
    group.fail({.sequence = group.oldest_sequence(),
                .culprit = group.rank(),
                .code = Errc::revoked,
                .cause = Failure::Cause::gave_up});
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

bool Engine::idle() const {
  return std::ranges::all_of(groups_, [](const auto& entry) { return entry.second.idle(); });
}

bool Engine::has_only(const Call& call) const {
  return std::ranges::all_of(groups_, [&](const auto& entry) {
    return std::ranges::all_of(entry.second.calls(), [&](const auto& each) { return each.get() == &call; });
  });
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
    if (group.idle()) continue;
    wants_looks_ = true;
    group.watchdog().look();
  }
  tidy();
}

void Engine::tidy() {
  posts_.advance();
  if (removed_.empty()) return;
  std::erase_if(removed_, [&](Context context) {
    if (Communicator& group = groups_.at(context); !group.idle() || group.watchdog().busy()) return false;
    notices_.refuse_messages(context);
    return groups_.erase(context) != 0;
  });
  posts_.advance();
}

}  // namespace sennit::collectives
