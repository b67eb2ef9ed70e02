#include "bindings/libfabric/poll_set.hpp"

namespace sennit::plugin {

fi_ops_poll PollSet::table = {
    .size = sizeof(fi_ops_poll),
    .poll = Call<&PollSet::poll>::from_c,
    .poll_add = Call<&PollSet::add>::from_c,
    .poll_del = Call<&PollSet::remove>::from_c,
};

PollSet::PollSet(Domain& domain) : Object(nullptr), domain_(domain) { ops = &table; }

bool PollSet::Member::has_news() {
  if (queue) return queue->has_entries();
  const std::pair counts{counter->native().value(), counter->native().errors()};
  return std::exchange(last_counts, counts) != counts;
}

int PollSet::poll(void** contexts, int room) {
  const std::lock_guard lock(mutex_);
  int count = 0;
  for (Member& member : members_) {
    if (count < room && member.has_news()) contexts[count++] = member.handle->context;
  }
  return count;
}

int PollSet::add(::fid* handle, std::uint64_t /*flags*/) {
  const std::lock_guard lock(mutex_);
  if (handle->fclass == FI_CLASS_CQ) {
    members_.push_back({.handle = handle, .queue = CompletionQueue::from(handle)});
  } else {
    members_.push_back({.handle = handle, .counter = Counter::from(handle)});
  }
  return 0;
}

int PollSet::remove(::fid* handle, std::uint64_t /*flags*/) {
  const std::lock_guard lock(mutex_);
  const std::size_t removed = std::erase_if(members_, [&](const Member& member) { return member.handle == handle; });
  require(removed > 0, FI_EINVAL, "this is not in the poll set");
  return 0;
}

}  // namespace sennit::plugin
