// What only the endpoint of a job can do.
#include <unistd.h>

#include <csignal>
#include <thread>

#include "bindings.hpp"
#include "interruptible.hpp"

namespace sennit::python {
namespace {

using LaunchTuple = std::tuple<int, int, std::string, py::object, std::string, py::object>;

std::unique_ptr<EndpointHandle> join(const SettingTexts& settings, double timeout, bool survive,
                                     const std::optional<LaunchTuple>& place, int first_size, int team_size,
                                     bool teams_redo_lost_work) {
  std::optional<ManualLaunch> manual;
  if (place) {
    const auto announce = [&](const Address& root) {
      const py::gil_scoped_acquire gil;
      std::get<3> (*place)(root.to_string());
    };
    manual = {.rank = std::get<0>(*place),
              .size = std::get<1>(*place),
              .announce = announce,
              .root = std::get<2>(*place),
              .nonce = std::get<4>(*place)};
    if (std::get<3>(*place).is_none()) manual->announce = nullptr;
  }
  GilReleased released;
  const auto on_wait = [&] {
    released.check_signals();
    if (!place || std::get<5>(*place).is_none()) return;
    const py::gil_scoped_acquire gil;
    std::get<5> (*place)();
  };
  return std::make_unique<EndpointHandle>(Job::join({.settings = settings_from(settings),
                                                     .timeout = timeout_from_seconds(timeout),
                                                     .on_wait = on_wait,
                                                     .survive = survive,
                                                     .manual = manual,
                                                     .first_size = first_size,
                                                     .team_size = team_size,
                                                     .unneeded_spare_exits = false,
                                                     .teams_redo_lost_work = teams_redo_lost_work}),
                                          survive);
}

/// From now on the signal ends this process, with status 0, if `sender` sends it, and otherwise does nothing.
void obey_only(int signal, pid_t sender) {
  static volatile std::sig_atomic_t obeyed = 0;
  obeyed = sender;
  struct sigaction action{};
  action.sa_sigaction = [](int, siginfo_t* facts, void*) {
    if (facts->si_pid == obeyed) _exit(0);
  };
  action.sa_flags = SA_RESTART | SA_SIGINFO;
  if (sigaction(signal, &action, nullptr) != 0) throw py::value_error("this signal cannot be handled");
}

EndpointHandle::Place place_of(EndpointHandle& self) {
  const Job& job = self.job();
  return self.in_recover ? self.place_before_recover
                         : EndpointHandle::Place{job.rank(), job.size(), job.epoch(), job.team()};
}

/// A `recover` that is under way has revoked the epoch already.
void revoke(EndpointHandle& self) {
  if (self.inherited() || self.in_recover) return;
  const std::uint32_t epoch = self.requests.epoch();
  (InUse(self, InUse::even_in_recover), GilReleased(), self.job().revoke());
  self.requests.catch_up();
  if (self.in_recover || self.requests.epoch() != epoch) return;
  self.requests.end_epoch();
  self.requests.release_garbage();
}

void abandon(EndpointHandle& self) {
  if (self.inherited()) return;
  if (const InUse use(self, InUse::even_in_recover); !self.in_recover) GilReleased(), self.job().abandon();
  revoke(self);
}

/// While this exists, other threads' calls are refused, and they take no completions.
class SoleUse {
 public:
  explicit SoleUse(EndpointHandle& handle) : handle_(handle) {
    if (handle.in_recover) throw Error(Errc::invalid_argument, "another thread is in `recover`: leave it to that one");
    handle.place_before_recover = place_of(handle);
    handle.in_recover = true;
  }
  SoleUse(const SoleUse&) = delete;
  ~SoleUse() { handle_.in_recover = false; }

  /// Waits for the calls that began earlier, which the revocation ends. Returns false on timeout.
  bool await_others(Duration timeout) {
    return handle_.users == 0 || interruptibly(timeout, [&](Duration) {
             handle_.queue().interrupt();
             (GilReleased(), std::this_thread::sleep_for(std::chrono::microseconds(100)));
             return handle_.users == 0;
           });
  }

 private:
  EndpointHandle& handle_;
};

Recovery enter_next_epoch(EndpointHandle& self, Duration wait_for_replacements, Duration timeout) {
  // If it is recovering, the job may be in the next epoch already.
  if (!self.recovering && !self.in_recover) (InUse(self), GilReleased(), self.job().revoke());
  SoleUse sole(self);
  const Time start = std::chrono::steady_clock::now();
  if (!sole.await_others(std::max(timeout, kSignalCheckPeriod))) {
    throw Error(Errc::timed_out, "the job has not recovered in time: another thread's call has yet to end");
  }
  if (!self.recovering) self.requests.end_epoch();  // Requests must have their errors before the queue is emptied.
  self.recovering = true;
  self.requests.release_garbage();
  self.unreported_events.clear();
  if (timeout != kForever) timeout -= std::min(timeout, std::chrono::steady_clock::now() - start);
  GilReleased released;
  return self.job().recover({.wait_for_replacements = wait_for_replacements, .timeout = timeout, .on_wait = [&] {
                               released.check_signals();
                             }});
}

std::tuple<std::vector<int>, std::vector<int>, bool> recover(EndpointHandle& self, double wait_for_replacements,
                                                             double timeout) {
  if (interrupted_calls != 0) {
    throw Error(
        Errc::invalid_argument,
        "a signal's handler cannot recover amid another call of the job: call `revoke`, and recover outside it");
  }
  if (!self.unreported_recovery) {
    self.unreported_recovery =
        enter_next_epoch(self, timeout_from_seconds(wait_for_replacements), timeout_from_seconds(timeout));
    self.recovering = false;
  }
  const Recovery recovery = *self.unreported_recovery;
  check_signals();  // Or they would run as this returns, and an exception would take the report with it.
  self.unreported_recovery.reset();
  return {recovery.lost, recovery.replacements, recovery.has_left};
}

void finish(EndpointHandle& self) {
  const InUse use(self);
  GilReleased released;
  self.job().finish([&] { released.check_signals(); });
}

void barrier(EndpointHandle& self) {
  self.run_collective(self.job().world(), [&](const OnWait& on_wait) { self.job().barrier(on_wait); });
}

bool should_resize(EndpointHandle& self, std::optional<int> size) {
  return self.run_collective(self.job().world(),
                             [&](const OnWait& on_wait) { return self.job().should_resize(size, on_wait); });
}

void resize(EndpointHandle& self, std::optional<int> size) {
  self.run_collective(self.job().world(), [&](const OnWait& on_wait) { self.job().resize(size, on_wait); });
  revoke(self);
}

using TeamTuple = std::tuple<int, std::uint32_t, bool, std::vector<int>>;

TeamTuple tuple_of(const Team& team) {
  std::vector<int> peers;
  for (const Peer peer : team.peers) peers.push_back(static_cast<int>(peer));
  return {team.number, team.epoch, team.is_running, std::move(peers)};
}

std::vector<TeamTuple> teams(EndpointHandle& self) {
  std::vector<TeamTuple> all;
  Job& job = self.job();
  for (const Team& team : (GilReleased(), job.teams())) all.push_back(tuple_of(team));
  return all;
}

std::optional<TeamTuple> next_team_event(EndpointHandle& self, double timeout) {
  Job& job = self.job();
  std::deque<Team>& events = self.unreported_team_events;
  interruptibly(timeout_from_seconds(timeout), [&](Duration slice) {
    if (!events.empty()) return true;
    const Time start = std::chrono::steady_clock::now();
    if (std::optional<Team> event = (GilReleased(), job.next_team_event(slice))) events.push_back(*std::move(event));
    return !events.empty() || std::chrono::steady_clock::now() - start < slice;  // If so, the job is over.
  });
  check_signals();  // As in `recover`.
  if (events.empty()) return std::nullopt;
  const TeamTuple event = tuple_of(events.front());
  events.pop_front();
  return event;
}

std::vector<int> refresh(EndpointHandle& self) {
  self.requests.catch_up_if_behind();  // While the ranks' numbers still stand for their old addresses.
  const auto ask = [&] {
    const InUse use(self);
    GilReleased released;
    return self.job().refresh([&] { released.check_signals(); });
  };
  for (const int rank : ask()) {
    self.unreported_restarts.insert(rank);
    self.polled_peers.forget(Peer(rank));
    self.receives.note_restart(Peer(rank));
  }
  check_signals();  // As in `recover`.
  const std::set<int> ranks = std::exchange(self.unreported_restarts, {});
  return {ranks.begin(), ranks.end()};
}

py::bytes all_gather(EndpointHandle& self, py::handle mine) {
  const Buffer buffer(mine, Buffer::read);
  const auto all = self.run_collective(
      self.job().world(), [&](const OnWait& on_wait) { return self.job().all_gather_bytes(buffer.bytes(), on_wait); });
  return {reinterpret_cast<const char*>(all.data()), all.size()};
}

}  // namespace

void define_job(py::class_<EndpointHandle>& endpoint) {
  endpoint.attr("EXIT_RUN_AGAIN") = kExitRunAgain;
  endpoint.def_static("join", &join)
      .def_property_readonly("rank", [](EndpointHandle& self) { return place_of(self).rank; })
      .def_property_readonly("size", [](EndpointHandle& self) { return place_of(self).size; })
      .def("barrier", &barrier)
      .def_property_readonly("epoch", [](EndpointHandle& self) { return place_of(self).epoch; })
      .def("revoke", &revoke)
      .def("abandon", &abandon)
      .def("recover", &recover)
      .def("finish", &finish)
      .def_static("obey_only", &obey_only)
      .def_static("give_notice", &Job::give_notice)
      .def_static("exit_status", &Job::exit_status)
      .def("should_resize", &should_resize)
      .def("leaving", [](EndpointHandle& self) { return InUse(self), std::vector(self.job().leaving()); })
      .def("resize", &resize)
      .def_property_readonly("team", [](EndpointHandle& self) { return place_of(self).team; })
      .def("teams", &teams)
      .def("next_team_event", &next_team_event)
      .def(
          "wide", [](EndpointHandle& self) { return std::make_unique<EndpointHandle>(&self.job()); },
          py::keep_alive<0, 1>())
      .def("all_gather", &all_gather)
      .def("refresh", &refresh);
}

}  // namespace sennit::python
