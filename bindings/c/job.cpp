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

int sennit_join_surviving(sennit_job** job, double timeout) {
  *job = nullptr;
  return guarded(
      [&] { *job = new sennit_job{.job = Job::join({.timeout = timeout_from_seconds(timeout), .survive = true})}; });
}

int sennit_recover(sennit_job* job, double wait_for_replacements, int* lost, int* count) {
  return guarded([&] {
    const Recovery recovery =
        job->joined().recover({.wait_for_replacements = timeout_from_seconds(wait_for_replacements)});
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
