// A job of two. Rank 1 is cut off and started again on another machine. Its first life is still running.
//   rank root DIR | rank first DIR | rank second DIR        The ranks and the script meet through files in DIR.
#include <unistd.h>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <sennit/sennit.hpp>
using namespace sennit;
using namespace std::chrono_literals;

static std::string dir;
static void say(const char* name, const std::string& text = "") {
  std::ofstream(dir + "/.new" + name) << text;
  std::filesystem::rename(dir + "/.new" + name, dir + "/" + name);
}
static std::string await(const char* name) {
  while (!std::filesystem::exists(dir + "/" + name)) usleep(10000);
  std::string text;
  std::ifstream(dir + "/" + name) >> text;
  return text;
}

static int root() {
  Job job = Job::join({.manual = ManualLaunch{0, 2, [](const Address& at) { say("root", at.to_string()); }, "h0"}});
  std::uint64_t cells[2] = {0, 0};  // Whose result this is, and how often rank 1 has reported it.
  MemoryRegion region(job.domain(), cells);
  job.all_gather(region.remote());
  say("running");
  while (job.refresh().empty()) usleep(100000);
  job.all_gather(region.remote());
  std::uint64_t life = 0;
  job.endpoint().async_receive(Peer(1), 1, bytes_of(life)).wait().check();
  if (life != 2 || cells[0] != 2 || cells[1] != 1) return 2;
  life = 0;
  Request late = job.endpoint().async_receive(kAnyPeer, 1, bytes_of(life));
  say("refreshed");
  const std::string first_saw = await("first-done");
  const bool got = late.wait(1s).status.ok();
  printf(
      "after refresh() had named rank 1's second life: cell written by life %lu, counter %lu (should be 2 and 1), %s; "
      "the first life's operations ended as %s\n",
      cells[0], cells[1], got ? "a message of life 1 was received" : "no stale message", first_saw.c_str());
  return got || cells[0] != 2 || cells[1] != 1;
}

static int worker(std::uint64_t life) {
  Job job = Job::join({.manual = ManualLaunch{1, 2, {}, await("root")}});
  const RemoteAddress cells = job.all_gather(RemoteAddress{})[0];
  if (life == 1) await("healed");  // It computes for all that time.
  std::uint64_t before = 0;
  std::string ends;
  const auto note = [&](Request request) { ends += std::string(name(request.wait(15s).status.code())) + ","; };
  note(job.endpoint().async_write(Peer(0), cells, bytes_of(life)));
  note(job.endpoint().async_fetch_add(Peer(0), cells + 8, 1, before));
  note(job.endpoint().async_send(Peer(0), 1, bytes_of(life)));
  if (life == 1) say("first-done", ends);
  return pause();
}

int main(int, char** argv) try {
  alarm(80);
  dir = argv[2];
  const std::string role = argv[1];
  const int status = role == "root" ? root() : worker(role == "first" ? 1 : 2);
  fflush(stdout);
  _exit(status);
} catch (const std::exception& error) {
  printf("%s: %s\n", argv[1], error.what());
  return 2;
}
