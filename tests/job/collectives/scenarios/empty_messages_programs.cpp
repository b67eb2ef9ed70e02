#include <array>
#include <cstdio>
#include <sennit/sennit.hpp>
#include <string>

#include "scenario/parts.hpp"

// Rank 0 sends 0 and then 3 bytes. Rank 1 expects the given number, and then the rest.
SENNIT_PROGRAM(empty_exchange) {
  sennit::Job job = sennit::Job::join();
  std::array<std::byte, 3> values{};
  const sennit::Bytes all(values);
  const std::size_t first = std::stoul(argv[1]);
  const std::array<sennit::Outgoing, 2> sends{{{1, all.first(0)}, {1, all}}};
  const std::array<sennit::Incoming, 2> receives{{{0, all.first(first)}, {0, all.subspan(first)}}};
  try {
    job.rank() == 0 ? job.world().exchange(sends, {}) : job.world().exchange({}, receives);
    std::puts("exchanged");
  } catch (const sennit::Error& error) {
    std::puts(error.code() == sennit::Errc::invalid_argument ? "refused" : error.what());
  }
  return 0;
}
