#include "mpirun/relay.hpp"

#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <sstream>
#include <string>

namespace sennit::tool {
namespace {

constexpr int kUnfinishedLineMs = 100;
/// How long mpirun gets, once the job is over, to write the ranks' last output and to end by itself.
constexpr int kLastOutputMs = 2000;

/// Follows the announcements to see when the job is over. It knows ranks by their addresses.
class Roster {
 public:
  void take(std::string_view news) {
    std::istringstream words{std::string(news)};
    std::string event, address, text;
    words >> event >> address;
    is_ended_ |= event == "ended";
    if (event == "joined") {
      running_.insert(address);
      return;
    }
    running_.erase(address);
    if (event == "exited") words >> statuses_[address];
    if (event == "failed" && failed_.insert(address).second && std::getline(words, text))
      fmt::print(stderr, "sennit:{}\n", text);
  }

  std::optional<int> status() const {
    if (is_ended_) return 1;
    if (failed_.empty() || !running_.empty()) return std::nullopt;
    std::optional<int> highest;
    for (const auto& [address, each] : statuses_) {
      if (!failed_.contains(address)) highest = std::max(highest.value_or(0), each);
    }
    return highest.value_or(1);
  }

 private:
  std::set<std::string> running_, failed_;
  std::map<std::string, int> statuses_;
  bool is_ended_ = false;
};

class AnnouncementFilter {
 public:
  void add(std::string_view text) {
    pending_ += text;
    for (std::size_t end = 0; (end = pending_.find('\n')) != std::string::npos;) pass(end + 1);
  }
  void flush() { pass(pending_.size()); }
  bool holds_text() const { return !pending_.empty(); }
  bool announced() const { return announced_; }
  const Roster& roster() const { return roster_; }

 private:
  void pass(std::size_t size) {
    std::string_view line(pending_.data(), size);
    if (const std::size_t at = line.find(kAnnouncement); at != std::string_view::npos) {
      announced_ = true;
      roster_.take(line.substr(at + std::string_view(kAnnouncement).size()));
      // What stands before it is the label of --tag-output or -prepend-rank, or else another rank's unfinished line.
      line = line.substr(0, at);
      if (line.ends_with("<stderr>:") || line.ends_with("<stderr>: ") ||
          (line.starts_with('[') && line.find("] ") + 2 == at))
        line = "";
    }
    std::fwrite(line.data(), 1, line.size(), stderr);
    pending_.erase(0, size);
  }

  std::string pending_;
  bool announced_ = false;
  Roster roster_;
};

/// If it is not, mpirun may be holding output for a slow reader.
bool is_output_drained() {
  pollfd output{STDOUT_FILENO, POLLOUT, 0};
  return poll(&output, 1, 0) != 0;
}

}  // namespace

Relayed relay(const FileDescriptor& errors) {
  AnnouncementFilter filter;
  for (std::array<char, 4096> chunk{};;) {
    const std::optional<int> status = filter.holds_text() ? std::nullopt : filter.roster().status();
    pollfd readable{errors.get(), POLLIN, 0};
    const int ready = poll(&readable, 1, filter.holds_text() ? kUnfinishedLineMs : status ? kLastOutputMs : -1);
    if (ready == 0 && status && is_output_drained()) return {true, status, true};
    if (ready == 0) filter.flush();
    if (ready <= 0) continue;
    const ssize_t size = read(errors.get(), chunk.data(), chunk.size());
    if (size <= 0) break;
    filter.add({chunk.data(), static_cast<std::size_t>(size)});
  }
  filter.flush();
  return {filter.announced(), filter.roster().status()};
}

}  // namespace sennit::tool
