// ranks FOLDER [SECONDS]: saves a step number and data again and again until FOLDER/stop exists, and notes in
// FOLDER/log what happens. It writes nothing to stdout or stderr. SECONDS is how long `recover` waits for replacements.
#include <unistd.h>

#include <chrono>
#include <fstream>
#include <sennit/checkpoint.hpp>
#include <sennit/sennit.hpp>

int main(int argc, char** argv) {
  const std::string folder = argv[1], rank = getenv("SENNIT_JOB_RANK") ? getenv("SENNIT_JOB_RANK") : getenv("RANK");
  const auto note = [&](const std::string& text) {
    const double time = std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
    std::ofstream(folder + "/log", std::ios::app) << std::to_string(time) + " " + rank + " " + text + "\n";
  };
  try {
    std::ofstream(folder + "/proc" + rank) << getpid() << '\n';
    sennit::Job job = sennit::Job::join({.survive = true});
    sennit::Checkpoint checkpoint(job);
    std::uint64_t step = 0;
    std::vector<std::uint64_t> data(2000);
    const sennit::NamedBuffers state{{"step", step}, {"data", data}};
    sennit::RecoveryOptions options;
    if (argc > 2) options.wait_for_replacements = std::chrono::seconds(atoi(argv[2]));
    while (true) {
      try {
        if (const auto restored = checkpoint.restore(state)) {
          for (const auto word : data)
            if (word != step * 1000 + restored.part) return note("error: WRONG data"), 1;
          note("restored " + std::to_string(step) + " size " + std::to_string(job.size()) + " at " +
               job.endpoint().address().to_string() + " protection " +
               std::to_string(checkpoint.protection().machines));
        } else {
          note("scratch");
          step = 0;
        }
        while (job.world().all_reduce(int(access((folder + "/stop").c_str(), F_OK) == 0)) == 0) {
          ++step;
          if (job.world().all_reduce(step) != step * job.size()) return note("error: WRONG step"), 1;
          std::ranges::fill(data, step * 1000 + job.rank());
          checkpoint.save(state);
          if (getenv("NOTE_SAVES")) note("saved " + std::to_string(step));
          if (step % 10 == 0) std::ofstream(folder + "/pid" + rank) << getpid() << '\n';
          usleep(getenv("STEP_US") ? atoi(getenv("STEP_US")) : 20000);
        }
        job.finish();
        note("finished");
        return 0;
      } catch (const sennit::PeerFailed&) {
        note("failure");
        job.recover(options);
      }
    }
  } catch (const sennit::Error& error) {
    note(std::string("error: ") + error.what());
    return 1;
  }
}
