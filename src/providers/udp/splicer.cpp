#include "providers/udp/splicer.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <cerrno>
#include <cstdint>

namespace sennit::udp {
namespace {

/// 16 pages, which is what a pipe holds and one less than a packet in the kernel can refer to.
constexpr std::size_t kBufferBytes = 64 << 10;
/// One huge page, which the kernel can pin in one step.
constexpr std::size_t kPoolBytes = 2 << 20;
static_assert(kBufferBytes >= ProviderLimits::most_burst_bytes);

std::uintptr_t number_of(const std::byte* address) { return reinterpret_cast<std::uintptr_t>(address); }

}  // namespace

Splicer::~Splicer() {
  if (!mapping_.empty()) ::munmap(mapping_.data(), mapping_.size());
}

std::byte* Splicer::lend() {
  if (enabled_ && buffers_ == nullptr) enabled_ = map_buffers();
  if (!enabled_ || free_.empty()) return nullptr;
  std::byte* buffer = free_.back();
  free_.pop_back();
  return buffer;
}

void Splicer::take_back(std::byte* buffer, bool acknowledged) {
  // The kernel keeps the old pages for as long as it needs them, and gives us fresh ones.
  if (acknowledged || ::madvise(buffer, kBufferBytes, MADV_DONTNEED) == 0) free_.push_back(buffer);
}

bool Splicer::map_buffers() try {
  free_.reserve(kPoolBytes / kBufferBytes);
  void* mapping = ::mmap(nullptr, 2 * kPoolBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) return false;
  mapping_ = {static_cast<std::byte*>(mapping), 2 * kPoolBytes};
  buffers_ = mapping_.data() + -number_of(mapping_.data()) % kPoolBytes;
  ::madvise(buffers_, kPoolBytes, MADV_HUGEPAGE);
  ::madvise(buffers_, kPoolBytes, MADV_DONTFORK);  // Else a child would cost us the huge page, by copy-on-write.
  for (std::size_t end = kPoolBytes; end != 0; end -= kBufferBytes) free_.push_back(buffers_ + end - kBufferBytes);
  return true;
} catch (const std::bad_alloc&) {
  return false;
}

bool Splicer::takes(const Burst& burst) const {
  if (!enabled_ || buffers_ == nullptr || burst.pieces.size() != 1) return false;
  const ConstBytes bytes = burst.pieces.front().bytes;
  const std::uintptr_t offset = number_of(bytes.data()) - number_of(buffers_);
  return offset < kPoolBytes && offset % kBufferBytes == 0 && bytes.size() > burst.packet_bytes;
}

bool Splicer::fill_pipe(ConstBytes bytes) {
  if (!pipe_in_) {
    int ends[2];
    if (::pipe2(ends, O_NONBLOCK | O_CLOEXEC) != 0) return false;
    pipe_out_ = FileDescriptor(ends[0]);
    pipe_in_ = FileDescriptor(ends[1]);
  }
  const iovec pages{const_cast<std::byte*>(bytes.data()), bytes.size()};
  enabled_ = ::syscall(SYS_vmsplice, pipe_in_.get(), &pages, 1, SPLICE_F_NONBLOCK) == std::ssize(bytes);
  return enabled_;
}

bool Splicer::send(int socket, const msghdr& empty_message, ConstBytes bytes) {
  const bool corked = fill_pipe(bytes) && ::syscall(SYS_sendmsg, socket, &empty_message, MSG_MORE) == 0;
  if (corked &&
      ::syscall(SYS_splice, pipe_out_.get(), nullptr, socket, nullptr, bytes.size(), 0) == std::ssize(bytes)) {
    return true;
  }
  const int cause = errno;
  if (corked) ::send(socket, nullptr, 0, 0);  // Or the next burst would be appended to this one, for its destination.
  pipe_in_ = {};
  pipe_out_ = {};
  errno = cause;
  return false;
}

}  // namespace sennit::udp
