#include "bindings/libfabric/errors.hpp"

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstring>

#include "bindings/libfabric/provider.hpp"

namespace sennit::plugin {
namespace {

int logged(int code, const std::exception& error) {
  // Clients routinely ask every provider for things that only some offer.
  log(code == FI_ENODATA ? FI_LOG_INFO : FI_LOG_WARN, error.what());
  return -code;
}

/// Clients would report it as a missing provider. This allocates nothing.
void show_lack(const std::exception& error) {
  std::array<char, kErrorTextBytes> text{};
  std::snprintf(text.data(), text.size(), "memory or another resource is short: %s. Check `ulimit -a`", error.what());
  show_once(text.data());
}

}  // namespace

void refuse(int code, const char* reason) { throw Refusal(code, reason); }

int refuse_for_exception() noexcept {
  try {
    throw;
  } catch (const Refusal& refusal) {
    return logged(refusal.code(), refusal);
  } catch (const Error& error) {
    // Clients would report these as a missing provider, and as an input/output error.
    if (error.code() == Errc::bad_setting || error.code() == Errc::system) show_once(error.what());
    if (error.code() == Errc::out_of_resources) show_lack(error);
    return logged(to_fi_errno(error.code()), error);
  } catch (const std::bad_alloc& error) {
    show_lack(error);
    return logged(FI_ENOMEM, error);
  } catch (const std::exception& error) {
    return logged(FI_EOTHER, error);
  }
}

int refuse_for(Errc code) {
  log(FI_LOG_WARN, explain(code));
  return -to_fi_errno(code);
}

int refuse_as_missing(const char* what) {
  log(FI_LOG_WARN, std::string("Sennit does not offer ") + what);
  return -FI_ENOSYS;
}

int to_fi_errno(Errc code) {
  // clang-format off
  switch (code) {
    case Errc::ok:               return FI_SUCCESS;
    case Errc::try_again:        return FI_EAGAIN;
    case Errc::invalid_argument:
    case Errc::unknown_peer:
    case Errc::misaligned:
    case Errc::bad_setting:      return FI_EINVAL;
    case Errc::too_large:        return FI_EMSGSIZE;
    case Errc::truncated:        return FI_ETRUNC;
    case Errc::no_message:       return FI_ENOMSG;
    case Errc::canceled:         return FI_ECANCELED;
    case Errc::bad_key:          return FI_EKEYREJECTED;
    case Errc::out_of_bounds:
    case Errc::access_denied:    return FI_EACCES;
    case Errc::unsupported:      return FI_EOPNOTSUPP;
    case Errc::no_route:         return FI_ENETUNREACH;
    case Errc::peer_unreachable:
    case Errc::peer_exited:
    case Errc::path_drops_data:  return FI_EHOSTUNREACH;
    case Errc::revoked:
    case Errc::written_off:
    case Errc::peer_restarted:
    case Errc::session_reset:    return FI_ECONNRESET;
    case Errc::peer_closed:      return FI_ESHUTDOWN;
    case Errc::peer_refused:
    case Errc::version_mismatch: return FI_ECONNREFUSED;
    case Errc::protocol_error:   return FI_EREMOTEIO;
    case Errc::timed_out:        return FI_ETIMEDOUT;
    case Errc::closed:           return FI_EOPBADSTATE;
    case Errc::out_of_resources: return FI_ENOMEM;
    case Errc::system:           return FI_EIO;
    case Errc::data_lost:        return FI_EIO;
    case Errc::ambiguous_restart:
    case Errc::values_differ:
    case Errc::overtaken:
    case Errc::device_memory:    return FI_EINVAL;
  }
  // clang-format on
  return FI_EOTHER;
}

std::size_t copy_text(std::string_view text, void* buffer, std::size_t buffer_bytes) {
  if (buffer == nullptr || buffer_bytes == 0) return 0;
  const std::size_t length = std::min(text.size(), buffer_bytes - 1);
  std::memmove(buffer, text.data(), length);
  static_cast<char*>(buffer)[length] = '\0';
  return length + 1;
}

}  // namespace sennit::plugin
