#include "bindings.hpp"

namespace sennit::python {
namespace {

void translate(std::exception_ptr thrown) try {
  if (thrown) std::rethrow_exception(std::move(thrown));
} catch (const Error& error) {
  const std::string code(name(error.code()));
  const auto* peer_failed = dynamic_cast<const PeerFailed*>(&error);
  const py::object rank = py::cast(peer_failed != nullptr ? peer_failed->rank() : std::nullopt);
  call_or_park([&] {
    const auto own = [](PyObject* object) { return py::reinterpret_steal<py::object>(object); };
    PyObject* errors = PyImport_ImportModule("sennit.errors");
    PyObject* raised =
        errors ? PyObject_CallMethod(errors, "error_for", "ssO", code.c_str(), error.what(), rank.ptr()) : nullptr;
    own(errors);
    if (raised != nullptr) PyErr_SetObject(reinterpret_cast<PyObject*>(Py_TYPE(raised)), own(raised).ptr());
  });
}

py::handle rethrow;  ///< A function of pybind11's that throws the exception which its caller is handling.

}  // namespace

void direct::translate_exception() { Py_XDECREF(PyObject_CallNoArgs(rethrow.ptr())); }

void direct::refuse(const char* name, py::handle argument) {
  PyErr_Format(PyExc_TypeError, "%s(): the argument %.200R has the wrong type, or is out of range", name,
               argument.ptr());
  throw py::error_already_set();
}

PYBIND11_MODULE(_core, module) {
  module.attr("version") = SENNIT_VERSION;
  module.attr("ANY_PEER") = static_cast<int>(kAnyPeer);
  rethrow = py::cpp_function([] { throw; }).release();
  define_results(module);
  define_requests(module);
  py::class_<EndpointHandle> endpoint(module, "Endpoint");
  define_memory(module);
  define_endpoint(endpoint);
  define_operations(endpoint);
  define_job(endpoint);
  define_groups(module);
  define_checkpoints(module);
  define_signals(module);
  py::register_local_exception_translator(translate);
}

}  // namespace sennit::python
