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
