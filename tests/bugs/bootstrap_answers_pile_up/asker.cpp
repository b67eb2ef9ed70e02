// A holder of the key sends the launcher's bootstrap server requests that it must refuse, and takes the refusals only
// if told to.
#include <sennit/sennit.hpp>

#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <string>

using namespace sennit;
using namespace std::chrono_literals;

struct [[gnu::packed]] Question {  // bootstrap::Request, with members of a job of another size.
  std::uint8_t version = 2, kind = 0;
  std::uint32_t epoch = 0;
  struct [[gnu::packed]] {
    std::uint32_t rank = 0, job_size = 99;
    std::array<std::uint8_t, 16> ip;
    std::uint16_t port, control_port, unused[6]{};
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
  Endpoint endpoint(domain, peers, queue);
  const Peer root = peers.insert(*Address::parse(std::getenv("SENNIT_JOB_ROOT")));
  Question question;
  for (auto& member : question.members)
    member.ip = endpoint.address().ip, member.port = member.control_port = endpoint.address().port;
  const long before = launcher_megabytes();
  int asked = 0;
  for (char answer[256];
       asked < 10000 &&
       endpoint.async_send(root, 0, ConstBytes(reinterpret_cast<std::byte*>(&question), sizeof question))
           .wait(9s)
           .status.ok();
       ++asked) {
    std::vector<Request> answers;
    while (std::string(words[1]) == "reads" && answers.size() < 64)
      answers.push_back(endpoint.async_receive(root, 0, answer, {.ignore = ~Tag{0}}));
    if (!wait_all(answers, 2s).status.ok()) return 1;
  }
  std::printf("%ld MB after %d requests\n", launcher_megabytes() - before, asked);
  std::fflush(stdout);
  _exit(0);
}
