// wide hub PEERS MESSAGES: takes so many messages of 4 KB from each of so many peers, and answers each peer's last.
// wide FIRST COUNT MESSAGES: is COUNT of those peers, each an endpoint of its own. They begin when $FOLDER/go exists.
#include <algorithm>
#include <deque>
#include <fstream>

#include "calls.hpp"

using namespace std::chrono_literals;
constexpr u64 kBytes = 4096;
constexpr auto kPatience = 30s;

u64 resident_bytes() {
  std::ifstream status("/proc/self/status");
  u64 kib = 0;
  for (std::string name; status >> name && !(name == "RssAnon:" && status >> kib);) {
  }
  return kib << 10;
}

struct Library {
  sennit::Fabric fabric;
  sennit::Domain domain{fabric};
  sennit::AddressVector peers{domain};
  sennit::CompletionQueue queue{domain};
};

void be_hub(u64 peers, u64 messages) {
  std::vector<Words> buffers(256, Words(kBytes / 8));
  Words posted(buffers.size()), counts(peers);
  std::vector<Words> takers(peers, Words(messages));  // For each message, the number of the receive that got it.
  u64 receives = 0;
  const u64 before = resident_bytes();
  Library library;
  sennit::Endpoint endpoint(library.domain, library.peers, library.queue);
  const auto receive = [&](Words& buffer) {
    posted[&buffer - buffers.data()] = ++receives;
    endpoint.receive(sennit::kAnyPeer, 1, buffer, {.context = &buffer}).check();
  };
  for (Words& buffer : buffers) receive(buffer);
  note("ready");
  u64 got = 0, answered = 0, wrong = 0, failed = 0, first = 0, last = 0, longest_gap = 0;
  while (answered + failed < peers) {
    const std::optional<sennit::Completion> done = library.queue.next(got ? kPatience : 2 * kPatience);
    if (!done) break;
    failed += !done->status.ok();
    if (done->operation == sennit::Operation::send) {
      answered += done->status.ok();
      continue;
    }
    Words& buffer = *static_cast<Words*>(done->context);
    if (done->status.ok()) {
      const u64 id = buffer[0], peer = (id >> 32) % peers;
      wrong += !holds(buffer.data(), kBytes, id);
      takers[peer].at(std::uint32_t(id) - 1) = posted[&buffer - buffers.data()];
      if (got++ == 0) first = last = now();
      longest_gap = std::max(longest_gap, now() - last), last = now();
      if (++counts[peer] == messages) endpoint.send(library.peers.insert(done->address), 2, {}).check();
    }
    receive(buffer);
  }
  for (const Words& each : takers) wrong += each[0] == 0 || !std::ranges::is_sorted(each);
  note("served", "'got':%lu,'answered':%lu,'wrong':%lu,'failed':%lu,'took':%lu,'longest_gap':%lu,'grown':%lu", got,
       answered, wrong, failed, last - first, longest_gap, resident_bytes() - before);
}

void be_peers(u64 first, u64 count, u64 messages) {
  Library library;
  const sennit::Peer hub = library.peers.insert(*sennit::Address::parse("10.201.0.1:7000"));
  std::deque<sennit::Endpoint> endpoints;
  std::vector<Words> payloads(count * messages, Words(kBytes / 8));
  while (endpoints.size() < count) endpoints.emplace_back(library.domain, library.peers, library.queue);
  note("ready");
  while (access((std::string(getenv("FOLDER")) + "/go").c_str(), F_OK) != 0) usleep(10'000);
  for (u64 i = 0; i < payloads.size(); ++i) {
    fill(payloads[i].data(), kBytes, (first + i % count) << 32 | (i / count + 1));
    endpoints[i % count].send(hub, 1, payloads[i]).check();
  }
  for (sennit::Endpoint& endpoint : endpoints) endpoint.receive(hub, 2, {}).check();
  u64 failed = 0;
  std::string first_failure;
  for (u64 left = payloads.size() + count; left > 0; --left) {
    const sennit::Status status = library.queue.next()->status;
    if (!status.ok() && failed++ == 0) first_failure = sennit::name(status.code());
  }
  note("sent", "'failed':%lu,'code':'%s'", failed, first_failure.c_str());
  pause();  // The hub may still need our acknowledgements.
}

int main(int, char** argv) {
  const u64 count = std::stoul(argv[2]), messages = std::stoul(argv[3]);
  std::string(argv[1]) == "hub" ? be_hub(count, messages) : be_peers(std::stoul(argv[1]), count, messages);
}
