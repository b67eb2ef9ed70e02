// A process sends to 200 peers until its queue is full. They post their receives only when it has raised a flag in
// their memory, by an atomic. usage: reserve inject|send [PEERS]
#include <sys/resource.h>
#include <unistd.h>

#include <cstdio>
#include <deque>
#include <sennit/sennit.hpp>
using namespace sennit;
using namespace std::chrono_literals;

int main(int count, char** words) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files), files.rlim_cur = files.rlim_max, setrlimit(RLIMIT_NOFILE, &files);
  const bool inject = words[1] == std::string("inject");
  const int others = count > 2 ? atoi(words[2]) : 200;
  Settings settings = Settings::from_environment();
  settings.interface = "127.0.0.1";
  Fabric fabric(settings);
  Domain our_domain(fabric), their_domain(fabric);
  AddressVector our_peers(our_domain), their_peers(their_domain);
  CompletionQueue our_queue(our_domain), their_queue(their_domain);
  Endpoint ours(our_domain, our_peers, our_queue);
  std::deque<Endpoint> theirs;
  for (int i = 0; i <= others; ++i)
    our_peers.insert(theirs.emplace_back(their_domain, their_peers, their_queue).address());
  const Peer idle = Peer(others);  // Nothing has been sent to this one.
  std::uint64_t flag = 0, before = 0;
  const MemoryRegion region(their_domain, bytes_of(flag));

  const std::vector<char> data(inject ? 16384 : 8);
  int accepted = 0;
  for (int peer = 0; peer < others; ++peer) {
    while ((inject ? ours.inject(Peer(peer), 1, data) : ours.send(Peer(peer), 1, data)).ok()) ++accepted;
  }
  Status atomic = Errc::try_again, message = Errc::try_again;
  for (int tries = 0; tries < 120 && (!atomic.ok() || !message.ok()); ++tries) {
    if (!atomic.ok()) atomic = ours.async_fetch_add(Peer(0), region.remote(), 1, before).wait().status;
    if (!message.ok()) message = ours.inject(idle, 1, bytes_of(before));
    (void)our_queue.next(100ms);
  }
  printf("after %d unmatched %ss: an atomic: %s, 8 bytes to an idle peer: %s\n", accepted, words[1],
         name(atomic.code()).data(), name(message.code()).data());
  fflush(stdout);
  _exit(!atomic.ok() || !message.ok());
}
