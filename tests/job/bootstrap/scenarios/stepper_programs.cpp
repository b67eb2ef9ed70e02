#include "scenario/parts.hpp"

using namespace scenario;

// stepper refresh|recover|data MICROSECONDS STEPS saves its step until the file `stop` exists, with that pause between
// steps. With `data` it also saves an array, and checks it. It writes its process id to procRANK at once, and to
// pidRANK after every so many steps. What happens goes to the file `log`, and nothing to standard output or standard
// error.
namespace stepper {
static void note(const std::string& text) {
  std::ofstream("log", std::ios::app) << std::to_string(given_rank()) + " " + text + "\n";
}

static void work(Job& job, Checkpoint& checkpoint, char** argv) {
  const bool has_data = argv[1] == std::string("data");
  std::uint64_t step = 0;
  std::vector<std::uint64_t> data(has_data ? 2000 : 0);
  const auto state = has_data ? NamedBuffers{{"step", step}, {"data", data}} : NamedBuffers{{"step", step}};
  if (const auto restored = checkpoint.restore(state)) {
    if (std::ranges::count(data, step * 1000 + restored.part) != std::ssize(data)) throw std::logic_error("wrong data");
    note("restored " + std::to_string(step));
  }
  while (job.world().all_reduce(int(access("stop", F_OK) == 0)) == 0) {
    ++step;
    if (has_data && job.world().all_reduce(step) != step * job.size()) throw std::logic_error("wrong step");
    std::ranges::fill(data, step * 1000 + job.rank());
    checkpoint.save(state);
    if (step % atoi(argv[3]) == 0) std::ofstream("pid" + std::to_string(given_rank())) << getpid() << '\n';
    usleep(atoi(argv[2]));
  }
}

static void refresh(Job& job) {
  for (bool done = false; !done; usleep(100'000)) {
    try {
      done = !job.refresh().empty();
    } catch (const Error& error) {
      note(std::string("refresh: ") + error.what());
    }
  }
}

SENNIT_PROGRAM(stepper) try {
  const bool survives = argv[1] != std::string("refresh");
  std::ofstream("proc" + std::to_string(given_rank())) << getpid() << '\n';
  Job job = Job::join({.survive = survives});
  Checkpoint checkpoint(job);
  while (!survives) {
    try {
      work(job, checkpoint, argv);
      break;
    } catch (const PeerFailed&) {
      refresh(job);
    }
  }
  if (survives) work_and_finish(job, [&] { work(job, checkpoint, argv); });
  return note("finished"), 0;
} catch (const std::exception& error) {
  return note(std::string("error: ") + error.what()), 1;
}
}  // namespace stepper
