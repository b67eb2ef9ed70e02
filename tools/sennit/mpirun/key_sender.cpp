#include "mpirun/key_sender.hpp"

#include <cerrno>
#include <cstdlib>

#include "base/job_key.hpp"
#include "base/socket_address.hpp"
#include "job/bootstrap/launch.hpp"
#include "sennit/status.hpp"

namespace sennit::tool {
namespace {

Secret make_key(std::string_view nonce) try { return key_file_mixed_with(nonce); } catch (const Error&) {
  return Secret::generate();  // All ranks then ask for it.
}

}  // namespace

KeySender::KeySender(const Settings& settings) {
  const std::string nonce = generate_key_text();
  setenv(kMpirunKeyVariable, nonce.c_str(), 1);
  unsetenv(kKeyOfferVariable);
  unsetenv(kKeyExportedVariable);
  // A command that runs under `sennit run` may have the key of that.
  const std::string chosen =
      settings.key.empty() ? bootstrap::process_environment(bootstrap::kKeyVariable) : settings.key;
  if (!chosen.empty() && !settings.encrypt) {
    setenv(kKeyExportedVariable, "1", 1);
    return;
  }
  // They stay set, so that the user's `-x SENNIT_KEY` finds its variable.
  for (const char* name : {kChosenKeyVariable, bootstrap::kKeyVariable}) {
    if (std::getenv(name) != nullptr) setenv(name, "", 1);
  }
  offer_.emplace(chosen.empty() ? make_key(nonce) : Secret::from_text(chosen), nonce, !chosen.empty());
  setenv(kKeyOfferVariable, offer_->text().c_str(), 1);
}

void KeySender::take(std::string_view news) {
  const std::optional<KeyOffer::Answer> answer = offer_ ? offer_->answer(news) : std::nullopt;
  if (!answer) return;
  for (const Address& address : answer->addresses) {
    if (deliveries_.size() > quarter_of_descriptors()) deliveries_.pop_front();
    const SocketAddress rank = SocketAddress::from(address);
    FileDescriptor opened(socket(rank.generic.sa_family, answer->socket_type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (opened && (connect(opened.get(), &rank.generic, rank.size()) == 0 || errno == EINPROGRESS))
      deliveries_.push_back({std::move(opened), answer->encrypted_key});
  }
}

void KeySender::send_ready() {
  std::erase_if(deliveries_, [](const Delivery& each) {
    return send(each.socket.get(), each.encrypted_key.data(), sizeof(Digest), MSG_NOSIGNAL) >= 0 || errno != EAGAIN;
  });
}

}  // namespace sennit::tool
