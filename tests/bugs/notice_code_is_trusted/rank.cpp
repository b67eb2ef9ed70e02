// Rank 0 starts an all_reduce. Rank 1 never joins in, but sends it a failure notice with the code that the argument
// names.
#include <sennit/job.hpp>
#include <sennit/sennit.hpp>

#include <netinet/in.h>
#include <unistd.h>

#include <cstdio>
#include <string>

using namespace sennit;
using namespace std::chrono_literals;

struct Notice {  // FailureNotices::Notice
  std::uint64_t context, sequence = 0, signatures[2]{};
  std::uint32_t culprit = 1, reporter = 1;
  Errc code;
  std::byte rest[31]{};
};

std::uint64_t mix(std::uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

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

int main(int, char** words) {
  Job job = Job::join();
  const Address victim = job.all_gather(collectives_address(job))[0];
  if (job.rank() == 0) {
    int own = 1, sum = -1;
    Request request = job.world().async_all_reduce({&own, 1}, {&sum, 1});
    const Status status = request.wait(5s).status;
    std::printf("%s, with the sum %d\n", std::string(name(status.code())).c_str(), sum);
  } else {
    usleep(300'000);
    AddressVector peers(job.domain());
    CompletionQueue queue(job.domain());
    Endpoint endpoint(job.domain(), peers, queue);
    const Notice notice{.context = mix(mix(mix(1))) >> 17,
                        .code = std::string(words[1]) == "ok" ? Errc::ok : Errc::canceled};
    (void)endpoint.async_send(peers.insert(victim), Tag{1} << 62, bytes_of(notice)).wait(2s);
    sleep(1);
  }
  std::fflush(stdout);
  _exit(0);
}
