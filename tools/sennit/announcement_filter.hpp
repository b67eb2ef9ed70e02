#pragma once

#include <cstdio>
#include <functional>
#include <string>
#include <string_view>

namespace sennit::tool {

/// Passes a launcher's standard error on to ours, but takes out the lines that `write_announcement` has written.
class AnnouncementFilter {
 public:
  using Reader = std::function<void(std::string_view)>;

  /// `on_news` gets what follows the prefix in each announcement, and `on_line` gets every line.
  AnnouncementFilter(std::string_view prefix, Reader on_news, Reader on_line = {})
      : prefix_(prefix), on_news_(std::move(on_news)), on_line_(std::move(on_line)) {}

  void add(std::string_view text) {
    pending_ += text;
    for (std::size_t end = 0; (end = pending_.find('\n')) != std::string::npos;) pass(end + 1);
  }
  /// Passes an unfinished line on.
  void flush() { pass(pending_.size()); }

 private:
  void pass(std::size_t size) {
    std::string_view line(pending_.data(), size);
    if (on_line_) on_line_(line);
    if (const std::size_t at = line.find(prefix_); at != std::string_view::npos) {
      const std::string_view news = line.substr(line.rfind(prefix_) + prefix_.size());
      if (const std::size_t end = news.rfind(" ."); end != std::string_view::npos) on_news_(news.substr(0, end));
      // What stands before it is the label of --tag-output or -prepend-rank, or else another rank's unfinished line.
      line = line.substr(0, at);
      if (line.ends_with("<stderr>:") || line.ends_with("<stderr>: ") ||
          (line.starts_with('[') && line.find("] ") + 2 == at))
        line = "";
    }
    std::fwrite(line.data(), 1, line.size(), stderr);
    pending_.erase(0, size);
  }

  std::string_view prefix_;
  Reader on_news_, on_line_;
  std::string pending_;
};

}  // namespace sennit::tool
