#include "job/membership/view.hpp"

#include <algorithm>
#include <utility>

#include "base/random.hpp"

namespace sennit::membership {

View View::found(std::vector<Member> members) {
  std::uint64_t job = 0;
  for (const Member& member : members) job = mix(job + (std::uint64_t{member.monitor.port} << 16) + member.incarnation);
  return {.job = job | 1, .members = std::move(members), .checkpoints = SavedNames::none()};
}

bool View::allows(const Change& change) const {
  if (phase == Phase::finished) return false;
  if (change.phase == Phase::halted) {
    return change.admitted.empty() && change.lost.size() < members.size() &&
           std::ranges::all_of(change.lost, [this](Slot slot) { return find(slot) != nullptr; });
  }
  const auto fills_vacancy = [this](const Member& member) { return is_vacant(member.slot) && !find(member.slot); };
  if (change.phase == Phase::finished) return phase == Phase::running && change == Change{.phase = Phase::finished};
  return phase == Phase::halted && change.lost.empty() && std::ranges::all_of(change.admitted, fills_vacancy);
}

void View::apply(const Change& change) {
  ++number;
  phase = change.phase;
  for (const Slot slot : change.lost) former.push_back(*find(slot));
  std::erase_if(members, [&](const Member& member) { return std::ranges::binary_search(change.lost, member.slot); });
  vacant.insert(vacant.end(), change.lost.begin(), change.lost.end());
  std::ranges::sort(vacant);
  if (phase != Phase::running) return;
  ++epoch;
  checkpoints = change.checkpoints;
  std::erase_if(former, [&](const Member& member) { return std::ranges::binary_search(change.admitted, member); });
  const std::size_t most = most_replaced(members.size() + vacant.size());
  if (former.size() > most) former.erase(former.begin(), former.end() - static_cast<std::ptrdiff_t>(most));
  vacant.clear();
  admitted.clear();
  for (const Member& member : change.admitted) admitted.push_back(member.slot);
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

std::vector<Slot> View::empty_slots(std::uint32_t first_size) const {
  std::vector<Slot> empty;
  for (Slot slot = 0; slot < first_size; ++slot) {
    if (find(slot) == nullptr) empty.push_back(slot);
  }
  return empty;
}

bool View::has_replaced(const Member& process) const {
  return std::cmp_greater(former.end() - std::ranges::find(former, process), vacant.size());
}

std::vector<int> View::ranks_lost_since(const View& before) const {
  std::vector<int> ranks;
  for (std::size_t rank = 0; rank < before.members.size(); ++rank) {
    const Slot slot = before.members[rank].slot;
    if (find(slot) == nullptr || std::ranges::binary_search(admitted, slot)) ranks.push_back(static_cast<int>(rank));
  }
  return ranks;
}

std::vector<int> View::ranks_admitted() const {
  std::vector<int> ranks;
  for (const Slot slot : admitted) ranks.push_back(static_cast<int>(position_of(slot)));
  return ranks;
}

}  // namespace sennit::membership
