// exiting BYTES first|warm early|late. Rank 1 sends from a vector, injects, and exits, which destroys the vector.
// The send may be its first message to rank 0 or not, and rank 0 may post the receive for it before or after that.
// That receive may fail, or have the right bytes. The inject must arrive.
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <sennit/sennit.hpp>

using namespace sennit;

static std::vector<char> message;

int main(int, char** arguments) {
  const bool warm = std::string(arguments[2]) == "warm", early = std::string(arguments[3]) == "early";
  Job job = Job::join();
  Endpoint& endpoint = job.endpoint();
  const auto other = Peer(1 - job.rank());
  message.assign(std::atoi(arguments[1]), job.rank() == 1 ? 7 : 0);
  if (job.rank() == 1) {
    if (warm) endpoint.async_send(other, 0, ConstBytes()).wait().status.check();
    job.barrier();
    endpoint.send(other, 1, message).check();
    endpoint.inject(other, 2, bytes_of(warm)).check();
    std::exit(0);
  }
  if (warm) endpoint.async_receive(other, 0, Bytes()).wait().status.check();
  if (!early) job.barrier(), usleep(200'000);
  Request receive = endpoint.async_receive(other, 1, message);
  if (early) job.barrier();
  const Status sent = receive.wait().status;
  bool last;
  const Status injected = endpoint.async_receive(other, 2, bytes_of(last)).wait().status;
  const bool garbled = sent.ok() && std::ranges::count(message, 7) != std::ssize(message);
  std::printf("%s: the send %s, and the inject %s\n", garbled || !injected.ok() ? "WRONG" : "right",
              garbled     ? "had freed bytes"
              : sent.ok() ? "arrived"
                          : "failed",
              injected.ok() ? "arrived" : "was lost");
}
