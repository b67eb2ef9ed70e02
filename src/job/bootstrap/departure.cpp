#include "job/bootstrap/departure.hpp"

#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "base/at_exit.hpp"

namespace sennit::bootstrap {
namespace {

// Every job's end takes this much longer on the machines that outlast the root's.
constexpr Duration kReportTimeout = std::chrono::seconds(1);

struct OwnEnd {
  Settings settings;
  Address root;
  Member self;
  JobId job;
};

/// The end of the job that this process has joined last. Whoever takes it out owns it.
constinit std::atomic<OwnEnd*> own_end = nullptr;
constinit std::atomic<pid_t> process_with_end = 0;  ///< A forked child is not the rank.

void report_own_end(int status, void* /*unused*/) {
  if (status != 0 || process_with_end != getpid()) return;
  run_while_exiting([] {
    const std::unique_ptr<OwnEnd> end(own_end.exchange(nullptr));
    if (end) Departures(end->settings, end->root).report(end->self, end->job, {});
  });
}

}  // namespace

Departures::Departures(const Settings& settings, const Address& root) : fabric_(settings), root_(root) {}

Departures::~Departures() { mailbox_.endpoint().close(kReportTimeout); }

void Departures::report(const Member& member, JobId job, const JobName& name) {
  mailbox_.send(root_, kRequestTag,
                encode(Request{.kind = Request::Kind::ended, .members = {member}, .job = job, .name = name}));
}

void report_end_at_exit(const Settings& settings, const Address& root, const Member& self, JobId job) {
  const std::unique_ptr<OwnEnd> earlier(own_end.exchange(new OwnEnd{settings, root, self, job}));
  process_with_end = getpid();
  if (!earlier) (void)on_exit(report_own_end, nullptr);
}

}  // namespace sennit::bootstrap
