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

/// Does as `function`, but returns a list whose items are all `element`s as it is. For such a list no Python code runs,
/// and so no signal's handler either.
py::cpp_function bypassing_lists(const py::function& function, const py::type& element) {
  return {[function, element](const py::object& value) -> py::object {
    if (!PyList_CheckExact(value.ptr())) return function(value);
    for (const py::handle item : value) {
      if (!py::isinstance(item, element)) return function(value);
    }
    return value;
  }};
}

}  // namespace

PYBIND11_MODULE(_core, module) {
  module.attr("version") = SENNIT_VERSION;
  module.attr("ANY_PEER") = static_cast<int>(kAnyPeer);
  module.def("bypassing_lists", &bypassing_lists);
  define_results(module);
  define_requests(module);
  py::class_<EndpointHandle> endpoint(module, "Endpoint");
  define_memory(module);
  define_endpoint(endpoint);
  define_operations(endpoint);
  define_job(endpoint);
  define_groups(module);
  define_checkpoints(module);
  py::register_local_exception_translator(translate);
}

}  // namespace sennit::python
