#include "base/at_exit.hpp"

#include <cxxabi.h>
#include <dlfcn.h>
#include <gnu/lib-names.h>
#include <gnu/libc-version.h>
#include <pthread.h>
#include <unistd.h>
#include <unwind.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <cstring>
#include <future>
#include <optional>
#include <utility>
#include <vector>

#include "base/fork.hpp"
#include "base/library_thread.hpp"
#include "base/uncancelable.hpp"

namespace sennit {

struct AtExit::Entry {
  Actions actions;  ///< Empty once they have been withdrawn.
  std::mutex running{};
  const OwningProcess owner{};
};

namespace {

using Entries = std::vector<std::shared_ptr<AtExit::Entry>>;

constexpr std::chrono::seconds kLongestWait{10};

using Exit = void (*)(int);

/// The one that follows `main`. The name may be bound to ours, or to another library's.
Exit c_library_exit() {
  static const auto found = reinterpret_cast<Exit>(dlsym(dlopen(LIBC_SO, RTLD_LAZY | RTLD_NOLOAD), "exit"));
  return found;
}

/// The `exit` that ours hides. If none follows ours in the loader's order, the C library's precedes it.
Exit next_exit() {
  static const auto next = reinterpret_cast<Exit>(dlsym(RTLD_NEXT, "exit"));
  return next != nullptr ? next : c_library_exit();
}

/// The process that last added an entry, or 0 while there is none.
constinit std::atomic<pid_t> process_with_entries = 0;

/// Guarded by `ForksHeldOff`. It is never destroyed, since it is read after the static destructors.
Entries& entries() {
  static auto* const all = new Entries;
  return *all;
}

/// Whether this thread's frames can be followed to its start, and no signal has interrupted any.
bool is_uninterrupted() {
  const auto visit = [](_Unwind_Context* frame, void* reached_start) {
    int interrupted = 0;
    *static_cast<bool*>(reached_start) = _Unwind_GetIPInfo(frame, &interrupted) == 0;
    return interrupted != 0 ? _URC_END_OF_STACK : _URC_NO_REASON;
  };
  bool reached_start = false;
  _Unwind_Backtrace(visit, &reached_start);
  return reached_start;
}

/// A handler runs with its own signal blocked, unless it has asked otherwise. But so does a program that uses `ppoll`.
bool in_signal_handler() {
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  for (int number = 1; number < NSIG; ++number) {
    struct sigaction action{};
    if (sigismember(&blocked, number) != 1 || sigaction(number, nullptr, &action) != 0) continue;
    if (action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN) return !is_uninterrupted();
  }
  return false;
}

enum class Order : std::uint8_t { oldest_first, youngest_first };

void for_each_owner(Order order, const std::function<void(const AtExit::Actions&)>& visit) {
  Entries all = (ForksHeldOff(), entries());
  if (order == Order::youngest_first) std::ranges::reverse(all);
  for (const auto& entry : all) {
    if (entry->owner.inherited()) continue;
    const std::scoped_lock running(entry->running);
    visit(entry->actions);
  }
}

// At the last step a domain stops holding its peers off. All that works in it must have let its memory go by then.
void disown(AddressRange gone) {
  for_each_owner(gone.is_everything() ? Order::youngest_first : Order::oldest_first,
                 [gone](const AtExit::Actions& actions) {
                   if (actions.disown) actions.disown(gone);
                 });
}

/// The stack pointer of the function that has called `exit`, below which no frame of the program is alive. Nothing if
/// no such call is to be found in this thread.
std::optional<std::uintptr_t> stack_pointer_at_exit() {
  struct Search {
    std::optional<std::uintptr_t> pointer{};
    bool follows_exit = false;
  } search;
  const auto visit = [](_Unwind_Context* frame, void* state) {
    auto& [pointer, follows_exit] = *static_cast<Search*>(state);
    if (follows_exit) return pointer = _Unwind_GetCFA(frame), _URC_END_OF_STACK;
    const auto function = reinterpret_cast<Exit>(_Unwind_GetRegionStart(frame));
    follows_exit = function == &std::exit || function == c_library_exit();
    return _URC_NO_REASON;
  };
  _Unwind_Backtrace(visit, &search);
  return search.pointer;
}

AddressRange stack_below(pthread_t thread, std::uintptr_t pointer) {
  pthread_attr_t attributes;
  if (pthread_getattr_np(thread, &attributes) != 0) return {0, 0};
  void* lowest = nullptr;
  std::size_t size_bytes = 0;
  pthread_attr_getstack(&attributes, &lowest, &size_bytes);
  pthread_attr_destroy(&attributes);
  const auto begin = reinterpret_cast<std::uintptr_t>(lowest);
  return begin < pointer && pointer - begin <= size_bytes ? AddressRange{begin, pointer} : AddressRange{0, 0};
}

void take_first_step() {
  if (process_with_entries != getpid() || exit_has_begun.exchange(true)) return;
  const auto pointer = stack_pointer_at_exit().value_or(reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0)));
  run_while_exiting([thread = pthread_self(), pointer] { disown(stack_below(thread, pointer)); });
}

/// `exit` destroys its thread's own objects before it runs any handler. So does the end of a thread, which in a
/// forked child may be the first one.
struct ThreadWatch {
  ~ThreadWatch() {
    if (process_with_entries == getpid() && stack_pointer_at_exit()) take_first_step();
  }
};

[[gnu::constructor]] void watch_for_end_of_main() {
  next_exit();  // A signal handler must not be the first to look them up.
  c_library_exit();
  if (gettid() == getpid()) watch_this_thread_for_exit();
}

void run_at_exit(int /*status*/, void* /*unused*/) {
  if (process_with_entries != getpid()) return;
  run_while_exiting([] {
    disown({});
    for_each_owner(Order::oldest_first, [](const AtExit::Actions& actions) {
      if (actions.close) actions.close();
    });
  });
}

// A finalizer follows all of the program's handlers, but another library's static objects may be destroyed after it.
// A handler that it registers follows those too. Not one from `atexit`, which runs as its own library is finalized.
[[gnu::destructor]] void register_last_handler() {
  if (process_with_entries == getpid()) (void)on_exit(run_at_exit, nullptr);
}

}  // namespace

void watch_this_thread_for_exit() {
  if (is_library_thread()) return;
  thread_local const ThreadWatch watch;
}

// Handlers run youngest first. The only way to withdraw ours, so that they do not pile up, is to have it run.
// That takes the C library's lock on the handlers, which a child would inherit and wait for in its own `exit`. Before
// glibc 2.36 it also takes one that `fork` holds while it is held off, so there ours is registered only once.
void watch_all_threads_for_exit() {
  static constinit char owner = 0;
  static constinit thread_local bool withdrawing = false;
  static constinit bool registered = false;
  if (exit_has_begun) return;
  const ForksHeldOff held_off;
  if (std::exchange(registered, true)) {
    if (strverscmp(gnu_get_libc_version(), "2.36") < 0) return;
    withdrawing = true;
    abi::__cxa_finalize(&owner);
    withdrawing = false;
  }
  const auto handler = [](void* /*unused*/) {
    if (!withdrawing) take_first_step();
  };
  (void)abi::__cxa_atexit(handler, nullptr, &owner);
}

void run_while_exiting(const std::function<void()>& action) try {
  if (in_signal_handler()) return;
  const Uncancelable uncancelable;
  const auto task = std::make_shared<std::packaged_task<void()>>(action);
  const std::future<void> done = task->get_future();
  std::jthread thread = start_library_thread("sennit-exit", [task] { (*task)(); });
  if (done.wait_for(kLongestWait) == std::future_status::timeout) thread.detach();
} catch (const std::exception&) {
  return;  // The exit is then as abrupt as a crash.
}

AtExit::AtExit(Actions actions) : entry_(new Entry{std::move(actions)}) {
  watch_this_thread_for_exit();
  watch_all_threads_for_exit();
  const ForksHeldOff held_off;
  entries().push_back(entry_);
  process_with_entries = getpid();
}

AtExit::~AtExit() {
  const std::scoped_lock running(entry_->running);
  entry_->actions = {};
  const ForksHeldOff held_off;
  std::erase(entries(), entry_);
  if (entries().empty()) process_with_entries = 0;
}

void disown_if_exiting() {
  if (exit_has_begun && process_with_entries == getpid()) run_while_exiting([] { disown({}); });
}

}  // namespace sennit

// Nothing else of ours precedes the youngest handlers if a thread that has never used the library calls `exit`.
// It has another name here so as not to be `noexcept`: a handler may end its thread, which unwinds through it.
[[gnu::visibility("default")]] void exit_after_first_step(int status) asm("exit");
void exit_after_first_step(int status) {
  sennit::take_first_step();
  sennit::next_exit()(status);
  std::abort();
}
