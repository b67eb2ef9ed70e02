// How failures cross into libfabric: refused calls as negative codes with a logged reason, failed operations as error
// entries that `fi_cq_strerror` can explain.
#pragma once

#include <rdma/fi_errno.h>

#include <sys/types.h>
#include <cstdint>
#include <stdexcept>

#include "sennit/status.hpp"

namespace sennit::plugin {

/// Room for the text that explains an error entry.
inline constexpr std::size_t kErrorTextBytes = 512;

/// Thrown to refuse a call. `code` is one of libfabric's, positive.
class Refusal : public std::runtime_error {
 public:
  Refusal(int code, const std::string& reason) : std::runtime_error(reason), code_(code) {}
  int code() const { return code_; }

 private:
  int code_;
};

[[noreturn, gnu::cold]] void refuse(int code, const char* reason);

inline void require(bool condition, int code, const char* reason) {
  if (!condition) [[unlikely]] {
    refuse(code, reason);
  }
}

/// Call while handling an exception: logs its reason and returns its code, negative.
int refuse_for_exception() noexcept;

/// Logs why the library refused a call, and returns the code for that, negative.
[[gnu::cold]] int refuse_for(Errc code);

/// Logs that `what` is not offered, and returns -FI_ENOSYS.
int refuse_as_missing(const char* what);

/// libfabric's nearest code, positive.
int to_fi_errno(Errc code);

/// What a posting call returns for the library's answer.
inline ssize_t posted(Status status) {
  if (status.ok()) [[likely]] {
    return 0;
  }
  return status == Errc::try_again ? -FI_EAGAIN : refuse_for(status.code());
}

/// Copies as much of the text as fits, always with its terminator. Returns how many bytes that took.
std::size_t copy_text(std::string_view text, void* buffer, std::size_t buffer_bytes);

}  // namespace sennit::plugin
