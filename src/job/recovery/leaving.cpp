#include "job/recovery/leaving.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include "job/checkpoint/placement.hpp"
#include "job/recovery/notice.hpp"

namespace sennit::recovery {

std::vector<int> ranks_with_notice(bootstrap::JobState& job, const Table<membership::Member>& ranks,
                                   const RunCollective& run) {
  struct stat space{};
  stat("/proc/self/ns/pid", &space);
  // For each rank: its notice, its launcher's process, and the namespace in which that number holds.
  const std::array<std::uint64_t, 3> own{static_cast<std::uint64_t>(notice()), static_cast<std::uint64_t>(getppid()),
                                         space.st_ino};
  std::vector<std::uint64_t> all(own.size() * job.size);
  run({Collective::Kind::all_gather, own, all});
  const auto notice_of = [&](std::size_t rank) { return static_cast<Notice>(all[own.size() * rank]); };
  const auto launcher_of = [&](std::size_t rank) {
    return std::tuple(machine_of(ranks[rank].monitor, ranks[rank].machine), all[own.size() * rank + 1],
                      all[own.size() * rank + 2]);
  };
  std::set<decltype(launcher_of(0))> launchers;
  for (std::size_t rank = 0; rank < job.size; ++rank) {
    if (notice_of(rank) == Notice::for_launcher) launchers.insert(launcher_of(rank));
  }
  std::vector<int> found;
  for (std::size_t rank = 0; rank < job.size; ++rank) {
    if (notice_of(rank) != Notice::none || launchers.contains(launcher_of(rank)))
      found.push_back(static_cast<int>(rank));
  }
  return found;
}

// A part's heirs follow from its number, so the copies that several leavers have of it take the room of one.
bool hand_copies_on(checkpoint::Ledger& ledger, Monitor& monitor, std::span<const membership::Member> staying,
                    const checkpoint::Leavers& leavers) {
  // A send may fail at any time, so all have arrived only if none was under way before the search found none missing.
  bool is_done = monitor.with_hand_over(
      [&](HandOver& hand_over) { return hand_over.begin_giving(leavers.epoch) && !hand_over.is_sending(); });
  std::vector<Address> machines;
  for (const membership::Member& member : staying) machines.push_back(machine_of(member.monitor, member.machine));
  std::map<int, checkpoint::Holders> heirs;  // By the number of copies.
  for (const checkpoint::ParcelLabel& label : ledger.needed_copies(leavers)) {
    if (!heirs.contains(label.copies)) heirs[label.copies] = checkpoint::Placement(machines, label.copies).holders();
    checkpoint::Parcel parcel;
    for (const checkpoint::Rank rank : heirs[label.copies][label.part % staying.size()]) {
      const Address& heir = staying[rank].monitor;
      if (monitor.with_hand_over([&](HandOver& hand_over) { return hand_over.has_sent(heir, label); })) continue;
      is_done = false;
      if (!parcel) parcel = ledger.pack(label);
      if (parcel) monitor.with_hand_over([&](HandOver& hand_over) { hand_over.send(heir, parcel); });
    }
  }
  return is_done;
}

// A garbage collector destroys a checkpoint at another time on each rank, so they agree on each name in turn.
void flush_checkpoints(bootstrap::JobState& job, const RunCollective& run, const OnWait& on_wait) {
  for (auto flushes = job.ledger->due_flushes();;) {
    const std::uint64_t own = flushes.empty() ? 0 : flushes.rbegin()->first;
    std::array<std::uint64_t, 3> vote{flushes.empty() ? 1U : 0U, own, ~own};
    run({Collective::Kind::all_reduce, vote, vote, ReduceOp::max});
    const auto [some_have_none, highest, inverted_lowest] = vote;
    if (some_have_none != 0) return;
    try {
      if (const auto flush = flushes.extract(highest); highest == ~inverted_lowest) flush.mapped()(on_wait);
    } catch (const PeerFailed&) {
      throw;
    } catch (const Error& error) {
      if (error.code() != Errc::system || job.leaving.size() == job.size) throw;
    }
  }
}

bool saves_only_in_memory(bootstrap::JobState& job, const RunCollective& run) {
  const auto copies = job.ledger->needed_copies({});
  std::array<std::uint8_t, 1> vote{std::ranges::count(copies, 0U, &checkpoint::ParcelLabel::disk_every) != 0};
  run({Collective::Kind::all_reduce, vote, vote, ReduceOp::max});
  return vote[0] != 0;
}

}  // namespace sennit::recovery
