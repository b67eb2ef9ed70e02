#include "base/errands.hpp"

#include "base/library_thread.hpp"

namespace sennit {

Errands::Errands(const char* name, std::function<void()> on_done) : name_(name) {
  shared_->on_done = std::move(on_done);
}

Errands::~Errands() {
  const std::scoped_lock lock(shared_->mutex);
  shared_->is_over = true;
  shared_->changed.notify_all();
  if (shared_->is_busy) thread_.detach();
}

void Errands::add(std::function<void()> errand) {
  if (!thread_.joinable()) thread_ = start_library_thread(name_, [shared = shared_] { shared->run(); });
  const std::scoped_lock lock(shared_->mutex);
  shared_->waiting.push_back(std::move(errand));
  shared_->changed.notify_all();
}

void Errands::Shared::run() {
  std::unique_lock lock(mutex);
  while (true) {
    changed.wait(lock, [this] { return is_over || !waiting.empty(); });
    if (is_over) return;
    const std::function<void()> errand = std::move(waiting.front());
    waiting.pop_front();
    is_busy = true;
    lock.unlock();
    errand();
    lock.lock();
    is_busy = false;
    if (on_done && !is_over) on_done();
  }
}

}  // namespace sennit
