// In a message, an entry is its path, its use and its `copies` in decimal, each followed by a zero.
#include "job/recovery/job_folders.hpp"

#include <fmt/core.h>

#include <set>
#include <sstream>

#include "job/checkpoint/disk/format.hpp"

namespace sennit::recovery {

std::vector<JobFolders::Entry> JobFolders::own() const {
  std::vector<Entry> entries;
  for (const auto& [path, name, copies] : ledger_.folders())
    entries.push_back({path, copies, fmt::format("{}/{}", ledger_.team.berth, checkpoint::folder_name_of(name))});
  return entries;
}

std::map<std::string, int> JobFolders::all() const {
  JobFolders both = *this;
  both.hear(own());
  return both.heard_;
}

bool JobFolders::are_named() const { return are_named_ || ledger_.has_begun_work || !all().empty(); }

bool JobFolders::lacks_own_path() const { return paths_differ_ && !has_neighbours_path_ && own().empty(); }

void JobFolders::hear(std::span<const Entry> entries, bool is_from_here) {
  for (const Entry& entry : entries) {
    if (!entry.path.starts_with('/')) continue;
    heard_[entry.path] = std::max(heard_[entry.path], entry.copies);
    if (entry.use.empty()) continue;
    paths_differ_ |= path_by_use_.try_emplace(entry.use, entry.path).first->second != entry.path;
    has_neighbours_path_ |= is_from_here;
  }
}

bool JobFolders::append_to(bootstrap::Message& message, std::size_t most_bytes) const {
  std::vector<Entry> entries = own();
  for (const auto& [path, copies] : heard_) entries.push_back({path, copies});
  for (const Entry& entry : entries) {
    const std::string text = fmt::format("{1}{0}{2}{0}{3}{0}", '\0', entry.path, entry.use, entry.copies);
    if (message.size() + text.size() > most_bytes) return false;
    std::ranges::copy(std::as_bytes(std::span(text)), std::back_inserter(message));
  }
  return true;
}

std::vector<JobFolders::Entry> JobFolders::parse(ConstBytes bytes) {
  std::istringstream text(std::string(reinterpret_cast<const char*>(bytes.data()), bytes.size()));
  std::vector<Entry> entries;
  for (Entry entry; std::getline(text, entry.path, '\0') && std::getline(text, entry.use, '\0') && text >> entry.copies;
       text.ignore())
    entries.push_back(entry);
  return entries;
}

std::string JobFolders::path_at(std::span<const Entry> others, const std::string& path) const {
  const auto paths_for = [](std::span<const Entry> entries, const std::string& use) {
    std::set<std::string> paths;
    for (const Entry& entry : entries) {
      if (entry.use == use) paths.insert(entry.path);
    }
    return paths;
  };
  const std::vector<Entry> ours = own();
  for (const Entry& entry : ours) {
    const std::set<std::string> theirs = paths_for(others, entry.use);
    if (entry.path == path && theirs.size() == 1 && paths_for(ours, entry.use).size() == 1) return *theirs.begin();
  }
  return path;
}

}  // namespace sennit::recovery
