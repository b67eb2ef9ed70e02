#include "fabric/witness/exit_watch.hpp"

#include <algorithm>

namespace sennit::fabric {
namespace {

constexpr std::size_t kWatched = 2;

}  // namespace

void ExitWatch::follow(const std::set<std::uint64_t>& processes) {
  std::erase_if(ended_, [&](std::uint64_t process) { return !processes.contains(process); });
  std::vector<std::uint64_t> ring(processes.begin(), processes.end());
  std::ranges::rotate(ring, std::ranges::upper_bound(ring, own_));
  std::map<std::uint64_t, FileDescriptor> before = std::exchange(watched_, {});
  for (const std::uint64_t process : ring) {
    if (watched_.size() == kWatched) return;
    if (process == own_ || ended_.contains(process)) continue;
    FileDescriptor descriptor = before.contains(process) ? std::move(before[process]) : open_process(process);
    if (descriptor) watched_.emplace(process, std::move(descriptor));
  }
}

void ExitWatch::add_to(std::vector<pollfd>& watched) const {
  for (const auto& [process, descriptor] : watched_) watched.push_back({descriptor.get(), POLLIN, 0});
}

bool ExitWatch::take(std::span<const pollfd> polled) {
  return std::erase_if(watched_, [&](const auto& each) {
           const auto result = std::ranges::find(polled, each.second.get(), &pollfd::fd);
           return result != polled.end() && result->revents != 0 && ended_.insert(each.first).second;
         }) != 0;
}

}  // namespace sennit::fabric
