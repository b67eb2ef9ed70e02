#pragma once

#include <sys/mman.h>

#include <new>

#include "base/file_descriptor.hpp"

namespace sennit::sim {

/// One plain object that forked children see and change too.
template <class T>
class SharedWithChildren {
 public:
  SharedWithChildren() {
    void* memory = mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw_system_error("map shared memory");
    object_ = new (memory) T();
  }
  SharedWithChildren(const SharedWithChildren&) = delete;
  ~SharedWithChildren() { munmap(object_, sizeof(T)); }

  T& operator*() const { return *object_; }
  T* operator->() const { return object_; }

 private:
  T* object_;
};

}  // namespace sennit::sim
