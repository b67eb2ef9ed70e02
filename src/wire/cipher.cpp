#include "wire/cipher.hpp"

#include "wire/session_packet.hpp"

namespace sennit::wire {

Cipher::Cipher(const Secret& job_key) : job_key_(job_key) {
  for (CachedKey& cached : cache_) cached.gcm = AesGcm::make();
}

AesGcm& Cipher::keyed(const KeyName& name) {
  // The low bits of a nonce are a peer's index, and the high ones are random.
  CachedKey& cached = cache_[((name.sender_nonce + 3 * name.receiver_nonce) >> 32) % cache_.size()];
  if (cached.name != name) [[unlikely]] {
    cached.gcm->set_key(job_key_.sign("sennit packet key 1", {bytes_of(name)}));
    cached.name = name;
  }
  return *cached.gcm;
}

void Cipher::encrypt(const KeyName& name, std::uint64_t number, Bytes packet, const std::byte* body) {
  reserve_up_to(number + 1);
  store(packet.data(), std::uint32_t{0});  // The tag does the checksum's work.
  const Bytes text = packet.subspan(Header::kBytes, packet.size() - Header::kBytes - kTrailerBytes);
  const AesGcm::Tag tag = keyed(name).encrypt(number, packet.first<Header::kBytes>(),
                                              {body != nullptr ? body : text.data(), text.size()}, text.data());
  store(packet.last(kTrailerBytes).data(), number);
  store(packet.last(sizeof tag).data(), tag);
}

std::optional<std::uint64_t> Cipher::decrypt(const KeyName& name, Bytes packet) {
  if (packet.size() < Header::kBytes + kTrailerBytes) return std::nullopt;
  const std::uint64_t number = number_of(packet);
  const auto tag = load<AesGcm::Tag>(packet.last(sizeof(AesGcm::Tag)).data());
  const Bytes text = packet.subspan(Header::kBytes, packet.size() - Header::kBytes - kTrailerBytes);
  return keyed(name).decrypt(number, packet.first<Header::kBytes>(), text, tag) ? std::optional(number) : std::nullopt;
}

}  // namespace sennit::wire
