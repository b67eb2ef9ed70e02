// rank RANK stays|crashes|restarts DIR      Each message bears the rank that it is for, and its tag is the sender's.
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
static std::string await(const std::string& name) {
  while (!std::filesystem::exists(dir + "/" + name)) usleep(10000);
  std::string text;
  std::ifstream(dir + "/" + name) >> text;
  return text;
}

int main(int, char** argv) try {
  alarm(80);
  setlinebuf(stdout);
  const int rank = std::stoi(argv[1]);
  const std::string role = argv[2];
  dir = argv[3];
  bool failed = false;
  Job job =
      Job::join({.manual = rank == 0 ? ManualLaunch{0, 4, [](const Address& at) { say("root", at.to_string()); }, "h0"}
                                     : ManualLaunch{rank, 4, {}, await("root")}});
  say(role + argv[1]);
  if (role == "crashes") {
    for (const char* other : {"stays0", "crashes1", "crashes2", "stays3"}) await(other);
    raise(SIGKILL);
  }
  await("restarts1");
  if (rank == 0) {  // It has not heard of the restarts yet.
    const int two = 2;
    for (int attempt = 0; attempt < 3; ++attempt) {
      (void)job.endpoint().inject(Peer(2), 99, bytes_of(two));
      usleep(300'000);
    }
    say("posted");
  }
  await("posted");
  if (rank == 1 && job.endpoint().async_peek(kAnyPeer, 99).wait(1s).status.ok())
    printf("rank 1 got a message that was for rank 2\n"), failed = true;
  say(std::string("looked") + argv[1]);
  await("looked1");
  job.refresh();
  int meant_for = -1;
  job.world().barrier();
  for (int from = 0; from < 4; ++from) {
    for (int to = 0; from == rank && to < 4; ++to) {
      if (to != rank) job.endpoint().async_send(Peer(to), from, bytes_of(to)).wait(15s).status.check();
    }
    if (from == rank) continue;
    job.endpoint().async_receive(Peer(from), from, bytes_of(meant_for)).wait(15s).status.check();
    if (meant_for != rank) throw std::runtime_error("it got another rank's message");
  }
  job.world().barrier();
  return failed;
} catch (const std::exception& error) {
  printf("rank %s: %s\n", argv[1], error.what());
  return 1;
}
