// A job of two, whose rank 1 has three lives. Rank 0 never hears of the second, which is still running at the end.
//   rank root|first|second|third DIR        The ranks and the script meet through files in DIR.
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <sennit/sennit.hpp>

using namespace sennit;
using namespace std::chrono_literals;

static std::string dir;
static void say(const std::string& name, const std::string& text = "") {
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
  std::uint64_t cell = 0;
  MemoryRegion region(job.domain(), bytes_of(cell));
  say("key", std::to_string(std::uint64_t(region.key())));
  await("third");
  if (job.refresh().empty()) return 2;
  say("refreshed");
  const std::string ends = await("second-done");
  printf("the second life's write and refresh ended as %s, and the cell holds %lu\n", ends.c_str(), cell);
  fflush(stdout);
  _exit(cell != 0 || ends != "written_off,written_off");
}

static int worker(const std::string& life) {
  Job job = Job::join({.manual = ManualLaunch{1, 2, {}, await("root")}});
  const RegionKey key{std::stoull(await("key"))};
  if (life == "first") raise(SIGKILL);
  say(life);
  if (life == "third") return pause();
  await("healed");
  const std::uint64_t two = 2;
  std::string ends(name(job.endpoint().async_write(Peer(0), {key}, bytes_of(two)).wait(15s).status.code()));
  try {
    job.refresh();
    ends += ",ok";
  } catch (const Error& error) {
    ends += "," + std::string(name(error.code()));
  }
  say("second-done", ends);
  return pause();
}

int main(int, char** argv) try {
  alarm(80);
  dir = argv[2];
  const std::string role = argv[1];
  return role == "root" ? root() : worker(role);
} catch (const std::exception& error) {
  printf("%s: %s\n", argv[1], error.what());
  return 2;
}
