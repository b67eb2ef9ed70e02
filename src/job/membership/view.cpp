#include "job/membership/view.hpp"

#include <algorithm>

#include "base/random.hpp"

namespace sennit::membership {

View View::found(std::vector<Member> members) {
  std::uint64_t job = 0;
  for (const Member& member : members) job = mix(job + (std::uint64_t{member.monitor.port} << 16) + member.incarnation);
  return {.job = job | 1, .members = std::move(members)};
}

void View::apply(const Change& change) {
  ++number;
  phase = change.phase;
  std::erase_if(members, [&](const Member& member) { return std::ranges::binary_search(change.lost, member.slot); });
  vacant.insert(vacant.end(), change.lost.begin(), change.lost.end());
  std::ranges::sort(vacant);
  if (phase != Phase::running) return;
  ++epoch;
  vacant.clear();
  std::ranges::inplace_merge(members, members.insert(members.end(), change.admitted.begin(), change.admitted.end()));
}

std::size_t View::position_of(Slot slot) const {
  return std::ranges::lower_bound(members, slot, {}, &Member::slot) - members.begin();
}

const Member* View::find(Slot slot) const {
  const std::size_t position = position_of(slot);
  return position < members.size() && members[position].slot == slot ? &members[position] : nullptr;
}

bool View::contains(const Member& member) const {
  const Member* found = find(member.slot);
  return found != nullptr && *found == member;
}

bool View::is_vacant(Slot slot) const { return std::ranges::binary_search(vacant, slot); }

}  // namespace sennit::membership
