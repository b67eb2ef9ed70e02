#pragma once

#include <cstddef>
#include <utility>

#include "base/file_descriptor.hpp"
#include "sennit/buffers.hpp"

namespace sennit::shm {

enum class Access : bool { read_only, read_write };

/// A mapping of shared memory that has no name, and so vanishes with the last process that maps it.
class Segment {
 public:
  /// New zeroed memory. `file` is set to the descriptor by which others can map it, with at most the rights `others`.
  /// Throws `Error`.
  static Segment create(std::size_t size, Access others, FileDescriptor& file);
  /// Maps a peer's memory. Throws `Error` unless it is of this size and sealed, so that touching it can never fault.
  static Segment map(const FileDescriptor& file, std::size_t size, Access access);

  Segment() = default;
  Segment(Segment&& other) noexcept : data_(std::exchange(other.data_, nullptr)), size_(other.size_) {}
  Segment& operator=(Segment&& other) noexcept {
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    return *this;
  }
  ~Segment();

  template <class T>
  T* as() const {
    return static_cast<T*>(data_);
  }

 private:
  Segment(const FileDescriptor& file, std::size_t size, Access access);

  void* data_ = nullptr;
  std::size_t size_ = 0;
};

/// Gives the whole pages within this part of a writable segment back to the kernel, so that all who map them find
/// zeros. If the kernel refuses, as it does for locked memory, they stay as they are.
void free_pages(Bytes part);

}  // namespace sennit::shm
