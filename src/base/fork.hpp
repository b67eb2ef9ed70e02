// What `fork` does to the library. A child gets copies of its parent's objects, perhaps in the middle of a change, but
// none of their threads. Whatever it did with them would be done in the parent's name. So an object belongs to the
// process that made it, and in any other it is inert:
//
// - the child has none of its sockets (`FileDescriptor::not_inherited`) and none of its shared memory, so a parent's
//   names are free, and its peers know that it has gone, as soon as it has;
// - it is never destroyed (`make_process_bound`);
// - every call on it fails with `Errc::closed` before it takes a lock (`OwningProcess`).
//
// The child may make objects of its own. See docs/api.md.
#pragma once

#include <cstdint>
#include <memory>

#include "base/uncancelable.hpp"

namespace sennit {

/// Remembers the process in which it was made. Unlike `getpid`, asking costs no system call.
class OwningProcess {
 public:
  bool inherited() const { return generation_ != current_generation; }
  /// Throws `Error` if this is a forked child of the process that made the object.
  void check() const {
    if (inherited()) [[unlikely]] {
      refuse();
    }
  }
  bool operator==(const OwningProcess&) const = default;

 private:
  [[noreturn, gnu::noinline]] static void refuse();

  /// How many forks lie between the process that loaded the library and this one. It changes only in a new child, which
  /// has one thread.
  static std::uint32_t current_generation;
  static const int watching_forks;
  std::uint32_t generation_ = current_generation;
};

/// While one of these exists, `fork` waits. So no child is made between opening something and marking it as not
/// inherited. A thread must not make a second, and closing a descriptor that is not inherited makes one.
class ForksHeldOff {
 public:
  ForksHeldOff();
  ~ForksHeldOff();
  ForksHeldOff(const ForksHeldOff&) = delete;
  ForksHeldOff& operator=(const ForksHeldOff&) = delete;
};

/// An allocator that runs destructors only in the process that made it.
template <class T>
struct ProcessBoundAllocator {
  using value_type = T;

  ProcessBoundAllocator() = default;
  template <class Other>
  explicit ProcessBoundAllocator(const ProcessBoundAllocator<Other>& other) : owner(other.owner) {}

  T* allocate(std::size_t count) { return std::allocator<T>().allocate(count); }
  void deallocate(T* memory, std::size_t count) {
    if (!owner.inherited()) std::allocator<T>().deallocate(memory, count);
  }
  template <class Object>
  void destroy(Object* object) {
    const Uncancelable uncancelable;
    if (!owner.inherited()) std::destroy_at(object);
  }
  bool operator==(const ProcessBoundAllocator&) const = default;

  OwningProcess owner;
};

/// As `std::make_shared`, but a forked child never destroys the object.
template <class T, class... Arguments>
std::shared_ptr<T> make_process_bound(Arguments&&... arguments) {
  return std::allocate_shared<T>(ProcessBoundAllocator<T>(), std::forward<Arguments>(arguments)...);
}

}  // namespace sennit
