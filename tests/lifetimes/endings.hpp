// What can end the state that an endpoint holds about a peer. journal/lifetimes.md crosses these with the holders.
#pragma once

#include <array>
#include <chrono>
#include <string>

namespace sennit::test {

enum class Ending {
  failure,  ///< The peer is silent until the holder gives it up, and then comes back as the same incarnation.
  restart,  ///< The peer crashes, and a new incarnation takes its address.
  epoch,    ///< Both begin a new epoch.
  fork,     ///< The holder forks a child. This must end nothing.
  close,    ///< The peer closes, and a new incarnation takes its address.
  suspend,  ///< The holder stands still until the peer has given it up.
};

inline std::string name_of(Ending ending) {
  return std::array{"Failure", "Restart", "Epoch", "Fork", "Close", "Suspend"}[static_cast<int>(ending)];
}

/// Short, since tests wait for it, and yet long enough for a loaded machine.
inline constexpr std::chrono::seconds kPeerTimeout{4};

}  // namespace sennit::test
