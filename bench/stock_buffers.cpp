// For LD_PRELOAD: gives a process the socket buffers that an ordinary user gets from a kernel before Linux 6.18, whose
// net.core.rmem_max and wmem_max are 208 KB. A network namespace cannot lower those.
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

extern "C" [[gnu::visibility("default")]] int setsockopt(int socket, int level, int name, const void* value,
                                                         socklen_t size) noexcept {
  constexpr int kStockLimit = 212992;
  if (level == SOL_SOCKET && (name == SO_RCVBUFFORCE || name == SO_SNDBUFFORCE)) {
    errno = EPERM;
    return -1;
  }
  const bool is_buffer = level == SOL_SOCKET && (name == SO_RCVBUF || name == SO_SNDBUF) && size == sizeof(int);
  const int bytes = is_buffer ? std::min(*static_cast<const int*>(value), kStockLimit) : 0;
  return static_cast<int>(syscall(SYS_setsockopt, socket, level, name, is_buffer ? &bytes : value, size));
}
