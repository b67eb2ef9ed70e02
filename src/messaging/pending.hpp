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
  PeerIndex peer{};  ///< May be `kAnySource`.
  Tag tag = 0;
  Tag ignore = 0;
  std::uint64_t size = 0;
  void* context = nullptr;
  bool untagged = false;
  /// Not an operation of ours: a message that came before its receive. `operation` is `send`.
  bool unexpected = false;
  Duration age{};              ///< By the clock given to `Messenger::observe`.
  std::string_view waits_for;  ///< Such as "no matching receive". Static text.
};

struct Mechanisms;
std::vector<Pending> list_pending(Mechanisms& mechanisms, std::size_t limit);

}  // namespace sennit::messaging
