// Two ranks pass a 1 MiB array back and forth, as pingpong.py does. Rank 0 prints GB/s.
#include <iostream>
#include <sennit/sennit.hpp>

namespace {

void pass_around(sennit::Job& job, std::vector<char>& array, int rounds) {
  const auto other = sennit::Peer(1 - job.rank());
  for (int turn = 0; turn < 2 * rounds; ++turn) {
    (turn % 2 == job.rank() ? job.endpoint().send(other, 0, array) : job.endpoint().receive(other, 0, array)).check();
    job.queue().next()->check();
  }
}

}  // namespace

int main(int argc, char** argv) {
  sennit::Job job = sennit::Job::join();
  std::vector<char> data(1 << 20, 1);
  const int count = argc > 1 ? std::stoi(argv[1]) : 1000;
  pass_around(job, data, count / 10);
  const auto start = std::chrono::steady_clock::now();
  pass_around(job, data, count);
  const std::chrono::duration<double> seconds = std::chrono::steady_clock::now() - start;
  if (job.rank() == 0) std::cout << 2.0 * count * double(data.size()) / seconds.count() / 1e9 << '\n';
}
