#include "bindings/libfabric/mpi/announcements.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <spawn.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <utility>

#include "bindings/libfabric/provider.hpp"

namespace sennit::plugin {
namespace {

pid_t member = 0;  ///< A forked child inherits the exit handler.
Address own_address;

void announce(std::string_view news) {
  if (!announcement().empty()) std::fputs(fmt::format("{}{}\n", announcement(), news).c_str(), stderr);
}

}  // namespace

void announce_endpoint() { announce(""); }

void announce_end_of_job() { announce(" ended"); }

void announce_membership(const Address& own) {
  if (announcement().empty() || std::exchange(member, getpid()) != 0) return;
  own_address = own;
  announce(fmt::format(" joined {}", own.to_string()));
  on_exit([](int status, void*) { announce_exit(status); }, nullptr);
}

void announce_failure(const Address& peer, std::string_view text) {
  announce(fmt::format(" failed {} {}", peer.to_string(), text));
}

// Later exit handlers may take any time to write the program's results. So a shell says it, once our end of its
// standard input has closed.
void announce_exit(int status) {
  int ends[2];
  if (member != getpid() || pipe2(ends, O_CLOEXEC) != 0) return;
  const std::string line = fmt::format("{} exited {} {}", announcement(), own_address.to_string(), status & 0xff);
  const char* const words[] = {"sh", "-c", R"(read -r nothing; printf '%s\n' "$0" >&2)", line.c_str(), nullptr};
  char* const no_variables[] = {nullptr};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, ends[0], STDIN_FILENO);
  posix_spawn(nullptr, "/bin/sh", &actions, nullptr, const_cast<char* const*>(words), no_variables);
  posix_spawn_file_actions_destroy(&actions);
}

}  // namespace sennit::plugin
