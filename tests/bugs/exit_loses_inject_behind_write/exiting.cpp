// exiting SEED [MILLISECONDS [fork]]. Rank 1 posts sends, writes and injects at random, and exits without waiting. That
// spoils or unmaps their memory, and a handler then takes so long. Further ranks only stand by, as relays.
//
// Every inject must arrive, in its place. A send may fail its receive, or have the right bytes. A write may leave any
// of its bytes as they were, but not if the write of its flag, which follows it, has landed.
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <random>
#include <sennit/sennit.hpp>

using namespace sennit;
using Data = std::vector<unsigned char>;

enum class Kind { send, inject, write };
struct Step {
  Kind kind;
  Data data;
  MemoryRegion* region = nullptr;
};

constexpr int kSteps = 24;
constexpr unsigned char kUntouched = 200;
static int handler_ms;

static struct Slow {
  ~Slow() { usleep(handler_ms * 1000); }
} slow;
static struct Plan {
  std::vector<Step> steps;
  ~Plan() {
    for (Step& step : steps) explicit_bzero(step.data.data(), step.data.size());
  }
} plan;

int main(int count, char** arguments) {
  std::mt19937 random(std::atoi(arguments[1]));
  Job& job = *new Job(Job::join());
  Endpoint& endpoint = job.endpoint();
  const bool exits = job.rank() == 1;
  for (int index = 0; index < kSteps; ++index) {
    const Kind kind = index == kSteps - 1 ? Kind::inject : Kind(random() % 3);
    const std::size_t size = 1 + random() % (std::size_t{8} << random() % (kind == Kind::inject ? 9 : 19));
    plan.steps.push_back({kind, Data(size, exits ? index + 1 : kUntouched)});
  }
  Data& flags = *new Data(kSteps);
  const MemoryRegion& flag_region = *new MemoryRegion(job.domain(), flags);
  RemoteAddress flag = job.all_gather(flag_region.remote())[0];
  std::vector<RemoteAddress> targets;
  for (Step& step : plan.steps) {
    if (job.rank() == 0) step.region = new MemoryRegion(job.domain(), step.data);
    targets.push_back(job.all_gather(step.region ? step.region->remote() : RemoteAddress{})[0]);
  }
  if (random() % 4 != 0 && job.rank() < 2) {
    (exits ? endpoint.async_send(Peer(0), 0, Bytes()) : endpoint.async_receive(Peer(1), 0, Bytes()))
        .wait()
        .status.check();
  }
  const bool receives_late = random() % 2;
  const unsigned stay_us = random() % (1 << random() % 15);
  job.barrier();
  if (job.rank() > 1) return endpoint.async_receive(Peer(0), 0, Bytes()).wait(), 0;

  if (exits) {
    for (int index = 0; index < kSteps; ++index, ++flag.offset) {
      const Step& step = plan.steps[index];
      if (step.kind == Kind::send) endpoint.send(Peer(0), 1, step.data).check();
      if (step.kind == Kind::inject) endpoint.inject(Peer(0), 1, step.data).check();
      if (step.kind != Kind::write) continue;
      endpoint.write(Peer(0), targets[index], step.data).check();
      endpoint.write(Peer(0), flag, Data{1}, {.copy = true}).check();
    }
    if (count > 3 && fork() == 0) std::exit(0);
    if (count > 3) wait(nullptr);
    usleep(stay_us);
    if (count > 2) handler_ms = std::atoi(arguments[2]);
    return 0;
  }

  if (receives_late) usleep(50'000);
  std::vector<Request> receives;
  for (Step& step : plan.steps)
    receives.push_back(step.kind == Kind::write ? Request() : endpoint.async_receive(Peer(1), 1, step.data));
  (void)wait_all(receives);
  endpoint.async_receive(Peer(1), 2, Bytes()).wait();  // It fails when rank 1 has gone.
  int failed = 0, unfinished = 0, wrong = 0;
  for (int index = 0; index < kSteps; ++index) {
    const Step& step = plan.steps[index];
    delete step.region;
    const auto landed = std::ranges::count(step.data, index + 1);
    const bool whole = landed == std::ssize(step.data);
    const Completion received = receives[index].wait();
    const char* fault = nullptr;
    if (step.kind == Kind::write) {
      unfinished += !whole;
      if (landed + std::ranges::count(step.data, kUntouched) != std::ssize(step.data))
        fault = "a write has other bytes";
      if (flags[index] && !whole) fault = "an unfinished write has its flag";
    } else if (received.status.ok()) {
      if (!whole || received.size != step.data.size()) fault = "a message has other bytes";
    } else if (++failed; step.kind == Kind::inject) {
      fault = "an inject was lost";
    }
    if (fault) ++wrong, std::printf("WRONG: step %d, of %zu bytes: %s\n", index, step.data.size(), fault);
  }
  if (wrong == 0) std::printf("right: %d receives failed, and %d writes are unfinished\n", failed, unfinished);
}
