// Calls and objects for what every message passes through, on Python's C API. pybind11's own cost several times as much
// as the message: it gathers a call's arguments in vectors, and enters each object in its tables. It still converts the
// arguments, results and exceptions of these.
#pragma once

#include <pybind11/stl.h>
#include <structmember.h>

#include <array>
#include <functional>
#include <tuple>

#include "gil.hpp"

namespace sennit::python {

/// Takes over a new reference from the C API, or throws its error.
inline py::object owned(PyObject* object) {
  if (object == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(object);
}

/// A Python class whose objects hold a `T`. Only C++ can make them.
template <class T>
class DirectClass {
 public:
  /// `name` is qualified, and must be a literal.
  static py::handle define(py::module_& module, const char* name, const char* doc) {
    static std::array<PyMemberDef, 2> members{
        {{"__weaklistoffset__", T_PYSSIZET, offsetof(Object, weak_references), READONLY, nullptr}}};
    std::array<PyType_Slot, 4> slots{{{Py_tp_dealloc, reinterpret_cast<void*>(&destroy)},
                                      {Py_tp_members, members.data()},
                                      {Py_tp_doc, const_cast<char*>(doc)}}};
    PyType_Spec spec{name, sizeof(Object), 0, Py_TPFLAGS_DEFAULT | Py_TPFLAGS_DISALLOW_INSTANTIATION, slots.data()};
    const py::handle type = owned(PyType_FromSpec(&spec)).release();
    type_ = reinterpret_cast<PyTypeObject*>(type.ptr());
    module.attr(type.attr("__name__")) = type;
    return type;
  }

  static py::handle make(T value) {
    py::object object = owned(PyType_GenericAlloc(type_, 0));
    new (parts_of(object.ptr()).value) T(std::move(value));
    return object.release();
  }

  /// Null if it is of another class.
  static T* in(py::handle object) {
    if (!Py_IS_TYPE(object.ptr(), type_)) return nullptr;
    return std::launder(reinterpret_cast<T*>(parts_of(object.ptr()).value));
  }

 private:
  struct Object {
    PyObject head;
    PyObject* weak_references;
    alignas(T) std::byte value[sizeof(T)];
  };

  static Object& parts_of(PyObject* object) { return *reinterpret_cast<Object*>(object); }

  static void destroy(PyObject* object) {
    if (parts_of(object).weak_references != nullptr) PyObject_ClearWeakRefs(object);
    {
      const py::error_scope kept;  // An exception may be unwinding, and the destructor may run Python code.
      std::destroy_at(in(object));
    }
    PyObject_Free(object);
    Py_DECREF(type_);
  }

  static inline PyTypeObject* type_ = nullptr;
};

/// The base of a `type_caster` that gives functions a reference to what such an object holds.
template <class T, class Held = T>
class DirectCaster {
 public:
  static constexpr auto name = py::detail::const_name("object");
  template <class>
  using cast_op_type = T&;

  bool load(py::handle object, bool /*convert*/) { return (held_ = DirectClass<Held>::in(object)) != nullptr; }
  operator T&() { return *held_; }  // NOLINT(google-explicit-constructor): pybind11 asks for it.

 private:
  Held* held_ = nullptr;
};

namespace direct {

template <class Result, class... Parameters>
std::tuple<Parameters...> parameters_of(Result (*)(Parameters...));
template <class Result, class Self, class... Parameters>
std::tuple<Self&, Parameters...> parameters_of(Result (Self::*)(Parameters...));
template <class Result, class Self, class... Parameters>
std::tuple<Self&, Parameters...> parameters_of(Result (Self::*)(Parameters...) const);

/// Call it while handling an exception. Sets Python's error to what pybind11 makes of that.
void translate_exception();
[[noreturn]] void refuse(const char* name, py::handle argument);

/// Calls a function, or a member function, whose first parameter is `self`. Returns as the C API does.
template <auto function, class Parameters = decltype(parameters_of(function)),
          class Places = std::make_index_sequence<std::tuple_size_v<Parameters>>>
struct Call;

template <auto function, class... Parameters, std::size_t... place>
struct Call<function, std::tuple<Parameters...>, std::index_sequence<place...>> {
  static inline const char* name = nullptr;

  static PyObject* method(PyObject* self, PyObject* const* others, Py_ssize_t count) try {
    if (count + 1 != sizeof...(Parameters)) throw py::type_error(std::string(name) + "(): wrong number of arguments");
    const std::array<py::handle, sizeof...(Parameters)> arguments{(place == 0 ? self : others[place - 1])...};
    std::tuple<py::detail::make_caster<Parameters>...> casters;
    ((std::get<place>(casters).load(arguments[place], true) ? void() : refuse(name, arguments[place])), ...);
    const auto call = [&] {
      return std::invoke(function, py::detail::cast_op<Parameters>(std::move(std::get<place>(casters)))...);
    };
    using Result = decltype(call());
    if constexpr (std::is_void_v<Result>) {
      call();
      return py::none().release().ptr();
    } else {
      return py::detail::make_caster<Result>::cast(call(), py::return_value_policy::move, self).ptr();
    }
  } catch (py::error_already_set& error) {
    error.restore();
    return nullptr;
  } catch (const std::exception&) {
    translate_exception();
    return nullptr;
  }

  static PyObject* get(PyObject* self, void*) { return method(self, nullptr, 0); }

  static int set(PyObject* self, PyObject* value, void*) {
    return py::reinterpret_steal<py::object>(method(self, &value, value != nullptr ? 1 : 0)) ? 0 : -1;
  }
};

}  // namespace direct

/// Adds members to a class, which may be one of pybind11's. A function can serve as only one member.
class DirectMembers {
 public:
  explicit DirectMembers(py::handle type) : type_(type) {}

  /// It takes no keywords.
  template <auto function>
  DirectMembers& method(const char* name) {
    using Call = direct::Call<function>;
    const auto untyped = reinterpret_cast<void (*)()>(&Call::method);
    static PyMethodDef definition{Call::name = name, reinterpret_cast<PyCFunction>(untyped), METH_FASTCALL, nullptr};
    return add(name, PyDescr_NewMethod(type(), &definition));
  }

  template <auto function>
  DirectMembers& getter(const char* name, const char* doc = nullptr) {
    using Call = direct::Call<function>;
    static PyGetSetDef definition{Call::name = name, &Call::get, nullptr, doc, nullptr};
    return add(name, PyDescr_NewGetSet(type(), &definition));
  }

  template <auto function>
  DirectMembers& setter(const char* name) {
    using Call = direct::Call<function>;
    static PyGetSetDef definition{Call::name = name, nullptr, &Call::set, nullptr, nullptr};
    return add(name, PyDescr_NewGetSet(type(), &definition));
  }

 private:
  PyTypeObject* type() const { return reinterpret_cast<PyTypeObject*>(type_.ptr()); }

  DirectMembers& add(const char* name, PyObject* descriptor) {
    type_.attr(name) = owned(descriptor);
    return *this;
  }

  py::handle type_;
};

}  // namespace sennit::python
