#include "job/checkpoint/disk/steps.hpp"

#include <fmt/core.h>

namespace sennit::checkpoint {
namespace {

constexpr std::array kRecalled{&Folder::job,    &Folder::latest_job, &Folder::base_job,   &Folder::base_version,
                               &Folder::writes, &Folder::durable,    &Folder::interrupted};

}  // namespace

void DiskSteps::recall(Step next) {
  static_assert(std::tuple_size_v<decltype(recalled_.fields)> == kRecalled.size());
  for (std::size_t field = 0; field < kRecalled.size(); ++field)
    recalled_.fields[field] = site_.folder.*kRecalled[field];
  recalled_.met = site_.folder.met;
  recalled_.met_hash = recalled_.met ? recalled_.met.hash() : 0;
  after_largest(recalled_, [this, next = std::move(next)] {
    for (std::size_t field = 0; field < kRecalled.size(); ++field)
      site_.folder.*kRecalled[field] = recalled_.fields[field];
    if (recalled_.met.hash() == recalled_.met_hash) site_.folder.met = recalled_.met;
    next();
  });
}

// The shares are spread over the team's machines, since a rank keeps in memory all that it reads.
void DiskSteps::for_each_borrowed(const std::function<void(ReadableFiles&, std::size_t)>& use) {
  const std::span<BorrowedDisk> disks = borrowed();
  const std::size_t ranks = site_.seat.placement.size();
  for (std::size_t index = 0; index < disks.size(); ++index) {
    disk_ = ranks + index;
    if (index * ranks / disks.size() == site_.seat.rank) use(disks[index], disk_);
  }
  disk_ = site_.seat.rank;
}

std::string DiskSteps::failure_to(std::string_view what) const {
  const std::size_t disk = (failure_ >> 32) - 1, ranks = site_.seat.placement.size();
  const std::string who = disk >= ranks && disk - ranks < borrowed().size()
                              ? "the job's process at " + borrowed()[disk - ranks].address().to_string()
                              : fmt::format("rank {}", disk);
  return fmt::format("{} cannot {} {}: {}", who, what, site_.folder.path.string(), cause_of(failure_code()));
}

void DiskSteps::make_folders(const Path& path) const {
  if (checkpoint::make_folders(site_.files, path)) site_.folder.is_path_synced = false;
}

// Whoever made them may have died before it could sync them.
void DiskSteps::sync_folders_above() const {
  if (!site_.folder.is_path_synced) checkpoint::sync_folders_above(site_.files, site_.folder.path);
  site_.folder.is_path_synced = true;
}

}  // namespace sennit::checkpoint
