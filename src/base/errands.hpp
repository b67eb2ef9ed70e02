#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <thread>

namespace sennit {

/// Runs calls that a stalled disk may block for ever, in their order, on a thread that starts with the first.
class Errands {
 public:
  /// `on_done` is called on that thread after each errand, but never after the destructor. It must not block.
  explicit Errands(const char* name, std::function<void()> on_done = {});
  Errands(const Errands&) = delete;
  /// Drops the errands that have not begun, and does not wait for one that has.
  ~Errands();

  /// The call may outlast this object, so it must own all that it uses. Only one thread at a time may post.
  template <class Call>
  auto post(Call call) {
    const auto task = std::make_shared<std::packaged_task<decltype(call())()>>(std::move(call));
    auto result = task->get_future();
    add([task] { (*task)(); });
    return result;
  }

 private:
  struct Shared {
    void run();

    std::mutex mutex;
    std::condition_variable changed;
    std::deque<std::function<void()>> waiting;
    std::function<void()> on_done;
    bool is_busy = false, is_over = false;
  };

  void add(std::function<void()> errand);

  const char* const name_;
  const std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
  std::jthread thread_;
};

template <class Future>
bool is_ready(const Future& result) {
  return result.valid() && result.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

}  // namespace sennit
