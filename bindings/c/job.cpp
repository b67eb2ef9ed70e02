#include <algorithm>

#include "base/at_exit.hpp"
#include "bindings/c/handles.hpp"

using namespace sennit;
using namespace sennit::c;

Job& sennit_endpoint::joined() {
  if (!job) throw Error(Errc::invalid_argument, "this call needs a job: use sennit_join, not sennit_open");
  return *job;
}

int sennit_join(sennit_job** job, double timeout) {
  *job = nullptr;
  return guarded([&] { *job = new sennit_job{.job = Job::join({.timeout = timeout_from_seconds(timeout)})}; });
}

void sennit_disown_at_exit(void) { sennit::disown_if_exiting(); }

void sennit_leave(sennit_job* job) { sennit_close(job); }
int sennit_rank(const sennit_job* job) { return job->job ? job->job->rank() : -1; }
int sennit_size(const sennit_job* job) { return job->job ? job->job->size() : -1; }

int sennit_barrier(sennit_job* job) {
  return guarded([&] { job->joined().barrier(); });
}

int sennit_all_gather(sennit_job* job, const void* mine, size_t size, void* all) {
  return guarded([&] {
    const auto gathered = job->joined().all_gather_bytes({static_cast<const std::byte*>(mine), size});
    std::copy_n(gathered.data(), gathered.size(), static_cast<std::byte*>(all));
  });
}

int sennit_refresh(sennit_job* job, int* ranks, int* count) {
  return guarded([&] {
    const std::vector<int> rejoined = job->joined().refresh();
    std::ranges::copy(rejoined, ranks);
    *count = static_cast<int>(rejoined.size());
  });
}

int sennit_join_surviving(sennit_job** job, double timeout) { return sennit_join_elastic(job, timeout, 0, 0); }

int sennit_join_elastic(sennit_job** job, double timeout, int first_size, int team_size) {
  return sennit_join_teams(job, timeout, first_size, team_size, 0);
}

int sennit_join_teams(sennit_job** job, double timeout, int first_size, int team_size, int teams_redo_lost_work) {
  *job = nullptr;
  return guarded([&] {
    const JoinOptions options{.timeout = timeout_from_seconds(timeout),
                              .survive = true,
                              .first_size = first_size,
                              .team_size = team_size,
                              .teams_redo_lost_work = teams_redo_lost_work != 0};
    std::unique_ptr<sennit_job> joined(new sennit_job{.job = Job::join(options)});
    if (team_size != 0) joined->wide.reset(new sennit_endpoint{.wide_of = &joined->joined()});
    *job = joined.release();
  });
}

int sennit_recover(sennit_job* job, double wait_for_replacements, int* lost, int* count) {
  return guarded([&] {
    const Recovery recovery =
        job->joined().recover({.wait_for_replacements = timeout_from_seconds(wait_for_replacements)});
    job->has_left = recovery.has_left;
    if (lost != nullptr) std::ranges::copy(recovery.lost, lost);
    if (count != nullptr) *count = static_cast<int>(recovery.lost.size());
  });
}

int sennit_revoke(sennit_job* job) {
  return guarded([&] { job->joined().revoke(); });
}

int sennit_finish(sennit_job* job) {
  return guarded([&] { job->joined().finish(); });
}

uint32_t sennit_epoch(const sennit_job* job) { return job->job ? job->job->epoch() : 0; }

static std::optional<int> size_or_default(int size) { return size != 0 ? std::optional(size) : std::nullopt; }

void sennit_give_notice(void) { Job::give_notice(); }

int sennit_should_resize(sennit_job* job, int size, int* answer) {
  *answer = 0;
  return guarded([&] { *answer = job->joined().should_resize(size_or_default(size)) ? 1 : 0; });
}

int sennit_is_leaving(const sennit_job* job, int rank) {
  return job->job && std::ranges::binary_search(job->job->leaving(), rank) ? 1 : 0;
}

int sennit_resize(sennit_job* job, int size) {
  return guarded([&] { job->joined().resize(size_or_default(size)); });
}

int sennit_has_left(const sennit_job* job) { return job->has_left ? 1 : 0; }
static_assert(SENNIT_EXIT_RUN_AGAIN == kExitRunAgain);
int sennit_exit_status(void) { return Job::exit_status(); }
int sennit_own_team(const sennit_job* job) { return job->job ? job->job->team() : -1; }
sennit_endpoint* sennit_wide_endpoint(sennit_job* job) { return job->wide.get(); }

static void fill(sennit_endpoint::TeamList& list, std::vector<Team> teams) {
  list.views.clear();
  list.owners = std::move(teams);
  for (const Team& team : list.owners) {
    list.views.push_back({team.number, team.epoch, team.is_running ? 1 : 0, static_cast<int>(team.peers.size()),
                          reinterpret_cast<const int*>(team.peers.data())});
  }
}

int sennit_teams(sennit_job* job, const sennit_team** teams, int* count) {
  return guarded([&] {
    fill(job->teams, job->joined().teams());
    *teams = job->teams.views.data();
    *count = static_cast<int>(job->teams.views.size());
  });
}

int sennit_next_team_event(sennit_job* job, sennit_team* event, double timeout) {
  return guarded([&] {
    std::optional<Team> next = job->joined().next_team_event(timeout_from_seconds(timeout));
    if (!next) throw Error(Errc::timed_out, "no team has changed");
    fill(job->team_event, {*std::move(next)});
    *event = job->team_event.views.front();
  });
}
