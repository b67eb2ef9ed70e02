#include "sennit/sennit.h"

#include <algorithm>
#include <array>

#include "sennit/sennit.hpp"

struct sennit_job {
  sennit::Job job;
};

struct sennit_region {
  sennit::MemoryRegion region;
};

namespace {

using namespace sennit;

// The enumerations are converted by casts.
static_assert(SENNIT_NO_ROUTE == int(Errc::no_route) && SENNIT_SYSTEM == int(Errc::system));
static_assert(SENNIT_MAY_HAVE_HAPPENED == int(Outcome::may_have_happened));
static_assert(SENNIT_READ == int(Operation::read) && SENNIT_REMOTE_WRITE == int(Operation::remote_write));
static_assert(SENNIT_F64 == int(AtomicType::f64) && SENNIT_MASKED_SWAP == int(AtomicOp::masked_swap));
static_assert(SENNIT_READABLE == int(Rights::read) && SENNIT_WRITABLE == int(Rights::write));
static_assert(Peer(SENNIT_ANY_PEER) == kAnyPeer && Peer(SENNIT_UNLISTED_PEER) == kUnlistedPeer);

constexpr std::size_t kCompletionsAtOnce = 16;

thread_local std::string last_error;

int fail(Errc code, std::string_view text) {
  last_error = text;
  return static_cast<int>(code);
}

int code_of(Status status) { return status.ok() ? SENNIT_OK : fail(status.code(), explain(status.code())); }

/// Keeps exceptions out of C.
template <class Call>
int guarded(Call call) try {
  call();
  return SENNIT_OK;
} catch (const Error& error) {
  return fail(error.code(), error.what());
} catch (const std::bad_alloc&) {
  return code_of(Errc::out_of_resources);
} catch (const std::exception& error) {
  return fail(Errc::system, error.what());
}

RemoteAddress from_c(sennit_remote remote) { return {RegionKey{remote.key}, remote.offset}; }

sennit_completion to_c(const Completion& completion) {
  if (!completion.status.ok()) last_error = completion.describe();
  return {.context = completion.context,
          .tag = completion.tag,
          .size = completion.size,
          .message_size = completion.message_size,
          .peer = static_cast<int>(completion.peer),
          .error = static_cast<int>(completion.status.code()),
          .outcome = static_cast<int>(completion.status.outcome()),
          .operation = static_cast<int>(completion.operation)};
}

}  // namespace

const char* sennit_last_error() { return last_error.c_str(); }

int sennit_join(sennit_job** job, double timeout) {
  *job = nullptr;
  return guarded([&] { *job = new sennit_job{Job::join({.timeout = timeout_from_seconds(timeout)})}; });
}

void sennit_leave(sennit_job* job) { delete job; }
int sennit_rank(const sennit_job* job) { return job->job.rank(); }
int sennit_size(const sennit_job* job) { return job->job.size(); }

int sennit_barrier(sennit_job* job) {
  return guarded([&] { job->job.barrier(); });
}

int sennit_all_gather(sennit_job* job, const void* mine, size_t size, void* all) {
  return guarded([&] {
    const auto gathered = job->job.all_gather_bytes({static_cast<const std::byte*>(mine), size});
    std::ranges::copy(gathered, static_cast<std::byte*>(all));
  });
}

int sennit_refresh(sennit_job* job, int* ranks, int* count) {
  return guarded([&] {
    const std::vector<int> rejoined = job->job.refresh();
    std::ranges::copy(rejoined, ranks);
    *count = static_cast<int>(rejoined.size());
  });
}

int sennit_send(sennit_job* job, int to, uint64_t tag, const void* data, size_t size, void* context) {
  return code_of(job->job.endpoint().send(Peer(to), tag, {data, size}, {.context = context}));
}

int sennit_inject(sennit_job* job, int to, uint64_t tag, const void* data, size_t size) {
  return code_of(job->job.endpoint().inject(Peer(to), tag, {data, size}));
}

int sennit_flush(sennit_job* job, double timeout) {
  return code_of(job->job.endpoint().flush(timeout_from_seconds(timeout)));
}

int sennit_receive(sennit_job* job, int from, uint64_t tag, uint64_t ignore, void* buffer, size_t size, void* context) {
  return code_of(job->job.endpoint().receive(Peer(from), tag, {buffer, size}, {.context = context, .ignore = ignore}));
}

int sennit_cancel(sennit_job* job, void* context) { return job->job.endpoint().cancel(context) ? 1 : 0; }

int sennit_register(sennit_job* job, void* memory, size_t size, int rights, sennit_region** region) {
  *region = nullptr;
  return guarded([&] {
    *region = new sennit_region{{job->job.domain(), {memory, size}, {.rights = static_cast<Rights>(rights)}}};
  });
}

sennit_remote sennit_region_remote(const sennit_region* region) {
  const RemoteAddress remote = region->region.remote();
  return {static_cast<uint64_t>(remote.key), remote.offset};
}

void sennit_deregister(sennit_region* region) { delete region; }

int sennit_read(sennit_job* job, int from, sennit_remote source, void* buffer, size_t size, void* context) {
  return code_of(job->job.endpoint().read(Peer(from), from_c(source), {buffer, size}, {.context = context}));
}

int sennit_write(sennit_job* job, int to, sennit_remote target, const void* data, size_t size, void* context) {
  return code_of(job->job.endpoint().write(Peer(to), from_c(target), {data, size}, {.context = context}));
}

int sennit_atomic(sennit_job* job, int to, sennit_remote target, sennit_op op, sennit_type type, size_t count,
                  const void* operand, const void* compare, void* result, void* context) {
  const Atomic atomic{static_cast<AtomicOp>(op), static_cast<AtomicType>(type), count, operand, compare, result};
  return code_of(job->job.endpoint().atomic(Peer(to), from_c(target), atomic, {.context = context}));
}

int sennit_wait(sennit_job* job, sennit_completion* completions, int room, double timeout) {
  if (room <= 0) return 0;
  std::array<Completion, kCompletionsAtOnce> batch;
  const std::span out(batch.data(), std::min<std::size_t>(room, batch.size()));
  const std::size_t count = job->job.queue().wait(out, timeout_from_seconds(timeout));
  std::ranges::transform(out.first(count), completions, to_c);
  return static_cast<int>(count);
}

int sennit_next(sennit_job* job, sennit_completion* completion, double timeout) {
  const auto next = job->job.queue().next(timeout_from_seconds(timeout));
  if (!next) return code_of(Errc::timed_out);
  const sennit_completion converted = to_c(*next);
  if (completion != nullptr) *completion = converted;
  return converted.error;
}
