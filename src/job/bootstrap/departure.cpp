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
  JobName name;
  std::optional<Departures> departures{};
  std::optional<AtExit> at_exit{};
};

/// The end of the job that this process has joined last. Whoever takes it out owns it.
constinit std::atomic<OwnEnd*> own_end = nullptr;
constinit std::atomic<pid_t> process_with_end = 0;  ///< A forked child is not the rank.

// The program's static objects are going meanwhile. So the wait for the server comes only once they are disowned.
void report_own_end(int status, void* /*unused*/) {
  if (status != 0 || process_with_end != getpid()) return;
  run_while_exiting([] {
    OwnEnd* const end = own_end.exchange(nullptr);  // Its own `at_exit` holds it from here on.
    if (end == nullptr) return;
    end->at_exit.emplace(AtExit::Actions{.close = [end] {
      if (end->departures) end->departures->flush();
    }});
    end->departures.emplace(end->settings, end->root, true).report(end->self, end->job, end->name);
  });
}

}  // namespace

Departures::Departures(const Settings& settings, const Address& root, bool was_reached)
    : fabric_(settings),
      mailbox_(domain_, Address{fabric_.default_address().ip}, 0, kLibraryEpoch, was_reached),
      root_(root) {}

void Departures::flush() { mailbox_.endpoint().close(kReportTimeout); }

void Departures::report(const Member& member, JobId job, JobName name, Request::Kind kind) {
  mailbox_.send(root_, kRequestTag, encode(Request{.kind = kind, .members = {member}, .job = job, .name = name}));
}

void report_end_at_exit(const Settings& settings, const Address& root, const Member& self, JobId job, JobName name) {
  const std::unique_ptr<OwnEnd> earlier(own_end.exchange(new OwnEnd{settings, root, self, job, name}));
  process_with_end = getpid();
  if (!earlier) (void)on_exit(report_own_end, nullptr);
}

}  // namespace sennit::bootstrap
