#include "wire/cipher_choice.hpp"

#include <fmt/core.h>

#include "wire/aegis/aegis.hpp"
#include "wire/aes_gcm/aes_gcm.hpp"

namespace sennit::wire {

bool offers_aegis(const Settings& settings) {
  return settings.encrypt && settings.cipher == CipherChoice::automatic && !Aegis::available().empty();
}

std::string describe_cipher(const Settings& settings) {
  if (!settings.encrypt) return "none";
  if (offers_aegis(settings)) return fmt::format("AEGIS-128L by {}", Aegis::available().front().instructions);
  const std::string_view obstacle = AesGcm::ipsec_mb_obstacle();
  return obstacle.empty() ? "AES-256-GCM by ipsec-mb" : fmt::format("AES-256-GCM by OpenSSL, since {}", obstacle);
}

}  // namespace sennit::wire
