// The IP addresses at which the machines of this process's jobs have further adapters.
//
// This is hearsay about machines, and says nothing of any endpoint or incarnation. It only tells the search for a path
// where to send trials, so that two ranks can meet while a first adapter is dead. All endpoints of the process use it.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/interface.hpp"
#include "sennit/address.hpp"

namespace sennit {

using Ip = decltype(Address::ip);

/// For each IP address that names endpoints with several adapters, the machine's other addresses.
using MachineAdapters = std::map<Ip, std::vector<Ip>>;

inline constexpr std::size_t kMostAdapters = 8;

/// Appends those that are not in the list yet, as far as `kMostAdapters` allows.
void add_adapters(std::vector<Ip>& list, std::span<const Ip> more);

/// Replaces what was known of these machines.
void note_adapters(const MachineAdapters& machines);
/// Where the endpoint at this address may have further adapters: at its own port, which it binds on each if it can.
std::vector<Address> likely_adapters(const Address& endpoint);
/// The same by a guess, for a machine of which nothing is known: that its adapters' addresses are as far apart as our
/// `own`, of which the first names us. Only guesses that lie in the subnet of the adapter in question are returned.
std::vector<Address> adapters_numbered_like(std::span<const Interface> own, const Address& endpoint);

}  // namespace sennit
