// Rank 0 joins, and waits. Rank 1 holds the key, and tells rank 0's collectives of failures in groups that never
// existed.
#include <sennit/job.hpp>
#include <sennit/sennit.hpp>

#include <netinet/in.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstdio>
#include <string>

using namespace sennit;
using namespace std::chrono_literals;

struct Notice {  // FailureNotices::Notice
  std::uint64_t context;
  std::byte call_and_ranks[32];
  Errc code = Errc::canceled;
  std::byte rest[7];
  std::uint32_t to;
  Address from;
  std::uint16_t kind;
};

/// The address of the job's second endpoint, which the collectives use: this process's other UDP socket.
Address collectives_address(Job& job) {
  for (int descriptor = 3;; ++descriptor) {
    sockaddr_in name{};
    socklen_t size = sizeof name;
    if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&name), &size) != 0 || name.sin_family != AF_INET) continue;
    if (ntohs(name.sin_port) != job.endpoint().address().port)
      return {job.endpoint().address().ip, ntohs(name.sin_port)};
  }
}

long peak_megabytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss >> 10;
}

int main(int, char** words) {
  Job job = Job::join();
  const Address victim = job.all_gather(collectives_address(job))[0];
  const long before = peak_megabytes();
  AddressVector peers(job.domain());
  CompletionQueue queue(job.domain());
  Endpoint endpoint(job.domain(), peers, queue);
  Notice notice{.from = endpoint.address()}, bounced;
  long sent = 0;
  for (const auto end = std::chrono::steady_clock::now() + 30s;
       job.rank() == 1 && sent < 2'000'000 && std::chrono::steady_clock::now() < end;) {
    std::vector<Request> requests;
    for (int i = 0; i < 100; ++i) {
      notice.context = 1000 + (std::string(words[1]) == "one" ? 0 : sent);
      ++sent;
      requests.push_back(endpoint.async_send(peers.insert(victim), Tag{1} << 62, bytes_of(notice), {.copy = true}));
      requests.push_back(endpoint.async_receive(kAnyPeer, Tag{1} << 62, bytes_of(bounced)));
    }
    if (!wait_all(requests, 1s).status.ok()) break;
  }
  endpoint.abort();
  sent = job.all_gather(sent)[1];
  if (job.rank() == 0) std::printf("%ld MB after %ld notices\n", peak_megabytes() - before, sent);
}
