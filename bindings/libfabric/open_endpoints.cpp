#include "bindings/libfabric/open_endpoints.hpp"

#include <dlfcn.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <future>
#include <thread>

#include "bindings/libfabric/endpoint.hpp"

namespace sennit::plugin {
namespace {

constexpr Duration kTimeToCleanUp = std::chrono::seconds(1);
// As for one endpoint, the rest of the promised 10 s is for taking everything apart.
constexpr Duration kLongestClosing = std::chrono::milliseconds(9200);

}  // namespace

OpenEndpoints& OpenEndpoints::of_process() {
  static auto* const list = new OpenEndpoints;  // Never destroyed: it is needed after the destructors have run.
  return *list;
}

OpenEndpoints::OpenEndpoints() {
  on_exit([](int status, void* list) { static_cast<OpenEndpoints*>(list)->exits_well_ = status == 0; }, this);
}

void OpenEndpoints::add(Endpoint& endpoint) {
  const std::lock_guard lock(mutex_);
  entries_.push_back({&endpoint, getpid()});
  ++count_;
}

bool OpenEndpoints::remove(Endpoint& endpoint) {
  const std::lock_guard lock(mutex_);
  const auto entry = std::ranges::find(entries_, &endpoint, &Entry::endpoint);
  if (entry == entries_.end()) return true;
  const bool ours = entry->opener == getpid();
  entries_.erase(entry);
  --count_;
  return ours;
}

void OpenEndpoints::cease_outlasting(void* context) {
  const std::lock_guard lock(mutex_);
  for (const Entry& entry : entries_) {
    if (entry.endpoint->serves_mpi()) entry.endpoint->native().cease_outlasting(context);
  }
}

void OpenEndpoints::show_finalizing() {
  const std::lock_guard lock(mutex_);
  for (const Entry& entry : entries_) entry.endpoint->show_finalizing();
}

void OpenEndpoints::note_error_entry(const Completion& failure) {
  const std::lock_guard lock(mutex_);
  for (const Entry& entry : entries_) entry.endpoint->note_error_entry(failure);
}

// A signal handler may have called `exit` while this thread held a domain's lock. So another thread does the work, and
// we do not wait for it beyond its time, unless it has had the locks and waits for a live receiver.
void OpenEndpoints::at_exit() {
  if (of_process().count_ == 0) return;
  // The program may use the library directly too, and those endpoints must not serve its memory while we linger.
  if (void* const disown = dlsym(RTLD_DEFAULT, "sennit_disown_at_exit")) reinterpret_cast<void (*)()>(disown)();
  try {
    std::packaged_task<void()> work([] { of_process().finish_all(); });
    const std::future<void> done = work.get_future();
    std::thread(std::move(work)).detach();
    done.wait_for(Endpoint::kLinger + kTimeToCleanUp);
    if (of_process().waits_for_receivers_) done.wait();
  } catch (...) {
    refuse_for_exception();
  }
}

// A process that has failed does not wait like this: its peers may be waiting for it to end. Nor does a rank that has
// left out MPI_Finalize.
void OpenEndpoints::wait_for_receivers() {
  const auto hand_over = [this](Duration timeout) {
    for (const Entry& entry : entries_) {
      if (entry.opener == getpid() && !entry.endpoint->serves_mpi()) entry.endpoint->hand_over(timeout);
    }
  };
  hand_over(Duration::zero());
  waits_for_receivers_ = true;
  hand_over(kForever);
}

void OpenEndpoints::finish_all() {
  const std::lock_guard lock(mutex_);
  for (const Entry& entry : entries_) {
    if (entry.opener == getpid()) entry.endpoint->disown_buffers();
  }
  const Time began = std::chrono::steady_clock::now();
  Time deadline = began + Endpoint::kLinger;
  if (exits_well_) {
    wait_for_receivers();
    // The hand-overs of all endpoints are part of the 10 s, unless a live receiver has made them outlast those.
    const Time now = std::chrono::steady_clock::now();
    deadline = (now < deadline ? began : now) + kLongestClosing;
  }
  for (const Entry& entry : entries_) {
    const Duration left = deadline - std::chrono::steady_clock::now();
    if (entry.opener == getpid()) entry.endpoint->finish(std::max(left, Duration::zero()), /*left_open=*/true);
  }
}

}  // namespace sennit::plugin
