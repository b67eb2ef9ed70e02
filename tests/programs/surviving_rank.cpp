// One rank of a job that survives failures. In the first epoch the ranks listed in VICTIMS take the signal SIGNAL, and
// the others wait for a live rank that never sends. It prints "ok RANK of SIZE" if all then goes as it should.
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <sennit/sennit.hpp>

#include "rank_support.hpp"

using namespace sennit;
using namespace sennit::test;
using namespace std::chrono_literals;

namespace {

constexpr Tag kTag = 7;

bool is_victim(int rank) {
  const char* list = std::getenv("VICTIMS");
  return list != nullptr && fmt::format(" {} ", list).find(fmt::format(" {} ", rank)) != std::string::npos;
}

Peer next_of(Job& job) { return Peer((job.rank() + 1) % job.size()); }

void give_up_next(Job& job) {
  job.endpoint().receive(next_of(job), kTag + 1, {}).check();
  job.endpoint().give_up(next_of(job));
}

/// Leaves a message with the next rank that a later epoch must not see, and then waits for ever.
void first_epoch(Job& job) {
  const std::uint32_t epoch = job.epoch();
  if (std::getenv("NESTS") != nullptr) job.queue().next()->check();
  job.endpoint().inject(next_of(job), kTag, bytes_of(epoch)).check();
  job.barrier();
  if (job.rank() == 0) fmt::print(stderr, "joined\n");
  if (is_victim(job.rank())) {
    fmt::print(stderr, "victim {}\n", getpid());
    std::raise(number_in("SIGNAL", SIGKILL));
  }
  if (job.rank() == number_in("GIVES_UP", -1)) {
    give_up_next(job);
    job.queue().next()->check();
  }
  if (job.rank() % 2 == 0) job.endpoint().receive(Peer(job.rank()), kTag + 1, {}).check();
  const Completion ended = *job.queue().next();
  require(ended.status == Errc::revoked, "why the wait ended");
  fmt::print(stderr, "{}\n", ended.describe());
  ended.check();
}

void later_epoch(Job& job) {
  if (std::getenv("UNEQUAL_SIZES") != nullptr) job.all_gather_bytes(std::vector<std::byte>(job.rank()));
  std::uint32_t got = 0;
  const std::uint32_t epoch = job.epoch();
  require(!job.queue().next(0s), "the queue was not emptied");
  job.endpoint().receive(kAnyPeer, kTag, bytes_of(got)).check();
  job.endpoint().send(next_of(job), kTag, bytes_of(epoch)).check();
  for (int i = 0; i < 2; ++i) job.queue().next()->check();
  require(got == epoch, "a message of another epoch");
  require(job.world().all_reduce(job.rank()) == job.size() * (job.size() - 1) / 2, "the sum of the ranks");
}

/// The other ranks never enter this barrier.
void recover_amid_a_barrier(Job& job) try {
  job.barrier([&] { job.recover(); });
} catch (const Error& error) {
  fmt::print(stderr, "{}\n", error.what());
  job.recover();
}

}  // namespace

int main() try {
  Job job = Job::join({.timeout = std::chrono::seconds(number_in("JOIN_SECONDS", 60)), .survive = true});
  if (job.rank() == number_in("NESTS", -1)) recover_amid_a_barrier(job);
  const int timeout = number_in("WAIT_SECONDS", -1);
  while (true) {
    try {
      job.epoch() == 0 ? first_epoch(job) : later_epoch(job);
      job.finish();
      break;
    } catch (const PeerFailed&) {
      const Recovery recovery =
          job.recover({.wait_for_replacements = timeout < 0 ? kForever : std::chrono::seconds(timeout)});
      fmt::print(stderr, "lost [{}] new [{}]\n", fmt::join(recovery.lost, " "), fmt::join(recovery.replacements, " "));
    }
  }
  if (std::getenv("ABANDONS_AFTER_FINISH") != nullptr) {
    give_up_next(job);
    job.abandon();
  }
  fmt::print("ok {} of {}\n", job.rank(), job.size());
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 3;
}
