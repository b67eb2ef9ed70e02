// The library's log: whole lines on stderr, as many as `Settings::log` asks for.
#pragma once

#include <fmt/core.h>

#include <string_view>

#include "sennit/settings.hpp"

namespace sennit {

/// Drops the line if the stream takes no output, as a held terminal or a full pipe: a job must not wait for its reader.
void write_to_stderr(std::string_view line) noexcept;

class Log {
 public:
  explicit Log(const Settings& settings) : threshold_(settings.log) {}

  bool shows(LogLevel level) const { return level <= threshold_; }

  template <class... Arguments>
  void write(LogLevel level, fmt::format_string<Arguments...> format, Arguments&&... arguments) const noexcept {
    if (shows(level)) write_line(format, fmt::make_format_args(arguments...));
  }

 private:
  static void write_line(fmt::string_view format, fmt::format_args arguments) noexcept;

  LogLevel threshold_;
};

}  // namespace sennit
