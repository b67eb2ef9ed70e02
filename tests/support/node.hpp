// One endpoint with all that it needs, through the public interface alone, and what tests keep doing with one.
#pragma once

#include <functional>
#include <ostream>
#include <vector>

#include "sennit/sennit.hpp"

namespace sennit {

// For GoogleTest's messages.
inline void PrintTo(Errc code, std::ostream* out) { *out << name(code); }
inline void PrintTo(Outcome outcome, std::ostream* out) { *out << explain(outcome); }
inline void PrintTo(Status status, std::ostream* out) { *out << name(status.code()); }

}  // namespace sennit

namespace sennit::test {

/// Long enough for a loaded machine, and for a peer to be given up.
inline constexpr Duration kPatience = std::chrono::seconds(60);

inline constexpr Tag kAnyTag = ~Tag{0};  ///< As `ReceiveOptions::ignore`.

/// Defaults, but with a key and a loopback address that no other test has. Call it before forking.
Settings private_settings(std::string providers);

struct Node {
  /// `prepare` sees the fabric before anything else does.
  explicit Node(const Settings& settings, const EndpointOptions& options = {},
                const std::function<void(Fabric&)>& prepare = {});

  /// The next completion, whatever its status. Throws if none comes.
  Completion next();
  /// The next so many completions, in order. Throws if one is a failure.
  std::vector<Completion> finish(std::size_t count);
  /// Throws unless the operation was accepted, and the next completion is a success.
  Completion finish(Status posted);
  /// The refusal of an operation, or else the status of the next completion.
  Status outcome(Status posted);
  /// Peeks until there is such a message.
  Completion await_message(Peer from, Tag tag, PeekAction action = PeekAction::look, ReceiveOptions options = {});

  Fabric fabric;
  Domain domain;
  AddressVector peers;
  CompletionQueue queue;
  Endpoint endpoint;
};

}  // namespace sennit::test
