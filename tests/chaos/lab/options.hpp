#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "chaos/record/layout.hpp"

namespace sennit::chaos {

struct LabOptions {
  std::uint64_t seed = 1;
  int hosts = 4;
  int per_host = 2;
  int rails = 1;  ///< Adapters of each host.
  int faults = 16;
  int bystanders = 0;               ///< Further addresses that each worker inserts, and never contacts.
  std::vector<std::string> kinds;   ///< Empty: all.
  std::vector<std::string> script;  ///< Faults as WORKER:KIND:WAIT:LENGTH, in place of those that the seed draws.
  double gap_seconds = 8;           ///< The mean time for which a worker is left alone between faults.
  double seconds = 0;               ///< The least length of the run.
  std::size_t operations = 0;       ///< The run goes on until an incarnation has posted so many.
  double late_start_seconds = 0;    ///< The first worker computes for so long before it posts anything.
  double loss_percent = 0.3;
  double rate = 0;
  bool no_network_faults = false;
  bool lose_host = false;
  bool keep = false;
  std::size_t largest = kDefaultHugePayload;  ///< Bytes in one operation.
  int delay_us = 0;                           ///< Each way, for every packet.
  std::vector<std::string> bindings;  ///< The workers take these in turn. Empty: C++ alone, with its untagged messages.
  std::string folder, worker, profile = "wire", workload = "operations";

  int workers() const { return hosts * per_host; }
  /// With faults each worker has a second rank, on the next host, to restart at a new address.
  int ranks_each() const { return faults > 0 && workload == "operations" ? 2 : 1; }
  int host_of(int rank) const { return (rank / ranks_each() / per_host + rank % ranks_each()) % hosts; }
};

}  // namespace sennit::chaos
