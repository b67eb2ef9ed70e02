// ranks FOLDER: saves a step number until FOLDER/stop exists. After a failure it calls `refresh` until that returns a
// rank.
#include <unistd.h>

#include <fstream>
#include <sennit/checkpoint.hpp>
#include <sennit/sennit.hpp>

int main(int, char** argv) {
  const std::string folder = argv[1], rank = getenv("SENNIT_JOB_RANK");
  const auto note = [&](const std::string& text) {
    std::ofstream(folder + "/log", std::ios::app) << rank + " " + text + "\n";
  };
  sennit::Job job = sennit::Job::join();
  sennit::Checkpoint checkpoint(job);
  std::uint64_t step = 0;
  const sennit::NamedBuffers state{{"step", step}};
  while (true) {
    try {
      if (checkpoint.restore(state)) note("restored " + std::to_string(step));
      while (job.world().all_reduce(int(access((folder + "/stop").c_str(), F_OK) == 0)) == 0) {
        ++step;
        checkpoint.save(state);
        if (step % 20 == 0) std::ofstream(folder + "/pid" + rank) << getpid() << '\n';
        usleep(5000);
      }
      note("finished");
      return 0;
    } catch (const sennit::PeerFailed&) {
      note("failure");
    }
    for (bool done = false; !done; usleep(100'000)) {
      try {
        done = !job.refresh().empty();
      } catch (const sennit::Error& error) {
        note(std::string("refresh: ") + error.what());
      }
    }
  }
}
