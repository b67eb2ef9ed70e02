#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/interface.hpp"
#include "paths/directory.hpp"
#include "wire/packet.hpp"

namespace sennit::paths {

struct Options {
  std::vector<Address> adapters;  ///< The addresses of our own adapters. The first is the endpoint's address.
  /// The same as the kernel has them, or nothing. Where nobody has named a peer's adapters, they are guessed from
  /// these.
  std::vector<Interface> interfaces{};
  std::size_t flows = 1;
  bool ecn = false, offload = false;  ///< As in `ProviderLimits`.
  const Directory* directory = nullptr;
  bool detours = false;        ///< Whether we send through relays, and serve as one. It needs the directory.
  std::size_t relay_rate = 0;  ///< The most packets a second that we forward.
  Duration deadline{};  ///< The silence after which a peer is given up. An echo that is older than this proves nothing.
  std::uint64_t seed = 0;
  /// Opens the memory in which this machine's processes share what they know of paths. See `MachineNotes`.
  std::function<std::span<std::uint64_t>()> open_shared_notes{};

  const Address& own() const { return adapters.front(); }
  Duration::rep job_size() const {
    return directory != nullptr ? static_cast<Duration::rep>(directory->job_size()) : 0;
  }
};

/// The gap between one machine's trials towards a silent peer, for each process of the job. Relays keep ten times as
/// much for each relay. So a silent machine is sent about a hundred trials a second.
inline constexpr Duration kTrialGapPerProcess = std::chrono::milliseconds(1);

/// Whether something was sent at or after `limit`, allowing for `sent` having been rounded down to a tick.
inline bool not_before(Time sent, Time limit) { return sent + wire::kTick > limit; }

}  // namespace sennit::paths
