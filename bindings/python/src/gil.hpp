// Releasing the GIL, safely at exit too. Once the interpreter is shutting down, CPython ends any other thread that asks
// for the GIL with `pthread_exit`. That unwinds the stack: it aborts the process at a `noexcept` frame, and elsewhere
// runs destructors without the GIL. So such a thread is parked for good, as CPython itself does from 3.14 on.
#pragma once

#include <pybind11/pybind11.h>
#include <unistd.h>

#include <optional>

namespace sennit::python {

namespace py = pybind11;

/// Runs a call of the C API that may give up the GIL and take it again. The call must not throw.
template <class Call>
[[gnu::noinline]] void call_or_park(Call call) {
  struct ParkIfUnwound {
    ~ParkIfUnwound() {
      while (!returned) pause();
    }
    volatile bool returned = false;
  } guard;
  call();
  guard.returned = true;
}

/// How many of this thread's calls into the library are waiting for a signal's handler to return.
inline thread_local int interrupted_calls = 0;

/// Runs Python's signal handlers, and throws what they raise, such as Ctrl-C's `KeyboardInterrupt`.
inline void check_signals() {
  ++interrupted_calls;
  const bool raised = PyErr_CheckSignals() != 0;
  --interrupted_calls;
  if (raised) throw py::error_already_set();
}

/// In place of `py::gil_scoped_release`.
class GilReleased {
 public:
  GilReleased() : thread_(PyEval_SaveThread()) {}
  GilReleased(const GilReleased&) = delete;
  ~GilReleased() { restore(); }

  /// Takes the GIL for long enough to do as `check_signals`.
  void check_signals() {
    restore();
    try {
      python::check_signals();
    } catch (const py::error_already_set&) {
      thread_ = PyEval_SaveThread();
      throw;
    }
    thread_ = PyEval_SaveThread();
  }

 private:
  void restore() {
    call_or_park([this] { PyEval_RestoreThread(thread_); });
  }

  PyThreadState* thread_;
};

using WithoutGil = py::call_guard<GilReleased>;

}  // namespace sennit::python
