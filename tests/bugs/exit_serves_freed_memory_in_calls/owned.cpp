// owned EXIT REGION. Rank 1 exits with a region from `allocate` open, and its last handler takes a second. Meanwhile
// rank 0 reads and writes the region.
//
// EXIT    waits      the main thread exits, and the handler waits in the library
//         libc       a thread that has never called the library has the C library exit
// REGION  destroyed  a static object holds the region, and is destroyed before the handler runs
//         kept       the region is never destroyed
#include <err.h>

#include <algorithm>
#include <cstdio>
#include <sennit/sennit.hpp>
#include <thread>

using namespace sennit;
using namespace std::chrono_literals;

constexpr std::size_t kWords = 8;
constexpr Tag kNeverSent = 99;

static Job* job;
static bool waits;

static void handle_exit() {
  if (job->rank() == 0) return;
  if (waits) return (void)job->endpoint().async_receive(Peer(0), kNeverSent, Bytes()).wait(1s);
  std::this_thread::sleep_for(1s);
}

static void access_during_exit(RemoteAddress remote, bool is_destroyed) {
  Endpoint& endpoint = job->endpoint();
  Request watch = endpoint.async_receive(Peer(1), kNeverSent, Bytes());
  std::this_thread::sleep_for(400ms);
  const bool was_alive = !watch.test();
  std::vector<std::uint64_t> words(kWords);
  const bool read = endpoint.async_read(Peer(1), remote, words).wait().status.ok();
  const bool written = endpoint.async_write(Peer(1), remote, words).wait().status.ok();
  const bool right = was_alive && (is_destroyed ? !read && !written : !read || std::ranges::count(words, 42) == kWords);
  std::printf("%s: a read %s, and a write %s\n", right ? "right" : "WRONG", read ? "succeeded" : "failed",
              written ? "succeeded" : "failed");
}

int main(int, char** arguments) {
  waits = std::string_view(arguments[1]) == "waits";
  const bool is_destroyed = std::string_view(arguments[2]) == "destroyed";
  if (waits) std::atexit(handle_exit);
  job = new Job(Job::join());
  auto* region = new MemoryRegion(job->domain().allocate(kWords * sizeof(std::uint64_t)));
  if (!waits) std::atexit(handle_exit);  // It then runs before the library's own handlers.
  static const std::unique_ptr<MemoryRegion> holder(is_destroyed ? region : nullptr);
  std::ranges::fill(region->as<std::uint64_t>(), 42);

  const RemoteAddress remote = job->all_gather(region->remote())[1];
  job->barrier();
  if (job->rank() == 0) {
    access_during_exit(remote, is_destroyed);
  } else if (!waits) {
    std::thread([] { errx(0, "leaving"); }).join();
  }
}
