#include <random>

#include "scenario/parts.hpp"

using namespace scenario;

// send_and_exit BYTES first|warm early|late. Rank 1 sends from a vector, injects, and exits, which destroys the vector.
// The send may be its first message to rank 0 or not, and rank 0 may post the receive for it before or after that.
// That receive may fail, or have the right bytes. The inject must arrive.
namespace send_and_exit {
static std::vector<char> message;

SENNIT_PROGRAM(send_and_exit) {
  const bool warm = std::string(argv[2]) == "warm", early = std::string(argv[3]) == "early";
  Job job = Job::join();
  Endpoint& endpoint = job.endpoint();
  const auto other = Peer(1 - job.rank());
  message.assign(std::atoi(argv[1]), job.rank() == 1 ? 7 : 0);
  if (job.rank() == 1) {
    if (warm) endpoint.async_send(other, 0, ConstBytes()).wait().status.check();
    job.barrier();
    endpoint.send(other, 1, message).check();
    endpoint.inject(other, 2, bytes_of(warm)).check();
    std::exit(0);
  }
  if (warm) endpoint.async_receive(other, 0, Bytes()).wait().status.check();
  if (!early) job.barrier(), usleep(200'000);
  Request receive = endpoint.async_receive(other, 1, message);
  if (early) job.barrier();
  const Status sent = receive.wait().status;
  bool last;
  const Status injected = endpoint.async_receive(other, 2, bytes_of(last)).wait().status;
  const bool garbled = sent.ok() && std::ranges::count(message, 7) != std::ssize(message);
  std::printf("%s: the send %s, and the inject %s\n", garbled || !injected.ok() ? "WRONG" : "right",
              garbled     ? "had freed bytes"
              : sent.ok() ? "arrived"
                          : "failed",
              injected.ok() ? "arrived" : "was lost");
  return 0;
}
}  // namespace send_and_exit

// post_and_exit SEED. Rank 1 posts sends, writes and injects at random, and exits without waiting. That spoils or
// unmaps their memory.
//
// Every inject must arrive, in its place. A send may fail its receive, or have the right bytes. A write may leave any
// of its bytes as they were, but not if the write of its flag, which follows it, has landed.
namespace post_and_exit {
using Data = std::vector<unsigned char>;

enum class Kind { send, inject, write };
struct Step {
  Kind kind;
  Data data;
  MemoryRegion* region = nullptr;
};

constexpr int kSteps = 24;
constexpr unsigned char kUntouched = 200;
static struct Plan {
  std::vector<Step> steps;
  ~Plan() {
    for (Step& step : steps) explicit_bzero(step.data.data(), step.data.size());
  }
} plan;

SENNIT_PROGRAM(post_and_exit) {
  std::mt19937 random(std::atoi(argv[1]));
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
  if (random() % 4 != 0) {
    (exits ? endpoint.async_send(Peer(0), 0, Bytes()) : endpoint.async_receive(Peer(1), 0, Bytes()))
        .wait()
        .status.check();
  }
  const bool receives_late = random() % 2;
  const unsigned stay_us = random() % (1 << random() % 15);
  job.barrier();

  if (exits) {
    for (int index = 0; index < kSteps; ++index, ++flag.offset) {
      const Step& step = plan.steps[index];
      if (step.kind == Kind::send) endpoint.send(Peer(0), 1, step.data).check();
      if (step.kind == Kind::inject) endpoint.inject(Peer(0), 1, step.data).check();
      if (step.kind != Kind::write) continue;
      endpoint.write(Peer(0), targets[index], step.data).check();
      endpoint.write(Peer(0), flag, Data{1}, {.copy = true}).check();
    }
    usleep(stay_us);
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
  return 0;
}
}  // namespace post_and_exit

// fence_after_exit CASE. Rank 1 injects a message and exits, with a handler that sleeps. Once it refuses reads,
// rank 0 writes to it, sends a fenced message and another, and only then receives the inject.
//
// fence       the fence is posted with the write
// late_fence  it is posted when the write has been answered
// killed      the same; rank 1 is then killed, and rank 0 must learn of that although it only posts
namespace fence_after_exit {
static const std::uint64_t seven = 7;
static std::uint64_t data, message;

SENNIT_PROGRAM(fence_after_exit) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string kind = argv[1];
  Job& job = *new Job(Job::join());
  const auto other = Peer(1 - job.rank());
  auto& domain = *new Domain(*new Fabric);
  auto& peers = *new AddressVector(domain);
  auto& endpoint = *new Endpoint(domain, peers, *new CompletionQueue(domain));
  for (const Address& address : job.all_gather(endpoint.address())) peers.insert(address);
  const RemoteAddress remote = job.all_gather((new MemoryRegion(domain, bytes_of(data)))->remote())[1];
  const pid_t exiting = job.all_gather(getpid())[1];
  if (job.rank() == 1) {
    endpoint.inject(other, 2, bytes_of(seven)).check();
    return std::atexit([] { sleep(15); });
  }
  while (endpoint.async_read(other, remote, bytes_of(data)).wait().status.ok()) usleep(10'000);
  Request write = endpoint.async_write(other, remote, bytes_of(seven));
  if (kind != "fence") write.wait();
  verdict(endpoint.async_send(other, 1, bytes_of(seven), {.fence = true}).wait(5s).status == Errc::canceled,
          "the fence");
  const Completion received = endpoint.async_receive(other, 2, bytes_of(message)).wait(5s);
  verdict(received.status.ok() && message == 7, received.describe().c_str());
  verdict(endpoint.inject(other, 1, bytes_of(seven)) == Errc::canceled, "what follows the fence");
  if (kind != "killed") return 0;
  kill(exiting, SIGKILL);
  Status status = Errc::canceled;
  for (int i = 0; i < 150 && status == Errc::canceled; ++i, usleep(100'000))
    status = endpoint.async_write(other, remote, bytes_of(seven)).wait().status;
  verdict(is_peer_failure(status.code()), "the news of the death");
  return 0;
}
}  // namespace fence_after_exit
