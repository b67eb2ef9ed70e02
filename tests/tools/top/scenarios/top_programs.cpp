#include <sennit/sennit.hpp>
#include <thread>

#include "scenario/program.hpp"

// One rank of the third team sleeps, and the other teams wait for it through the wide endpoint.
SENNIT_PROGRAM(stepping_teams) {
  sennit::Job job = sennit::Job::join({.survive = true, .team_size = 2});
  std::vector<char> word(8);
  while (true) {
    if (job.team() == 2 && job.rank() == 0) std::this_thread::sleep_for(std::chrono::hours(1));
    if (job.rank() == 0) (void)job.wide_endpoint().async_receive(job.teams().at(2).peers.front(), 1, word).wait();
    job.barrier();
  }
}

// beside_sleeper SOURCE: ranks 0 and 1 wait for each other, and nobody needs rank 2. With "any", they also keep a
// receive from any peer posted.
SENNIT_PROGRAM(beside_sleeper) {
  sennit::Job job = sennit::Job::join();
  if (job.rank() == 2) std::this_thread::sleep_for(std::chrono::hours(1));
  std::vector<char> word(8), order(8);
  if (argv[1] == std::string("any")) job.endpoint().receive(sennit::kAnyPeer, 2, order).check();
  (void)job.endpoint().async_receive(sennit::Peer(1 - job.rank()), 1, word).wait();
  return 0;
}
