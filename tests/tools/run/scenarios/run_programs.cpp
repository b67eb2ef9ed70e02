#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <sennit/sennit.hpp>

#include "scenario/program.hpp"

// first_to_fail HOW: the last rank ends in that way, and the others fail only because it has.
SENNIT_PROGRAM(first_to_fail) {
  const std::string how = argv[1];
  try {
    sennit::Job job = sennit::Job::join();
    job.barrier();
    while (job.rank() != job.size() - 1) job.barrier();
    if (how == "_exit") _exit(42);
    if (how == "exit") std::exit(42);
    (void)std::atexit([] { usleep(100'000); });
    return 42;
  } catch (const sennit::PeerFailed&) {
    return 1;
  }
}

// crashes_once TEAM_SIZE: the process that began as rank 1 is killed, and the job then steps for 6 s.
SENNIT_PROGRAM(crashes_once) {
  sennit::Job job = sennit::Job::join({.survive = true, .team_size = std::stoi(argv[1])});
  const char* const launched_as = std::getenv("SENNIT_JOB_RANK");
  if (launched_as != nullptr && launched_as == std::string("1")) {
    job.barrier();
    raise(SIGKILL);
  }
  while (true) {
    try {
      for (int step = 0; step < 60; ++step, usleep(100'000)) job.barrier();
      job.finish();
      std::puts("finished");
      return 0;
    } catch (const sennit::PeerFailed&) {
      job.recover();
    }
  }
}
