// A libfabric object is a C struct with tables of function pointers. Each of ours is a class derived from that struct,
// and `Call` makes a table's entry out of one of its methods.
#pragma once

#include <rdma/fabric.h>

#include <atomic>
#include <type_traits>
#include <utility>

#include "bindings/libfabric/errors.hpp"

namespace sennit::plugin {

/// The object behind one of libfabric's handles: its own struct, or the `fid` that the struct starts with.
template <class T, class Handle>
T& object_of(Handle* handle) {
  return *static_cast<T*>(reinterpret_cast<typename T::Struct*>(handle));
}

template <class T, class Result, class Method, class Handle, class... Arguments>
Result call_guarded(Method method, Handle* handle, Arguments... arguments) noexcept {
  try {
    if constexpr (std::is_member_function_pointer_v<Method>) {
      return (object_of<T>(handle).*method)(arguments...);
    } else {
      return method(object_of<T>(handle), arguments...);
    }
  } catch (...) {
    const int code = refuse_for_exception();
    if constexpr (std::is_signed_v<Result>) return code;
    return Result{};
  }
}

/// `Call<&T::method>::from_c` calls the method on a handle's object, and turns exceptions into codes. A function whose
/// first parameter is the object serves too.
template <auto kMethod>
struct Call;

template <class T, class Result, class... Arguments, Result (T::*kMethod)(Arguments...)>
struct Call<kMethod> {
  template <class Handle>
  static Result from_c(Handle* handle, Arguments... arguments) {
    return call_guarded<T, Result>(kMethod, handle, arguments...);
  }
};

template <class T, class Result, class... Arguments, Result (*kFunction)(T&, Arguments...)>
struct Call<kFunction> {
  template <class Handle>
  static Result from_c(Handle* handle, Arguments... arguments) {
    return call_guarded<T, Result>(kFunction, handle, arguments...);
  }
};

/// A string as a template argument.
template <std::size_t kSize>
struct Feature {
  constexpr Feature(const char (&text)[kSize]) {
    for (std::size_t i = 0; i < kSize; ++i) name[i] = text[i];
  }
  char name[kSize]{};
};

/// A table's entry for what Sennit does not offer: `NotOffered<"passive endpoints">::from_c`.
template <Feature kFeature>
struct NotOffered {
  template <class Result, class... Arguments>
  static Result from_c(Arguments...) {
    return refuse_as_missing(kFeature.name);
  }
};

/// The base of every object: `Self` is the class, `FidStruct` libfabric's struct and `kFidClass` its `FI_CLASS_*`.
/// `Self` may hide `bind` and `control` with its own.
template <class Self, class FidStruct, std::size_t kFidClass>
class Object : public FidStruct {
 public:
  using Struct = FidStruct;

  Object(const Object&) = delete;
  Object& operator=(const Object&) = delete;

  /// The object behind a `fid` that the client says is one of these.
  static Self& from(::fid* handle) {
    require(handle != nullptr && handle->fclass == kFidClass, FI_EINVAL, "this kind of object cannot be used here");
    return object_of<Self>(handle);
  }

  int bind(::fid* /*other*/, std::uint64_t /*flags*/) { return refuse_as_missing("binding to this kind of object"); }
  int control(int /*command*/, void* /*argument*/) { return refuse_as_missing("this control command"); }

 protected:
  explicit Object(void* context) : FidStruct{} {
    static fi_ops table = {
        .size = sizeof(fi_ops),
        .close = Call<&close>::from_c,
        .bind = Call<&bind_self>::from_c,
        .control = Call<&control_self>::from_c,
        .ops_open = NotOffered<"extensions">::from_c,
    };
    this->fid = {.fclass = kFidClass, .context = context, .ops = &table};
  }
  ~Object() = default;

 private:
  template <class>
  friend class Use;

  static int close(Self& self) {
    require(self.users_ == 0, FI_EBUSY, "close the objects that use this one first");
    delete &self;
    return 0;
  }
  static int bind_self(Self& self, ::fid* other, std::uint64_t flags) { return self.bind(other, flags); }
  static int control_self(Self& self, int command, void* argument) { return self.control(command, argument); }

  std::atomic<std::size_t> users_ = 0;
};

/// A pointer that keeps `fi_close` from closing what it points at.
template <class T>
class Use {
 public:
  Use() = default;
  Use(T& object) : object_(&object) { ++object.users_; }
  Use(Use&& other) noexcept : object_(std::exchange(other.object_, nullptr)) {}
  Use& operator=(Use other) noexcept {
    std::swap(object_, other.object_);
    return *this;
  }
  ~Use() {
    if (object_ != nullptr) --object_->users_;
  }

  T* get() const { return object_; }
  T* operator->() const { return object_; }
  explicit operator bool() const { return object_ != nullptr; }

 private:
  T* object_ = nullptr;
};

}  // namespace sennit::plugin
