#pragma once

#include <cstdint>
#include <span>

#include "night/options.hpp"

namespace sennit::night {

/// Summed over the timed steps: the payload that the host which receives most in that step gets from other hosts.
/// At a switch port's rate, this is the least time that a lock-step job can take. Hosts are numbered from 0.
std::uint64_t busiest_port_bytes(const Options& options, std::span<const int> host_of_rank);

}  // namespace sennit::night
