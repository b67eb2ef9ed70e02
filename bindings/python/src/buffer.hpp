#pragma once

#include <optional>

#include "gil.hpp"
#include "sennit/buffers.hpp"

namespace sennit::python {

/// Throws `Error` if the object is an array on a GPU, such as CuPy's or torch's. Needs the GIL.
void refuse_device_array(py::handle object);

/// A view of a Python object's memory, which can be neither freed nor resized while this exists. Needs the GIL.
class Buffer {
 public:
  enum Access { read = PyBUF_SIMPLE, write = PyBUF_WRITABLE };

  enum Layout { contiguous = PyBUF_C_CONTIGUOUS, strided = PyBUF_STRIDES };

  Buffer(py::handle object, Access access, Layout layout = contiguous) {
    if (PyObject_GetBuffer(object.ptr(), &view_, int{layout} | PyBUF_FORMAT | access) != 0) {
      py::error_already_set no_buffer;
      refuse_device_array(object);
      no_buffer.restore();
      throw py::error_already_set();
    }
    try {
      if (holds_objects(view_.format))
        throw py::type_error("an array of Python objects holds pointers, which mean nothing to a peer");
      if (layout == strided && PyBuffer_IsContiguous(&view_, 'C') == 0) take_strides();
    } catch (...) {
      PyBuffer_Release(&view_);
      throw;
    }
  }
  Buffer(const Buffer&) = delete;
  ~Buffer() {
    call_or_park([this] { PyBuffer_Release(&view_); });
  }

  /// All of it, unless it has `strides`. Then only the size and the first element's address mean anything.
  Bytes bytes() const { return {static_cast<std::byte*>(view_.buf), static_cast<std::size_t>(view_.len)}; }
  /// Null if it is C-contiguous.
  const Strides* strides() const { return strides_ ? &*strides_ : nullptr; }
  template <class List>
  List as() const {
    return strides_ ? List(view_.buf, *strides_) : List(view_.buf, bytes().size());
  }

 private:
  void take_strides() {
    std::array<Dimension, PyBUF_MAX_NDIM> dimensions;
    for (int i = 0; i < view_.ndim; ++i)
      dimensions.at(i) = {static_cast<std::size_t>(view_.shape[i]), view_.strides[i]};
    strides_.emplace(view_.itemsize, std::span(dimensions).first(view_.ndim));
  }

  /// In the `struct` module's syntax, where the names of fields stand between colons.
  static bool holds_objects(const char* format) {
    for (bool in_name = false; format != nullptr && *format != '\0'; ++format) {
      if (*format == ':') in_name = !in_name;
      if (*format == 'O' && !in_name) return true;
    }
    return false;
  }

  Py_buffer view_{};
  std::optional<Strides> strides_;
};

}  // namespace sennit::python
