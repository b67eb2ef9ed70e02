// Resumes coroutines on the thread that suspended them. Whichever thread finishes a request only moves its coroutines
// to their own thread's queue, so application code never runs on the progress thread or under the domain's lock.
#include <pthread.h>

#include <algorithm>
#include <vector>

#include "base/clock.hpp"
#include "fabric/objects/request_state.hpp"

namespace sennit {
namespace {

using fabric::ResumeQueue;

/// A thread's queues of suspended coroutines, one for each domain. The pointers are weak, so that a thread keeps no
/// domain alive.
using Queues = std::vector<std::weak_ptr<ResumeQueue>>;

/// Unlike a `thread_local` object, a key's value outlasts the destructors of the thread's objects and of static ones.
Queues& queues_of_thread() {
  static const pthread_key_t key = [] {
    pthread_key_t made{};
    if (pthread_key_create(&made, [](void* queues) { delete static_cast<Queues*>(queues); }) != 0)
      throw std::bad_alloc();
    return made;
  }();
  if (void* const queues = pthread_getspecific(key)) return *static_cast<Queues*>(queues);
  auto queues = std::make_unique<Queues>();
  if (pthread_setspecific(key, queues.get()) != 0) throw std::bad_alloc();
  return *queues.release();
}

std::shared_ptr<ResumeQueue> queue_of_thread_for(const fabric::InDomain& member) {
  Queues& queues = queues_of_thread();
  std::erase_if(queues, [](const auto& queue) { return queue.expired(); });
  for (const auto& weak : queues) {
    if (auto queue = weak.lock(); queue && &queue->domain() == &member.domain()) return queue;
  }
  auto queue = std::make_shared<ResumeQueue>(member.shared_domain());
  queues.push_back(queue);
  return queue;
}

/// Waits for a coroutine to be ready, and resumes at most as many as were suspended then, so that it returns even if
/// they keep each other busy.
std::size_t resume_from(ResumeQueue& queue, Duration timeout) {
  std::unique_lock locked(queue.progress());
  const auto any_ready = [&] { return !queue.ready.empty(); };
  if (!any_ready()) queue.progress().wait(any_ready, timeout, queue.waiters);
  std::size_t resumed = 0;
  for (const std::size_t most = queue.suspended; resumed < most && any_ready(); ++resumed) {
    const std::coroutine_handle<> coroutine = queue.ready.pop_front()->coroutine;
    --queue.suspended;
    locked.unlock();
    coroutine.resume();
    locked.lock();
  }
  return resumed;
}

}  // namespace

fabric::Suspension::~Suspension() {
  if (queue->inherited()) return;
  const auto locked = queue->lock();
  if (!hook.linked()) return;
  (request.ended() ? queue->ready : request.awaiting).remove(*this);
  --queue->suspended;
}

Request::Awaiter Request::operator co_await() const { return Awaiter(state_); }

bool Request::Awaiter::await_ready() const { return !state_ || state_->ended(); }

bool Request::Awaiter::await_suspend(std::coroutine_handle<> coroutine) {
  suspension_ = std::make_shared<fabric::Suspension>(coroutine, *state_, queue_of_thread_for(*state_));
  const auto locked = state_->lock();
  if (state_->ended()) return false;
  state_->awaiting.push_back(*suspension_);
  ++suspension_->queue->suspended;
  return true;
}

Completion Request::Awaiter::await_resume() const { return state_ ? state_->result() : Completion{}; }

std::size_t resume_coroutines(Duration timeout) {
  const Time deadline = deadline_after(now(), timeout);
  std::vector<std::shared_ptr<ResumeQueue>> queues;
  for (const auto& weak : queues_of_thread()) {
    const std::shared_ptr<ResumeQueue> queue = weak.lock();
    if (!queue || queue->inherited()) continue;
    const auto locked = queue->lock();
    if (queue->suspended != 0) queues.push_back(queue);
  }
  if (queues.size() == 1) return resume_from(*queues.front(), timeout);
  std::size_t resumed = 0;
  for (bool in_time = !queues.empty(); in_time && resumed == 0; in_time = now() < deadline) {
    for (const auto& queue : queues) {
      resumed += resume_from(*queue, resumed == 0 ? std::min(timeout, fabric::kTimeSliceOfDomain) : Duration{});
    }
  }
  return resumed;
}

}  // namespace sennit
