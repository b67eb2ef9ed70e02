#include "job/recovery/leaving_disk.hpp"

#include "sennit/checkpoint.hpp"

namespace sennit::recovery {

using membership::Membership;

bool LeavingDisk::hand_on(Occasion occasion, const membership::SlotSet& leavers, bool has_flushed, Duration longest) {
  const std::pair key(occasion, has_flushed);
  if (bequests_.contains(key)) return bequests_.at(key).await(longest);
  const auto [view, self] = monitor_.ask([](const Membership& each) { return std::pair(each.view(), each.self()); });
  if (!view || job_.launch.size == 1) return true;
  Bequests::Will will{job_.ledger->folders(), {}, leavers, self, job_.launch.size, job_.fabric.settings().peer_timeout};
  for (const std::string& named : monitor_.with_disk_loans([](DiskLoans& loans) { return loans.folders(); }))
    will.folders.try_emplace(named, CheckpointOptions().copies);
  if (will.folders.empty()) return true;
  const auto berth_of = [&roster = view->roster](membership::Slot slot) {
    const membership::Team* team = roster.team_of(slot);
    return team != nullptr ? team->berth : 0;
  };
  for (const membership::Member& each : view->members) {
    if (machine_of(each.monitor, each.machine) != machine_of(self.monitor, self.machine)) continue;
    if (!occasion || berth_of(each.slot) != job_.ledger->team.berth) {
      will.left_out.insert(berth_of(each.slot));
    } else if (each.slot < self.slot || !leavers.contains(each.slot)) {
      return true;
    }
  }
  if (has_flushed) will.left_out.insert(job_.ledger->team.berth);
  return bequests_.try_emplace(key, monitor_, std::move(will), Log(job_.fabric.settings()))
      .first->second.await(longest);
}

// After a flush to disks that stay, only the other teams' files are at stake.
void LeavingDisk::check(Occasion occasion) const {
  for (const bool has_flushed : {true, false}) {
    const auto found = bequests_.find({occasion, has_flushed});
    if (found != bequests_.end() && found->second.await(Duration::zero())) return found->second.check();
  }
}

}  // namespace sennit::recovery
