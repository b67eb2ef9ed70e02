#include "mpirun/key_sender.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>

#include "base/clock.hpp"
#include "base/job_key.hpp"
#include "base/obstacles.hpp"
#include "base/socket_address.hpp"
#include "job/bootstrap/launch.hpp"
#include "sennit/status.hpp"

namespace sennit::tool {
namespace {

/// Returns 0 or an `errno`.
int send_key(const FileDescriptor& socket, const Digest& encrypted_key) {
  return send(socket.get(), encrypted_key.data(), encrypted_key.size(), MSG_NOSIGNAL) >= 0 ? 0 : errno;
}

}  // namespace

KeySender::KeySender(const Settings& settings) : peer_timeout_(settings.peer_timeout) {
  const std::string nonce = generate_key_text();
  setenv(kMpirunKeyVariable, nonce.c_str(), 1);
  unsetenv(kKeyOfferVariable);
  unsetenv(kKeyExportedVariable);
  // A command that runs under `sennit run` may have the key of that.
  const std::string chosen =
      settings.key.empty() ? bootstrap::process_environment(bootstrap::kKeyVariable) : settings.key;
  key_text_ = chosen;
  if (!chosen.empty() && !settings.encrypt) {
    setenv(kKeyExportedVariable, "1", 1);
    return;
  }
  // They stay set, so that the user's `-x SENNIT_KEY` finds its variable.
  for (const char* name : {kChosenKeyVariable, bootstrap::kKeyVariable}) {
    if (std::getenv(name) != nullptr) setenv(name, "", 1);
  }
  try {
    offer_.emplace(chosen.empty() ? key_file_mixed_with(nonce) : Secret::from_text(chosen), nonce, !chosen.empty());
  } catch (const Error&) {
    const std::string drawn = generate_key_text();  // All ranks then ask for it.
    offer_.emplace(Secret::from_text(drawn), nonce, false);
    if (settings.encrypt) key_text_ = drawn;
  }
  setenv(kKeyOfferVariable, offer_->text().c_str(), 1);
}

void KeySender::take(std::string_view news) {
  const std::optional<KeyOffer::Answer> answer = offer_ ? offer_->answer(news) : std::nullopt;
  if (!answer || answer->addresses.empty()) return;
  std::vector<int> errors;
  errors.reserve(answer->addresses.size());
  for (const Address& address : answer->addresses) errors.push_back(begin_delivery(*answer, address));
  if (std::ranges::count(errors, 0) != 0) {
    refused_since_.erase(answer->addresses);
  } else if (now() - refused_since_.try_emplace(answer->addresses, now()).first->second > peer_timeout_) {
    throw Error(
        Errc::no_route,
        fmt::format("the rank at {} needs the job's key, but this machine refuses to send there at all: {}; {}. "
                    "If only the ranks can reach each other, give all machines the same ~/.sennit/key, and "
                    "unset SENNIT_KEY",
                    answer->addresses[0].to_string(), std::generic_category().message(errors[0]),
                    remedy_for_send_error(errors[0])));
  }
}

int KeySender::begin_delivery(const KeyOffer::Answer& answer, const Address& to) {
  if (deliveries_.size() > quarter_of_descriptors()) deliveries_.pop_front();
  const SocketAddress rank = SocketAddress::from(to);
  FileDescriptor opened(socket(rank.generic.sa_family, answer.socket_type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!opened || (connect(opened.get(), &rank.generic, rank.size()) != 0 && errno != EINPROGRESS)) return errno;
  const int error = send_key(opened, answer.encrypted_key);
  if (error != EAGAIN) return error;
  deliveries_.push_back({std::move(opened), answer.encrypted_key});
  return 0;
}

void KeySender::send_ready() {
  std::erase_if(deliveries_, [](const Delivery& each) { return send_key(each.socket, each.encrypted_key) != EAGAIN; });
}

}  // namespace sennit::tool
