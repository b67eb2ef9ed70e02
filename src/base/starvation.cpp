#include "base/starvation.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>  // With core.h alone, clang cannot link `format_to` against a libfmt that g++ has built.
#include <unistd.h>

#include <array>
#include <charconv>
#include <csignal>
#include <ctime>
#include <memory>
#include <span>
#include <string_view>
#include <utility>

#include "base/file_descriptor.hpp"
#include "base/uncancelable.hpp"

namespace sennit {
namespace {

constexpr std::uint64_t kStopOrKill = 1U << (SIGSTOP - 1) | 1U << (SIGKILL - 1);
constexpr std::size_t kMostStatusBytes = 8 << 10;  // The mask of cores is long on a large machine.

std::uint64_t number_in(std::string_view text, int base = 10) {
  std::uint64_t number = 0;
  std::from_chars(text.begin(), text.end(), number, base);
  return number;
}

/// The rest of `status` after `label`, or nothing.
std::string_view after(std::string_view status, std::string_view label) {
  const std::size_t at = status.find(label);
  return at != std::string_view::npos ? status.substr(at + label.size()) : std::string_view();
}

// A container may see the /proc of another namespace, where the same numbers mean other processes.
bool proc_is_ours() {
  std::array<char, 16> name{};
  return readlink("/proc/self", name.data(), name.size() - 1) > 0 && std::cmp_equal(number_in(name.data()), getpid());
}

using Path = std::array<char, 64>;

std::string_view read_status(pid_t process, std::uint64_t thread, std::span<char> buffer) {
  Path path{};
  fmt::format_to(path.data(), "/proc/{}/task/{}/status", process, thread);
  const FileDescriptor file(open(path.data(), O_RDONLY | O_CLOEXEC));
  const ssize_t size = file ? read(file.get(), buffer.data(), buffer.size()) : 0;
  return {buffer.data(), static_cast<std::size_t>(std::max<ssize_t>(size, 0))};
}

}  // namespace

std::optional<Duration> processor_time_of(pid_t process) {
  if (process <= 0 || process == getpid()) return std::nullopt;
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &time) != 0) return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

std::optional<Runnable> runnable_state(pid_t process, std::uint64_t last_spell) {
  const Uncancelable uncancelable;
  if (process <= 0 || process == getpid() || !proc_is_ours()) return std::nullopt;
  Path path{};
  fmt::format_to(path.data(), "/proc/{}/task", process);
  std::array<char, kMostStatusBytes> buffer;
  const std::unique_ptr<DIR, int (*)(DIR*)> threads(opendir(path.data()), &closedir);
  // The low half of a spell is its thread. The subtraction wraps, which puts the last one at the end.
  const auto turn_of = [&](std::uint64_t spell) { return static_cast<std::uint32_t>(spell - last_spell - 1); };
  std::uint64_t chosen = 0;
  while (const dirent* entry = threads ? readdir(threads.get()) : nullptr) {
    const std::uint64_t thread = number_in(entry->d_name);
    if (thread == 0) continue;
    const std::string_view status = read_status(process, thread, buffer);
    const std::string_view state = after(status, "\nState:\t"), sleeps = after(status, "\nvoluntary_ctxt_switches:\t");
    if (state.starts_with('T') || (number_in(after(status, "\nShdPnd:\t"), 16) & kStopOrKill) != 0) return std::nullopt;
    if (!state.starts_with('R') || sleeps.empty()) continue;
    const std::uint64_t spell = number_in(sleeps) << 32 | thread;
    if (chosen == 0 || spell == last_spell || turn_of(spell) < turn_of(chosen)) chosen = spell;
    if (spell == last_spell) break;
  }
  const std::optional<Duration> used = chosen != 0 ? processor_time_of(process) : std::nullopt;
  return used ? std::optional(Runnable{chosen, *used}) : std::nullopt;
}

}  // namespace sennit
