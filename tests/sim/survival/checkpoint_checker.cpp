#include "sim/survival/checkpoint_checker.hpp"

#include <algorithm>
#include <utility>

#include "sim/world/violation.hpp"

namespace sennit::sim {
namespace {

using membership::Member;

template <class Members>
int machines_of(const Members& members) {
  std::set<decltype(Address::ip)> machines;
  for (const Member& member : members) machines.insert(member.monitor.ip);
  return static_cast<int>(machines.size());
}

std::string name_of(Attempt attempt) { return fmt::format("save {} of epoch {}", attempt.number, attempt.epoch); }

}  // namespace

void CheckpointChecker::save_returned(Attempt attempt, std::uint64_t version) {
  Returns& returns = saves_.try_emplace(attempt, version).first->second;
  if (returns.version != version) throw Violation("checkpoint-mixed", "{} has two version numbers", name_of(attempt));
  ++returns.count;
  std::optional<Attempt>& saved = epochs_[attempt.epoch].saved;
  saved = std::max(saved.value_or(attempt), attempt);
  check_nothing_is_lost();  // A rank that was paused may get here when the job is some epochs further.
}

bool CheckpointChecker::is_split(Attempt attempt) const {
  return saves_.contains(attempt) && saves_.at(attempt).count < parts_of(attempt);
}

void CheckpointChecker::restore_returned(std::uint32_t number, std::uint32_t rank, Attempt attempt,
                                         const Restored& restored) {
  Epoch& epoch = epochs_[number];
  if (epoch.loss || epoch.restored.value_or(attempt) != attempt)
    throw Violation("checkpoint-mixed", "in epoch {}, only some ranks restored {}", number, name_of(attempt));
  epoch.restored = attempt;
  check_nothing_is_lost();
  if (!restored) return;
  if (saves_.try_emplace(attempt, restored.version).first->second.version != restored.version)
    throw Violation("checkpoint-mixed", "{} was restored under another version number", name_of(attempt));
  check_own_part(epoch.members[rank], attempt, restored);

  std::vector<int> parts = restored.inherited;
  parts.push_back(restored.part);
  for (const int part : parts) {
    if (!epoch.parts_read.insert(part).second)
      throw Violation("checkpoint-mixed", "in epoch {}, two ranks got part {}", number, part);
  }
  if (++epoch.restores_returned == epoch.members.size() && epoch.parts_read.size() != parts_of(attempt))
    throw Violation("checkpoint-lost", "in epoch {}, some part went to no rank", number);
}

// A process that took part in the save gets its own part back, and a replacement gets its predecessor's.
void CheckpointChecker::check_own_part(const Member& member, Attempt attempt, const Restored& restored) const {
  const Table<Member>& savers = epochs_.at(attempt.epoch).members;
  const Member& saver = savers.at(restored.part);
  if (std::cmp_not_equal(restored.parts, savers.size()) || saver.slot != member.slot)
    throw Violation("checkpoint-mixed", "slot {} got the part of slot {}", member.slot, saver.slot);
}

void CheckpointChecker::loss_reported(std::uint32_t number, const std::string& message) {
  Epoch& epoch = epochs_[number];
  if (epoch.restored || epoch.loss.value_or(message) != message)
    throw Violation("checkpoint-mixed", "in epoch {}, only some ranks were told: {}", number, message);
  epoch.loss = message;
  check_loss_was_unavoidable(number, message);
}

// What a restore has given stays until a later save. What a save has promised may give way to a later one of its epoch.
void CheckpointChecker::check_nothing_is_lost() const {
  Attempt promised;
  std::optional<Attempt> first_successor;
  for (const auto& [number, epoch] : epochs_) {
    if (epoch.restored && first_successor && *epoch.restored != promised && *epoch.restored < *first_successor) {
      throw Violation("checkpoint-lost", "epoch {} restored {}, though {} had returned", number,
                      name_of(*epoch.restored), name_of(promised));
    }
    if (epoch.loss) first_successor.reset();
    if (!epoch.restored && !epoch.saved) continue;
    promised = epoch.saved ? *epoch.saved : *epoch.restored;
    first_successor = Attempt{number, epoch.saved ? promised.number + 1 : 1};
  }
}

void CheckpointChecker::check_loss_was_unavoidable(std::uint32_t number, const std::string& message) const {
  const auto now = epochs_.find(number);
  const Table<Member>& present = now->second.members;
  std::set<Member> failed;
  auto since = now;
  do {
    failed.insert(since->second.corrupted.begin(), since->second.corrupted.end());
    if (since == epochs_.begin()) break;
    for (const Member& member : (--since)->second.members) {
      if (std::ranges::count(present, member) == 0) failed.insert(member);
    }
  } while (!since->second.restored && !since->second.saved);

  const Table<Member>& before = since->second.members;
  if (machines_of(failed) <= std::min(copies_, machines_of(before) - 1) ||
      std::cmp_less_equal(failed.size(), std::min<std::size_t>(copies_, before.size() - 1))) {
    throw Violation("checkpoint-lost", "only {} processes on {} machines have failed since epoch {}, and yet: {}",
                    failed.size(), machines_of(failed), since->first, message);
  }
}

}  // namespace sennit::sim
