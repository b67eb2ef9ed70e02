// rank SURVIVE. Prints how many whole seconds joining took.
#include <cstdio>
#include <sennit/sennit.hpp>

int main(int, char** arguments) {
  const auto began = std::chrono::steady_clock::now();
  sennit::Job job = sennit::Job::join({.survive = std::atoi(arguments[1]) != 0});
  std::printf("%d\n",
              static_cast<int>(std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count()));
  job.barrier();
}
