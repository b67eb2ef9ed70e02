#include "base/file_descriptor.hpp"

#include <fmt/core.h>

#include <cerrno>
#include <system_error>

#include "sennit/status.hpp"

namespace sennit {

void throw_system_error(std::string_view what) {
  const int cause = errno;
  const bool exhausted = cause == EMFILE || cause == ENFILE || cause == ENOMEM || cause == ENOSPC || cause == ENOBUFS;
  throw Error(exhausted ? Errc::out_of_resources : Errc::system,
              fmt::format("cannot {}: {}{}", what, std::generic_category().message(cause),
                          cause == EMFILE ? " (raise `ulimit -n`)" : ""));
}

}  // namespace sennit
