#include "sennit/group.hpp"

#include <algorithm>

#include "job/collectives/runtime.hpp"

namespace sennit {

using collectives::Rank;

namespace collectives {

Sequence GroupState::run(const Collective& collective, CallOptions options, const OnWait& on_wait) const {
  const std::shared_ptr<Call> call = runtime->run(communicator, collective, std::move(options), on_wait);
  if (call->failure()) raise(*call->failure(), call->exception());
  return call->sequence();
}

Group GroupState::part(const std::vector<Rank>& members, Sequence sequence, std::uint64_t label,
                       std::span<const int> machines) const {
  const Context context = derive_context(communicator.context(), sequence, label);
  const bool has_all = members.size() == communicator.layout().size() && std::ranges::is_sorted(members);
  if (has_all && machines.empty() && communicator.layout().has_real_machines())
    return runtime->make_group(context, communicator.shared_layout(), communicator.rank(), job_ranks);
  std::vector<Address> addresses;
  std::vector<int> ranks_in_job;
  for (const Rank member : members) {
    addresses.push_back(communicator.layout().address_of(member));
    ranks_in_job.push_back(job_rank(member));
  }
  const auto new_rank = static_cast<Rank>(std::ranges::find(members, communicator.rank()) - members.begin());
  return runtime->make_group(context, std::make_shared<const Layout>(std::move(addresses), nullptr, machines), new_rank,
                             std::move(ranks_in_job));
}

void GroupState::raise(const Failure& failure, const std::exception_ptr& own_exception) const {
  try {
    if (own_exception) std::rethrow_exception(own_exception);
  } catch (const OperationThrew& threw) {
    std::rethrow_exception(*threw.exception);
  }
  const auto number_of = [this](Rank member) { return job_rank(member); };
  throw_error(failure.code, failure.describe(number_of), failure.failed_rank(number_of));
}

}  // namespace collectives

Group::Group(std::unique_ptr<collectives::GroupState> state) : state_(std::move(state)) {}
Group::Group(Group&&) noexcept = default;
Group& Group::operator=(Group&&) noexcept = default;
Group::~Group() = default;

std::shared_ptr<const collectives::GroupState> Group::state() const {
  if (state_->has_successor) return state_->runtime->successor_of(*state_);
  return {std::shared_ptr<void>(), state_.get()};  // It owns nothing, since this state lasts as long as the group.
}

int Group::rank() const { return static_cast<int>(state_->communicator.rank()); }
int Group::size() const { return static_cast<int>(state_->communicator.layout().size()); }

int Group::job_rank(int member) const {
  if (member < 0 || member >= size()) throw Error(Errc::invalid_argument, "the group has no member of this rank");
  return state_->job_rank(static_cast<Rank>(member));
}

Group Group::split(int colour, int key, const OnWait& on_wait) try {
  struct Choice {
    int colour, key;
  };
  const auto parent = state();
  const Choice own{colour, key};
  std::vector<Choice> choices(size());
  const collectives::Sequence sequence = parent->run({Kind::all_gather,
                                                      {&own, 1, collectives::kSplitChoice},
                                                      {choices.data(), choices.size(), collectives::kSplitChoice}},
                                                     {}, on_wait);
  if (choices[rank()].colour != colour) {
    parent->runtime->abort(
        parent->communicator);  // The others may be waiting in a group that they think has this rank.
    throw_error(Errc::protocol_error, "split: a peer changed this rank's colour", std::nullopt);
  }

  std::vector<Rank> members;
  for (Rank member = 0; member < choices.size(); ++member) {
    if (choices[member].colour == colour) members.push_back(member);
  }
  std::ranges::sort(members, {}, [&](Rank member) { return std::pair(choices[member].key, member); });
  return parent->part(members, sequence, static_cast<std::uint32_t>(colour));
} catch (const std::bad_alloc&) {
  state_->runtime->break_down();  // The others may be waiting already, in a group that this rank could not make.
  throw;
}

Group Group::subgroup(std::span<const int> members, std::uint64_t label) { return subgroup(members, label, {}); }

Group Group::subgroup(std::span<const int> members, std::uint64_t label, std::span<const int> machines) {
  if (!machines.empty() && machines.size() != members.size())
    throw Error(Errc::invalid_argument, "a subgroup's list of machines needs a number for each member");
  std::vector<int> sorted(members.begin(), members.end());
  std::ranges::sort(sorted);
  if (!std::ranges::binary_search(sorted, rank()) || sorted.front() < 0 || sorted.back() >= size() ||
      std::ranges::adjacent_find(sorted) != sorted.end()) {
    throw Error(Errc::invalid_argument, "a subgroup lists ranks of its parent once each, and the caller among them");
  }
  // Ranks that list the members differently must not meet, since nothing in a call would show them the difference.
  // Their number comes first, since `mix(0)` is 0: with the label 0, the first member would pass for a label.
  label += mix(members.size());
  for (const int member : members) label = mix(label) + member;
  for (const int machine : machines) label = mix(label) + machine;
  // No call has this sequence number, so no `split` derives the same context.
  return state()->part({members.begin(), members.end()}, ~collectives::Sequence{0}, label, machines);
}

Group Group::split_by_machine(const OnWait& on_wait) {
  const auto group = state();
  return split(static_cast<int>(group->communicator.layout().lowest_rank_beside(group->communicator.rank())), 0,
               on_wait);
}

void Group::run(const Collective& collective) { state()->run(collective); }

// If it throws, the call has not been made, and the other members would take this rank's next one for it.
Request Group::start(const Collective& collective) try {
  const auto group = state();
  return group->runtime->start(group->communicator, collective);
} catch (...) {
  abort();
  throw;
}

void Group::flush(const OnWait& on_wait) { state_->runtime->flush(on_wait); }

void Group::abort() { state_->runtime->abort(state()->communicator); }

void Group::check() const {
  const auto group = state();
  const auto [failure, own_exception] = group->runtime->failure_of(group->communicator);
  if (failure) group->raise(*failure, own_exception);
}

}  // namespace sennit
