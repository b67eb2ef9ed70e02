// The kernel's table of the link addresses of the machines in its own subnets.
//
// It holds 1,024 by default. When it is full, an entry gives way only after 5 s, and until then the kernel neither
// sends to a further machine nor answers its ARP requests. So a job that is busier than the table is large keeps losing
// machines for 5 s at a time, and only root can mend that. See journal/stock-kernels.md.
#pragma once

#include <fstream>
#include <optional>
#include <span>

#include "base/interface.hpp"

namespace sennit {

inline constexpr std::size_t kDefaultNeighbours = 1024;

/// How many the kernel keeps in this address's family. In a network namespace it does not say.
std::optional<std::size_t> most_neighbours(const Address& own);
/// What root can do about that limit.
std::string remedy_for_neighbours(const Address& own);
/// The IPv4 neighbours to which root has given permanent entries. Those never give way, and need no further room.
std::vector<Address> pinned_neighbours(std::istream&& table = std::ifstream("/proc/thread-self/net/arp"));
/// Throws `Error` if the job has more than `most` other machines in the interface's subnet that need an entry.
void require_room_for_neighbours(const Interface& own, std::span<const Address> job, std::size_t most,
                                 std::span<const Address> pinned = pinned_neighbours());

}  // namespace sennit
