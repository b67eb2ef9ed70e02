// What Python cannot do for itself about signals' handlers, which may run before the first line of any function.
#include <csignal>

#include "bindings.hpp"

namespace sennit::python {
namespace {

py::object take_exception() {
  const py::error_already_set error;
  if (error.trace()) PyException_SetTraceback(error.value().ptr(), error.trace().ptr());
  return error.value();
}

int raise_and_release(void* exception) {
  const auto owned = py::reinterpret_steal<py::object>(static_cast<PyObject*>(exception));
  PyErr_SetObject(py::type::handle_of(owned).ptr(), owned.ptr());
  return -1;
}

/// Makes a `__del__` of `function`. Python ignores a finalizer's exceptions, and so would lose Ctrl-C. If this one is
/// interrupted it runs again, and the exception is raised afterwards.
py::object uninterrupted_finalizer(const py::function& function) {
  const py::cpp_function finalize([function](py::handle self) {
    const auto succeeds = [&] {
      PyObject* result = nullptr;
      call_or_park([&] { result = PyObject_CallOneArg(function.ptr(), self.ptr()); });
      return static_cast<bool>(py::reinterpret_steal<py::object>(result));
    };
    if (succeeds()) return;
    py::object interruption = take_exception();
    if (!succeeds()) throw py::error_already_set();
    Py_AddPendingCall(&raise_and_release, interruption.release().ptr());
  });
  return py::reinterpret_steal<py::object>(PyInstanceMethod_New(finalize.ptr()));
}

/// As `signal.signal`, but what the kernel does stays as it is: its flags, and any handler that C code has put in
/// front.
void replace_handler(int number, const py::function& handler) {
  struct sigaction action{};
  sigaction(number, nullptr, &action);
  py::module_::import("_signal").attr("signal")(number, handler);
  sigaction(number, &action, nullptr);
}

}  // namespace

void define_signals(py::module_& module) {
  module.def("uninterrupted_finalizer", &uninterrupted_finalizer).def("replace_handler", &replace_handler);
}

}  // namespace sennit::python
