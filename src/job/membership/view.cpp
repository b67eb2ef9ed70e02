#include "job/membership/view.hpp"

#include <algorithm>
#include <utility>

#include "base/byte_order.hpp"
#include "base/random.hpp"

namespace sennit::membership {
namespace {

void lose(View& view, const Table<Slot>& lost, TableStore* store) {
  const std::uint64_t name = table_name("without", view.members.name(), lost.name());
  view.former = Table<Member>::find_or_make(store, table_name("former", name, view.former.name()),
                                            view.former.size() + lost.size(), [&] {
                                              std::vector<Member> former(view.former.begin(), view.former.end());
                                              for (const Slot slot : lost) former.push_back(*view.find(slot));
                                              return former;
                                            });
  view.members = Table<Member>::find_or_make(store, name, view.members.size() - lost.size(), [&] {
    std::vector<Member> members(view.members.begin(), view.members.end());
    std::erase_if(members, [&](const Member& member) { return std::ranges::binary_search(lost, member.slot); });
    return members;
  });
  std::vector<Slot> vacant(view.vacant.size() + lost.size());
  std::ranges::merge(view.vacant, lost, vacant.begin());
  view.vacant = Table(std::move(vacant)).kept_in(store);
}

void close_vacancies(View& view, std::vector<Member> former, TableStore* store) {
  const std::size_t most = most_replaced(view.members.size() + view.vacant.size());
  if (former.size() > most) former.erase(former.begin(), former.end() - static_cast<std::ptrdiff_t>(most));
  view.former = Table(std::move(former)).kept_in(store);
  view.vacant = {};
}

void admit(View& view, const Table<Member>& admitted, TableStore* store) {
  std::vector<Member> former;
  for (const Member& member : view.former) {
    const Member* successor = std::ranges::lower_bound(admitted, member.slot, {}, &Member::slot);
    if (successor == admitted.end() || *successor != member) former.push_back(member);
  }
  close_vacancies(view, std::move(former), store);
  std::vector<Slot> slots(admitted.size());
  std::ranges::transform(admitted, slots.begin(), &Member::slot);
  view.admitted = Table(std::move(slots)).kept_in(store);
  if (admitted.empty()) return;
  const std::size_t size = view.members.size() + admitted.size();
  view.members =
      Table<Member>::find_or_make(store, table_name("with", view.members.name(), admitted.name()), size, [&] {
        std::vector<Member> members(size);
        std::ranges::merge(view.members, admitted, members.begin());
        return members;
      });
}

void reseat(View& view, const Change& change, TableStore* store) {
  Roster& roster = view.roster;
  if (change.phase == Phase::running) {
    const auto is_back = [&](const Member& lost) { return std::ranges::binary_search(view.admitted, lost.slot); };
    roster.resume(change.teams.empty() ? kNoSlot : change.teams.bounds.front(),
                  {view.admitted.begin(), view.admitted.end()}, std::ranges::any_of(view.former, is_back), store);
  } else {
    roster.halt(SlotSet::of_all({change.lost.begin(), change.lost.end()}), change.teams, store);
    close_vacancies(view, {view.former.begin(), view.former.end()}, store);
  }
  view.phase = std::ranges::any_of(roster.teams, &Team::is_halted) ? Phase::halted : Phase::running;
}

bool allows_admission(const View& view, const Change& change) {
  const auto is_taken = [&](const Member& member) { return view.find(member.slot) != nullptr; };
  if (std::ranges::adjacent_find(change.admitted, std::greater_equal(), &Member::slot) != change.admitted.end() ||
      std::ranges::any_of(change.admitted, is_taken) || change.teams.size() > 1)
    return false;
  if (change.teams.empty()) return view.has_teams() && !change.admitted.empty();
  const Team* team = view.roster.team_of(change.teams.bounds.front());
  return team != nullptr && team->is_halted != 0;
}

}  // namespace

std::uint64_t hash_of(const Member& member) {
  const std::array<std::uint16_t, 4> ports{member.monitor.port, member.application_port, member.collectives_port,
                                           static_cast<std::uint16_t>(member.wide_port + 1)};
  std::uint64_t hash = load<std::uint64_t>(ports.data());
  for (const std::uint64_t word :
       {load<std::uint64_t>(&member.monitor.ip[0]), load<std::uint64_t>(&member.monitor.ip[8]),
        std::uint64_t{member.slot}, member.incarnation})
    hash = mix(hash) + word;
  return mix(hash);
}

View View::found(const Table<Member>& members, Shape shape, TableStore* store) {
  std::uint64_t job = 0;
  for (const Member& member : members) job = mix(job + (std::uint64_t{member.monitor.port} << 16) + member.incarnation);
  return {.job = job | 1,
          .members = members.kept_in(store),
          .checkpoints = SavedNames::none(),
          .roster = Roster::found(shape, store)};
}

bool View::allows(const Change& change) const {
  if (phase == Phase::finished) return false;
  if (change.phase == Phase::halted) {
    return change.admitted.empty() && change.lost.size() < members.size() &&
           std::ranges::adjacent_find(change.lost, std::greater_equal()) == change.lost.end() &&
           std::ranges::all_of(change.lost, [this](Slot slot) { return find(slot) != nullptr; });
  }
  if (change.phase == Phase::finished) return change == Change{.phase = Phase::finished, .ending = change.ending};
  if (is_elastic()) return change.lost.empty() && allows_admission(*this, change);
  return phase == Phase::halted && change.lost.empty() &&
         std::ranges::includes(vacant, change.admitted, {}, {}, &Member::slot);
}

void View::apply(const Change& change, TableStore* store) {
  ++number;
  phase = change.phase;
  ending = change.ending;
  if (!change.lost.empty()) lose(*this, change.lost, store);
  if (phase == Phase::running) {
    ++epoch;
    checkpoints = change.checkpoints;
    admit(*this, change.admitted, store);
  }
  if (is_elastic() && phase != Phase::finished) reseat(*this, change, store);
}

// Within a run of slots, a member's slot less its position stays the same.
SlotSet View::slots() const {
  SlotSet slots;
  for (const Member* first = members.begin(); first != members.end();) {
    const Member* end = std::partition_point(first, members.end(), [first](const Member& member) {
      return std::cmp_equal(member.slot - first->slot, &member - first);
    });
    slots.bounds.insert(slots.bounds.end(), {std::exchange(first, end)->slot, end[-1].slot + 1});
  }
  return slots;
}

// A slot lies ahead of its position by no more than the number of empty slots.
std::size_t View::position_of(Slot slot) const {
  if (members.empty() || slot > members.back().slot) return members.size();
  const std::size_t empty = members.back().slot + 1 - members.size();
  const Member *first = members.begin() + (slot - std::min<std::size_t>(slot, empty)),
               *last = members.begin() + std::min<std::size_t>(slot, members.size());
  return std::ranges::lower_bound(first, last, slot, {}, &Member::slot) - members.begin();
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

Table<Member> View::ranks_with(Slot member) const {
  if (!is_elastic()) return members;
  std::vector<Member> ranks;
  for (const Seat& seat : roster.seats_of(*roster.team_of(member))) {
    if (seat.is_vacant == 0) ranks.push_back(*find(seat.slot));
  }
  return ranks;
}

std::vector<Slot> View::vacancies_with(Slot member) const {
  std::vector<Slot> slots(vacant.begin(), vacant.end());
  if (const Team* team = roster.team_of(member)) {
    for (const Seat& seat : roster.seats_of(*team)) {
      if (seat.is_vacant != 0) slots.push_back(seat.slot);
    }
  }
  return slots;
}

std::optional<int> View::rank_of(Slot slot, Slot member) const {
  if (find(slot) == nullptr) return std::nullopt;
  if (!is_elastic()) return static_cast<int>(position_of(slot));
  int rank = 0;
  for (const Seat& seat : roster.seats_of(*roster.team_of(member))) {
    if (seat.is_vacant != 0) continue;
    if (seat.slot == slot) return rank;
    ++rank;
  }
  return std::nullopt;
}

std::vector<int> View::ranks_lost_since(const View& before, Slot member) const {
  std::vector<int> ranks;
  for (int rank = 0; const Member& each : before.ranks_with(member)) {
    if (!contains(each) || std::ranges::binary_search(admitted, each.slot)) ranks.push_back(rank);
    ++rank;
  }
  return ranks;
}

std::vector<int> View::ranks_admitted(Slot member) const {
  std::vector<int> ranks;
  for (int rank = 0; const Member& each : ranks_with(member)) {
    if (std::ranges::binary_search(admitted, each.slot)) ranks.push_back(rank);
    ++rank;
  }
  return ranks;
}

}  // namespace sennit::membership
