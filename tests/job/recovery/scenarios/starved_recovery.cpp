// starved_recovery fed|starved|late. A job without `survive` loses its last rank in each of 200 rounds. With `starved`,
// the N-th allocation of rank 1's `recover` fails in round N, and it calls again. `late` has 40 rounds, and counts only
// the allocations that come once the job has its new endpoint.
#include "fabric/objects/access.hpp"
#include "scenario/parts.hpp"

using namespace scenario;

static thread_local long allocations_left = 0;
static bool is_late = false;
static thread_local std::function<bool()> counts;

void* operator new(std::size_t size) {
  void* memory = allocations_left != 0 && counts() && --allocations_left == 0 ? nullptr : std::malloc(size);
  return memory != nullptr ? memory : throw std::bad_alloc();
}

static Recovery recover(Job& job, long allocations) {
  const auto& endpoint = fabric::Access::state(job.endpoint());
  counts = [&endpoint, old = endpoint.get()] { return !is_late || endpoint.get() != old; };
  allocations_left = allocations;
  for (int tries = 0;; ++tries) {
    try {
      Recovery recovery = job.recover();
      allocations_left = 0;
      return recovery;
    } catch (const std::bad_alloc&) {
      continue;
    } catch (const Error& error) {
      allocations_left = 0;
      if (error.code() != Errc::out_of_resources || tries > 2) throw;
    }
  }
}

int main(int, char** arguments) try {
  setlinebuf(stdout);
  const bool is_starved = arguments[1] != std::string("fed");
  is_late = arguments[1] == std::string("late");
  Job job = Job::join();
  Checkpoint checkpoint(job);
  int round = 0, errors = 0;
  std::size_t lost = 0, fresh = 0;
  const NamedBuffers state{{"round", round}};
  for (bool is_armed = false, expects_news = false;;) {
    try {
      const int saved = round;
      std::ignore = checkpoint.restore(state);
      if (job.world().all_reduce(1) != 3) puts("WRONG size");
      if (std::exchange(expects_news, false) && (lost != 1 || fresh != 1 || round != saved))
        printf("WRONG: in round %d, rank %d was told of %zu lost and %zu new\n", saved, job.rank(), lost, fresh);
      lost = fresh = errors = 0;
      if (round == (is_late ? 40 : 200)) return job.world().barrier(), 0;
      ++round;
      checkpoint.save(state);
      is_armed = expects_news = true;
      job.world().barrier();
      if (job.rank() == 2) usleep(3000), raise(SIGKILL);
      job.world().barrier();
    } catch (const PeerFailed&) {  // NOLINT(bugprone-empty-catch): it recovers below.
    } catch (const Error& error) {
      printf("round %d, rank %d: %s\n", round, job.rank(), error.what());
      if (++errors == 100) throw;
    }
    const Recovery recovery = recover(job, std::exchange(is_armed, false) && is_starved && job.rank() == 1 ? round : 0);
    lost += recovery.lost.size();
    fresh += recovery.replacements.size();
  }
} catch (const std::exception& error) {
  printf("error: %s\n", error.what());
  kill(getppid(), SIGTERM);  // A restart would only find the checkpoint lost.
  return 1;
}
