#include "wire/cipher.hpp"

namespace sennit::wire {

Cipher::Cipher(const Secret& job_key) : job_key_(job_key) {}

const PacketKey& Cipher::keyed(const KeyName& name) {
  // The low bits of a nonce are a peer's index, and the high ones are random.
  CachedKey& cached = cache_[((name.sender_nonce + 3 * name.receiver_nonce) >> 32) % cache_.size()];
  if (cached.name != name) cached = {name, PacketKey(job_key_, name)};
  return cached.key;
}

void Cipher::encrypt(const KeyName& name, std::uint64_t number, Bytes packet, const std::byte* body) {
  reserve_up_to(number + 1);
  keyed(name).seal(packet, number, body);
}

std::optional<std::uint64_t> Cipher::decrypt(const KeyName& name, Bytes packet) {
  return keyed(name).open(packet) ? std::optional(number_of(packet)) : std::nullopt;
}

}  // namespace sennit::wire
