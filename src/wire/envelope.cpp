#include "wire/envelope.hpp"

#include <algorithm>

#include "wire/cursor.hpp"

namespace sennit::wire {
namespace {

constexpr std::size_t kSignedFrom = kPrefixBytes - 1;
constexpr std::size_t kSourceAt = kSignedFrom + 3;

SipHash hash_for(std::string_view purpose, const Secret& job_key) {
  return SipHash(load<SipHash::Key>(job_key.sign(purpose, {}).data()));
}

}  // namespace

bool is_path_trial(ConstBytes bytes) {
  if (bytes.size() <= Envelope::kBytes) return bytes.size() == Envelope::kBytes;
  Reader reader(&bytes[kSignedFrom]);
  const Envelope claimed{Envelope::Purpose(reader.get<1>() >> 4), Envelope::Step(reader.get<1>())};
  return claimed.carries_packet() && Envelope::is_padded(claimed.step);
}

std::optional<Address> claimed_source(ConstBytes bytes) {
  if (bytes.size() < Envelope::kBytes || kind_of(bytes) != Kind::envelope) return std::nullopt;
  return Reader(&bytes[kSourceAt]).get_address();
}

std::optional<Address> claimed_relay(ConstBytes bytes) {
  if (!claimed_source(bytes) || Envelope::Purpose(bytes[kSignedFrom] >> 4) != Envelope::Purpose::relayed)
    return std::nullopt;
  Reader reader(&bytes[kSourceAt]);
  reader.get_address();
  return reader.get_address();
}

EnvelopeKey::EnvelopeKey(const Secret& job_key)
    : hash_(hash_for("sennit path 1", job_key)),
      mask_hash_(hash_for("sennit path mask 1", job_key)),
      relay_key_(job_key.sign("sennit relay key 1", {})) {}

// A chain of keyed hashes, one for each word. It begins with the length, so no message is the prefix of another.
std::uint64_t EnvelopeKey::tag_of(ConstBytes sealed, const Address& receiver, ConstBytes body) const {
  std::uint64_t tag = hash_(body.size(), receiver.port);
  for (ConstBytes rest : {ConstBytes(std::as_bytes(std::span(receiver.ip))), sealed.subspan(kSignedFrom), body}) {
    while (!rest.empty()) {
      std::uint64_t word = 0;
      const std::size_t size = std::min(rest.size(), sizeof word);
      std::memcpy(&word, rest.data(), size);
      rest = rest.subspan(size);
      tag = hash_(tag, word);
    }
  }
  return tag;
}

Envelope::Sealed EnvelopeKey::seal(const Envelope& envelope, const Address& receiver, ConstBytes body) const {
  Envelope::Sealed sealed{};
  Writer(&sealed[kSignedFrom])
      .put<1>(unsigned(Kind::envelope) | unsigned(envelope.purpose) << 4)
      .put<1>(unsigned(envelope.step))
      .put<1>(envelope.flow | envelope.reply_flow << 4)
      .put(envelope.source)
      .put(envelope.via)
      .put<kTimestampBytes>(envelope.timestamp)
      .put<kTimestampBytes>(envelope.echo);
  store(&sealed[kChecksumBytes], tag_of(sealed, receiver, body));
  add_checksum(sealed);
  return sealed;
}

std::optional<Envelope> EnvelopeKey::open(Bytes bytes, const Address& receiver) const {
  if (bytes.size() < Envelope::kBytes) return std::nullopt;
  const ConstBytes sealed = bytes.first(Envelope::kBytes);
  if (!checksum_holds(sealed)) return std::nullopt;

  Reader reader(&sealed[kSignedFrom]);
  Envelope envelope;
  envelope.purpose = Envelope::Purpose(reader.get<1>() >> 4);
  envelope.step = Envelope::Step(reader.get<1>());
  const auto flows = reader.get<1>();
  envelope.flow = flows & 0x0f;
  envelope.reply_flow = flows >> 4;
  envelope.source = reader.get_address();
  envelope.via = reader.get_address();
  envelope.timestamp = read_timestamp(reader);
  envelope.echo = read_timestamp(reader);
  if (envelope.purpose > Envelope::Purpose::adapter_list || envelope.step > Envelope::Step::burst_ping)
    return std::nullopt;

  if (envelope.purpose == Envelope::Purpose::forward) {
    toggle_mask(bytes);
    const std::uint64_t tag = tag_with_packet(tag_of(sealed, receiver, {}), bytes.subspan(Envelope::kBytes));
    if (tag == id_of(sealed)) return envelope;
    toggle_mask(bytes);  // Another key may fit.
    return std::nullopt;
  }
  const ConstBytes body = envelope.carries_packet() ? ConstBytes{} : bytes.subspan(Envelope::kBytes);
  if (body.size() > Envelope::kMostBodyBytes) return std::nullopt;
  return tag_of(sealed, receiver, body) == id_of(sealed) ? std::optional(envelope) : std::nullopt;
}

std::uint64_t EnvelopeKey::tag_with_packet(std::uint64_t envelope_tag, ConstBytes packet) const {
  return relay_key_.derive("", {bytes_of(envelope_tag), packet});
}

void EnvelopeKey::bind_packet(Bytes envelope_and_packet) const {
  const Bytes sealed = envelope_and_packet.first(Envelope::kBytes);
  store(&sealed[kChecksumBytes], tag_with_packet(id_of(sealed), envelope_and_packet.subspan(Envelope::kBytes)));
  add_checksum(sealed);
  toggle_mask(envelope_and_packet);
}

// The mask follows from the tag, as the IV does in SIV (RFC 5297). So only two identical packets share one.
void EnvelopeKey::toggle_mask(Bytes envelope_and_packet) const {
  const Bytes packet = envelope_and_packet.subspan(Envelope::kBytes);
  if (packet.size() < kPrefixBytes) return;
  const std::uint64_t tag = id_of(envelope_and_packet);
  store(packet.data(), load<std::uint32_t>(packet.data()) ^ static_cast<std::uint32_t>(mask_hash_(tag, 0)));
  store(&packet[kChecksumBytes], id_of(packet) ^ mask_hash_(tag, 1));
}

}  // namespace sennit::wire
