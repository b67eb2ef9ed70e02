#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "night/options.hpp"

namespace sennit::night {

/// Summed over the timed steps: the payload that the host which receives most in that step gets from other hosts.
/// At a switch port's rate, this is the least time that a lock-step job can take. Hosts are numbered from 0.
std::uint64_t busiest_port_bytes(const Options& options, std::span<const int> host_of_rank);
/// One rank's part of that work, which does not grow with the job: the bytes at its host in some steps, and 0 for the
/// others. The greatest of all ranks' numbers for a step is that step's term of the sum.
std::vector<std::uint64_t> share_of_port_bytes(const Options& options, std::span<const int> host_of_rank, int rank);

}  // namespace sennit::night
