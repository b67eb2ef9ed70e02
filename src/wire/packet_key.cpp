#include "wire/packet_key.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "wire/session_packet.hpp"

namespace sennit::wire {
namespace {

constexpr std::size_t kSealedOverheadBytes = Header::kBytes + PacketKey::kTrailerBytes;
static_assert(PacketKey::kTrailerBytes == Aegis::kNumberBytes + Aegis::kTagBytes);

Bytes sealed_body(Bytes packet) { return packet.subspan(Header::kBytes, packet.size() - kSealedOverheadBytes); }
std::byte* tag_of(Bytes packet) { return packet.last(sizeof(AesGcm::Tag)).data(); }

}  // namespace

PacketKey::PacketKey(const Secret& job_key, const KeyName& name) {
  const bool is_aegis = name.suite() == Suite::aegis_128l;
  Digest key = job_key.sign(is_aegis ? "sennit aegis-128l key 1" : "sennit packet key 1", {bytes_of(name)});
  if (is_aegis) {
    SENNIT_ASSERT(!Aegis::available().empty());
    aegis_ = &Aegis::available().front();
    std::copy_n(key.begin(), aegis_key_.size(), aegis_key_.begin());
  } else {
    gcm_ = AesGcm::make(key);
  }
  explicit_bzero(key.data(), key.size());
}

void PacketKey::seal(PacketRun run, std::uint64_t first_number, std::span<const std::byte* const> bodies) const {
  SENNIT_ASSERT(*this && run.packet_bytes >= kSealedOverheadBytes && (bodies.empty() || bodies.size() >= run.count));
  for (std::size_t index = 0; index < run.count; ++index) {
    store(run[index].data(), std::uint32_t{0});  // The tag does the checksum's work.
    store(run[index].last(kTrailerBytes).data(), first_number + index);
  }
  if (aegis_ != nullptr) return aegis_->seal(aegis_key_, run, Header::kBytes, bodies.empty() ? nullptr : bodies.data());
  for (std::size_t index = 0; index < run.count; ++index) {
    const Bytes packet = run[index], body = sealed_body(packet);
    const ConstBytes plain = bodies.empty() ? body : ConstBytes(bodies[index], body.size());
    store(tag_of(packet), gcm_->encrypt(first_number + index, packet.first<Header::kBytes>(), plain, body.data()));
  }
}

std::size_t PacketKey::open(PacketRun run, std::span<bool> authentic) const {
  SENNIT_ASSERT(*this && authentic.size() >= run.count);
  if (run.packet_bytes < kSealedOverheadBytes) {
    std::fill_n(authentic.begin(), run.count, false);
    return 0;
  }
  if (aegis_ != nullptr) aegis_->open(aegis_key_, run, Header::kBytes, authentic.data());
  std::size_t accepted = 0;
  for (std::size_t index = 0; index < run.count; ++index) {
    const Bytes packet = run[index], body = sealed_body(packet);
    if (aegis_ == nullptr)
      authentic[index] =
          gcm_->decrypt(number_of(packet), packet.first<Header::kBytes>(), body, load<AesGcm::Tag>(tag_of(packet)));
    if (authentic[index]) {
      ++accepted;
    } else {
      std::ranges::fill(body, std::byte{});
    }
  }
  return accepted;
}

}  // namespace sennit::wire
