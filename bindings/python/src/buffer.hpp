#pragma once

#include "gil.hpp"
#include "sennit/buffers.hpp"

namespace sennit::python {

/// Throws `Error` if the object is an array on a GPU, such as CuPy's or torch's. Needs the GIL.
void refuse_device_array(py::handle object);

/// A view of a Python object's memory, which can be neither freed nor resized while this exists. Needs the GIL.
class Buffer {
 public:
  enum Access { read = PyBUF_SIMPLE, write = PyBUF_WRITABLE };

  Buffer(py::handle object, Access access) {
    if (PyObject_GetBuffer(object.ptr(), &view_, PyBUF_C_CONTIGUOUS | PyBUF_FORMAT | access) != 0) {
      py::error_already_set no_buffer;
      refuse_device_array(object);
      no_buffer.restore();
      throw py::error_already_set();
    }
    if (!holds_objects(view_.format)) return;
    PyBuffer_Release(&view_);
    throw py::type_error("an array of Python objects holds pointers, which mean nothing to a peer");
  }
  Buffer(const Buffer&) = delete;
  ~Buffer() {
    call_or_park([this] { PyBuffer_Release(&view_); });
  }

  Bytes bytes() const { return {static_cast<std::byte*>(view_.buf), static_cast<std::size_t>(view_.len)}; }

 private:
  /// In the `struct` module's syntax, where the names of fields stand between colons.
  static bool holds_objects(const char* format) {
    for (bool in_name = false; format != nullptr && *format != '\0'; ++format) {
      if (*format == ':') in_name = !in_name;
      if (*format == 'O' && !in_name) return true;
    }
    return false;
  }

  Py_buffer view_{};
};

}  // namespace sennit::python
