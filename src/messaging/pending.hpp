#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "sennit/completion.hpp"
#include "sennit/time.hpp"
#include "transport/peer_table.hpp"

namespace sennit::messaging {

/// One operation that has not completed, for people who want to know why.
struct Pending {
  Operation operation = Operation::send;
  PeerIndex peer{};  ///< The peer that it is with, or `kAnySource` for a receive from anyone.
  Tag tag = 0;
  Tag ignore = 0;
  std::uint64_t size = 0;
  void* context = nullptr;
  bool untagged = false;
  /// Whether this is a message that came before its receive, and no operation of ours. `operation` is then `send`.
  bool unexpected = false;
  Duration age{};              ///< How long ago it was posted or arrived, by the clock given to `Messenger::observe`.
  std::string_view waits_for;  ///< What it is waiting for, as static text such as "no matching receive".
  /// Whether it is sure to complete without another call by the peer's program: it is matched, or a remote access.
  bool is_under_way = false;
};

struct Mechanisms;
std::vector<Pending> list_pending(Mechanisms& mechanisms, std::size_t limit);

}  // namespace sennit::messaging
