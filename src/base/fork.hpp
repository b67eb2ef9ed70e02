// What `fork` does to the library. A child gets copies of its parent's objects, perhaps in the middle of a change, but
// none of their threads. Whatever it did with them would be done in the parent's name. So an object belongs to the
// process that made it, and in any other it is inert:
//
// - the child has none of its sockets (`FileDescriptor::not_inherited`) and none of its shared memory, so a parent's
//   names are free, and its peers know that it has gone, as soon as it has;
// - it is never destroyed (`make_process_bound`);
// - every call on it fails with `Errc::closed` before it takes a lock (`OwningProcess`).
//
// The child may make objects of its own. A child of `_Fork` or of a raw `clone` runs no handler, so it keeps the
// sockets, but the rest holds there too. See docs/api.md.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "base/uncancelable.hpp"

namespace sennit {

/// Remembers the process in which it was made. Unlike `getpid`, asking costs no system call.
class OwningProcess {
 public:
  bool inherited() const { return generation_ != current.generation.load(std::memory_order_relaxed); }
  /// Throws `Error` if this is a forked child of the process that made the object.
  void check() const {
    if (inherited()) [[unlikely]] {
      refuse();
    }
  }
  bool operator==(const OwningProcess&) const = default;

 private:
  [[noreturn, gnu::noinline]] static void refuse();

  /// Gives this process a number that none of its ancestors has, unless it has one already.
  static std::uint32_t own_generation();

#ifdef __x86_64__
  static constexpr std::size_t kLargestPageBytes = 4 << 10;
#else
  static constexpr std::size_t kLargestPageBytes = 64 << 10;
#endif
  /// The kernel fills this page with zeros in a child, however that was made.
  struct alignas(kLargestPageBytes) WipedPage {
    std::atomic<std::uint32_t> generation;  ///< 0 until this process has made an object.
  };
  static WipedPage current;
  static const int watching_forks;
  std::uint32_t generation_ = own_generation();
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
