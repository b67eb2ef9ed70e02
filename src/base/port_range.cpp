#include "base/port_range.hpp"

#include <fmt/core.h>

#include <cerrno>

#include "base/file_descriptor.hpp"
#include "base/interface.hpp"
#include "base/secret.hpp"
#include "sennit/status.hpp"

namespace sennit {

bool take_port(const PortRange& range, PortUse use, const std::function<bool(std::uint16_t)>& take) {
  const auto start = static_cast<std::uint32_t>(unguessable_number());
  for (std::uint64_t step = 0; step < range.size(); ++step) {
    const auto port = static_cast<std::uint16_t>(range.first + (start + step) % range.size());
    if (use_of(port) == use && port != range.reserved && take(port)) return true;
  }
  return false;
}

bool take_any_port(const PortRange& range, PortUse use, const std::function<bool(std::uint16_t)>& take) {
  return take_port(range, use, take) ||
         take_port(range, use == PortUse::flow ? PortUse::endpoint : PortUse::flow, take);
}

std::uint16_t moved_into(const PortRange& range, std::uint16_t port) {
  if (range.empty() || range.contains(port)) return port;
  const unsigned first_odd = range.first | 1U;
  if (first_odd > range.last) return range.first;
  return static_cast<std::uint16_t>(first_odd + 2 * (port % ((range.last - first_odd) / 2 + 1)));
}

void throw_bind_error(const Address& wanted, const PortRange& range) {
  const int cause = errno;
  const bool from_range = wanted.port == 0 && !range.empty();
  if (cause == EACCES)
    throw Error(Errc::system, "this process may not bind that port: choose a SENNIT_PORT, or a root, of 1024 or more");
  if (cause == EADDRINUSE && from_range) {
    throw Error(Errc::system,
                fmt::format("every port of SENNIT_PORT={}-{} is in use at {}: widen the range, to 5 ports "
                            "for each rank of a machine, and one more for each NCCL communicator of each",
                            range.first, range.last, host_text(wanted)));
  }
  if (cause == EADDRINUSE) {
    throw Error(Errc::system, fmt::format("{} is in use: choose another SENNIT_PORT, such as the range 20000-20099 for "
                                          "several ranks a machine, or 0 for any free one",
                                          wanted.to_string()));
  }
  const std::string action = "bind to " + wanted.to_string();
  errno = cause;
  throw_system_error(action);
}

}  // namespace sennit
