#include "wire/packet_key.hpp"

#include <openssl/crypto.h>

#include <algorithm>

#include "base/assert.hpp"
#include "wire/session_packet.hpp"

namespace sennit::wire {
namespace {

constexpr std::size_t kSealedOverheadBytes = Header::kBytes + PacketKey::kTrailerBytes;

Bytes sealed_body(Bytes packet) { return packet.subspan(Header::kBytes, packet.size() - kSealedOverheadBytes); }
std::byte* tag_of(Bytes packet) { return packet.last(sizeof(AesGcm::Tag)).data(); }

}  // namespace

PacketKey::PacketKey(const Secret& job_key, const KeyName& name) {
  Digest key = job_key.sign("sennit packet key 1", {bytes_of(name)});
  gcm_ = AesGcm::make(key);
  OPENSSL_cleanse(key.data(), key.size());
}

void PacketKey::seal(PacketRun run, std::uint64_t first_number, const std::byte* bodies,
                     std::size_t body_stride) const {
  SENNIT_ASSERT(*this && run.packet_bytes >= kSealedOverheadBytes);
  for (std::size_t index = 0; index < run.count; ++index) {
    const Bytes packet = run[index], body = sealed_body(packet);
    store(packet.data(), std::uint32_t{0});  // The tag does the checksum's work.
    store(packet.last(kTrailerBytes).data(), first_number + index);
    const ConstBytes plain = bodies != nullptr ? ConstBytes(bodies + index * body_stride, body.size()) : body;
    store(tag_of(packet), gcm_->encrypt(first_number + index, packet.first<Header::kBytes>(), plain, body.data()));
  }
}

std::size_t PacketKey::open(PacketRun run, std::span<bool> authentic) const {
  SENNIT_ASSERT(*this && authentic.size() >= run.count);
  authentic = authentic.first(run.count);
  if (run.packet_bytes < kSealedOverheadBytes) {
    std::ranges::fill(authentic, false);
    return 0;
  }
  for (std::size_t index = 0; index < run.count; ++index) {
    const Bytes packet = run[index];
    authentic[index] = gcm_->decrypt(number_of(packet), packet.first<Header::kBytes>(), sealed_body(packet),
                                     load<AesGcm::Tag>(tag_of(packet)));
    if (!authentic[index]) std::ranges::fill(sealed_body(packet), std::byte{});
  }
  return std::ranges::count(authentic, true);
}

}  // namespace sennit::wire
