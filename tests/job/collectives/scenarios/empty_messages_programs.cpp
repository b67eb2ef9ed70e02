#include <array>
#include <cstdio>
#include <sennit/sennit.hpp>
#include <string>
#include <thread>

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

// Two machines reduce different sizes by a slow operation. All then make an empty exchange.
SENNIT_PROGRAM(exchange_after_disagreement) try {
  sennit::Job job = sennit::Job::join();
  sennit::Group group = job.world().split(0);
  std::vector<int> values(job.rank() < 2 ? 4 : 5);
  const auto slow = sennit::Reduction::of<int>([](int one, int other) {
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    return one + other;
  });
  job.barrier();
  const sennit::Request first = group.async_all_reduce(values, values, slow);
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  std::puts(group.async_exchange({}, {}).wait().status.ok() ? "exchanged" : "refused");
  return job.barrier(), 0;
} catch (const sennit::Error& error) {
  return std::puts(error.what()), 1;
}
