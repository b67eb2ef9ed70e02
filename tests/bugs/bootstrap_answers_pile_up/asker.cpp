// A holder of the key sends the launcher's bootstrap server requests that it must refuse, and takes the refusals only
// in the mode `reads`. It has them sent to itself (`deaf`), to `many` endpoints of its own, or to `absent` ones.
#include <sennit/sennit.hpp>

#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <string>

using namespace sennit;
using namespace std::chrono_literals;

struct [[gnu::packed]] Question {  // bootstrap::Request, with members of a job of another size.
  std::uint8_t version = 4, kind = 0;
  std::uint32_t epoch = 0;
  std::uint64_t job = 0, name = 0xb495cf1171d8bd46;  // `hash_of_name("flood")`
  std::uint8_t reply_to[18]{}, adapters = 0;
  struct [[gnu::packed]] {
    std::uint32_t rank = 0, job_size = 99;
    std::array<std::uint8_t, 16> ip;
    std::uint16_t port, control_port, monitor_port = 0, joining_port, unused[4]{};
  } members[64];
};

long launcher_megabytes() {
  long size = 0, resident = 0;
  std::ifstream("/proc/" + std::to_string(getppid()) + "/statm") >> size >> resident;
  return resident >> 8;
}

int main(int, char** words) {
  Fabric fabric;
  Domain domain(fabric);
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  Endpoint endpoint(domain, peers, queue, {.epoch = UINT32_MAX});  // kLibraryEpoch
  const Peer root = peers.insert(*Address::parse(std::getenv("SENNIT_JOB_ROOT")));
  Question question;
  for (auto& member : question.members)
    member.ip = endpoint.address().ip,
    member.port = member.control_port = member.joining_port = endpoint.address().port;
  const long before = launcher_megabytes();
  int asked = 0;
  const std::string mode = words[1];
  const ConstBytes bytes(reinterpret_cast<std::byte*>(&question), sizeof question);
  std::vector<Endpoint> deaf;
  for (char answer[256]; asked < 10000; ++asked) {
    if (mode == "many" && asked % 50 == 0) {  // Each time at an address to which nothing is owed yet.
      deaf.emplace_back(domain, peers, queue, EndpointOptions{.epoch = UINT32_MAX});
      for (auto& member : question.members) member.joining_port = deaf.back().address().port;
    }
    for (std::uint32_t i = 0; mode == "absent" && i < 64; ++i) {  // On loopback, where nobody answers.
      question.members[i].ip = Address::ipv4(0x7f010000 + asked * 64 + i, 0).ip;
    }
    if (!endpoint.async_send(root, 0, bytes).wait(5s).status.ok()) break;
    if (mode != "reads") continue;
    // The request must draw a refusal, or the other modes would show nothing.
    if (!endpoint.async_receive(root, 1, answer).wait(2s).status.ok()) return 1;
    if (std::string_view(answer, sizeof answer).find("rank 0 of 99") == std::string_view::npos) return 1;
  }
  std::printf("%ld MB after %d requests\n", launcher_megabytes() - before, asked);
  std::fflush(stdout);
  _exit(0);
}
