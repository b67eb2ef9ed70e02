// Every rank turns flush-to-zero on after joining. Rank 0 waits for its all-reduce at once, the others compute first.
#include <unistd.h>
#ifdef __x86_64__
#include <xmmintrin.h>
#endif
#include <bit>
#include <cfenv>
#include <cstdio>
#include <sennit/sennit.hpp>
#include <string>
int main(int, char** argv) {
  const std::string mode = argv[1];
  sennit::Job job = sennit::Job::join();
#ifdef __x86_64__
  if (mode == "flush") _mm_setcsr(_mm_getcsr() | 0x8040);
#endif
  if (mode == "upward") std::fesetround(FE_UPWARD);
  int differed = 0;
  for (int round = 0; round < 50; ++round) {
    const bool first = job.rank() == 0;
    const float in[2] = {first ? 3e-38F : -2.5e-38F, first ? 1.0F : 1e-9F};
    float out[2];
    if (first) usleep(2000);
    sennit::Request request = job.world().async_all_reduce(in, out);
    if (!first) usleep(20000);
    request.wait().check();
    const auto all = job.world().all_gather(std::bit_cast<std::uint64_t>(out));
    if (all.front() != all.back() && differed++ == 0 && first)
      std::printf("rank 0 has %016lx, the last %016lx\n", all.front(), all.back());
  }
  if (job.rank() == 0) std::printf("%s: the ranks' bits differed in %d of 50 calls\n", argv[1], differed);
  return 0;
}
