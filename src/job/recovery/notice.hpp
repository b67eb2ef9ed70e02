// Whether this process has been told that its machine will be taken away.
#pragma once

#include <cstdint>
#include <string_view>

namespace sennit::recovery {

enum class Notice : std::uint8_t {
  none,
  for_process,
  /// `sennit run` has sent it, by `sigqueue`. It counts for all ranks of that launcher, which get theirs one by one.
  for_launcher,
};

/// The number of a signal that can give notice, from a name such as "TERM", "SIGUSR1" or "usr2", or from a number.
/// Throws `Error` for any other.
int notice_signal(std::string_view text);
/// From now on, this signal gives notice in place of whatever it did.
void listen_for_notice(int signal);
/// It is safe in a signal's handler.
void give_notice() noexcept;
Notice notice();

}  // namespace sennit::recovery
